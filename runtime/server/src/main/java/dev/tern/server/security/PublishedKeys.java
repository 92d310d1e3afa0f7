package dev.tern.server.security;

import com.nimbusds.jose.jwk.JWK;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys that a login service publishes at its {@code jwks_uri}. A thread of its own fetches
 * them, so no check of a token waits for that service. While it is away, the last keys stay,
 * through a restart too.
 */
final class PublishedKeys implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PublishedKeys.class);
  private static final Duration FETCH_EVERY = Duration.ofMinutes(5);

  /** Anyone can present a token of an unknown key, and must not flood the service that way. */
  private static final Duration LEAST_GAP = Duration.ofSeconds(5);

  private static final int TIMEOUT_MS = 3000;
  private static final int LONGEST_FETCH_MS = 6000;
  private static final int MOST_BYTES = 256 << 10;

  private final URI uri;
  private final @Nullable KeptKeys kept;
  private final Semaphore wanted = new Semaphore(0);
  private final CountDownLatch tried = new CountDownLatch(1);
  private final Thread thread;
  private volatile LoginKeySet published;
  private boolean failing;

  /** {@code changed} runs on the fetching thread. */
  PublishedKeys(URI uri, @Nullable KeptKeys kept, Runnable changed) {
    this.uri = uri;
    this.kept = kept;
    this.published = kept == null ? LoginKeySet.EMPTY : kept.read();
    this.thread = Thread.ofPlatform().name("tern-jwks").daemon().unstarted(() -> follow(changed));
  }

  /** Waits a little for the first keys. A node starts without them, since it has other work too. */
  void start() {
    thread.start();
    try {
      var _ = tried.await(TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** A secret or a private key that has been published is no use. */
  List<JWK> keys() {
    return published.keys().stream().filter(it -> !it.isPrivate()).toList();
  }

  /** Says that a token has come which none of the keys signed. */
  void fetchSoon() {
    if (wanted.availablePermits() == 0) {
      wanted.release();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void follow(Runnable changed) {
    try {
      while (true) {
        wanted.drainPermits();
        fetch(changed);
        tried.countDown();
        Thread.sleep(LEAST_GAP);
        var _ = wanted.tryAcquire(failing ? 0 : FETCH_EVERY.toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException _) {
      // The node is stopping.
    }
  }

  private String download() throws IOException, InterruptedException {
    try {
      return downloadOnce();
    } catch (IOException _) {
      // One lost connection is no outage.
      return downloadOnce();
    }
  }

  private String downloadOnce() throws IOException, InterruptedException {
    HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL)
            .connectTimeout(Duration.ofMillis(TIMEOUT_MS))
            .build();
    try {
      HttpResponse<String> response =
          client
              .sendAsync(
                  HttpRequest.newBuilder(uri).build(),
                  BodyHandlers.limiting(BodyHandlers.ofString(), MOST_BYTES))
              .get(LONGEST_FETCH_MS, TimeUnit.MILLISECONDS);
      if (response.statusCode() / 100 != 2) {
        throw new IOException("it answered with status " + response.statusCode());
      }
      return response.body();
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    } catch (TimeoutException e) {
      throw new IOException("its answer took over " + LONGEST_FETCH_MS + " ms", e);
    } finally {
      client.shutdownNow();
    }
  }

  private void fetch(Runnable changed) throws InterruptedException {
    try {
      LoginKeySet fetched = LoginKeySet.parse(download());
      failing = false;
      if (!fetched.equals(published)) {
        published = fetched;
        fetched.warnOfPassedOver(uri.getHost());
        LOG.info("Now using the {} keys that {} publishes", keys().size(), uri.getHost());
        changed.run();
      }
      if (kept != null) {
        kept.write(keys());
      }
    } catch (IOException | ParseException | RuntimeException e) {
      if (!failing) {
        LOG.warn(
            "Keeping the {} keys last fetched from {}, because: {}",
            keys().size(),
            uri.getHost(),
            e.getMessage());
      }
      failing = true;
    }
  }
}
