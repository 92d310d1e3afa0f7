package dev.tern.server.security;

import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import java.net.MalformedURLException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys that a login service publishes at its {@code jwks_uri}. A thread of its own fetches
 * them, so no check of a token waits for that service. While it is away, the last keys stay.
 */
final class PublishedKeys implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PublishedKeys.class);
  private static final Duration FETCH_EVERY = Duration.ofMinutes(5);

  /** Anyone can present a token of an unknown key, and must not flood the service that way. */
  private static final Duration LEAST_GAP = Duration.ofSeconds(5);

  private static final int TIMEOUT_MS = 3000;
  private static final int MOST_BYTES = 256 << 10;
  private static final JWKSelector PUBLIC_KEYS =
      new JWKSelector(new JWKMatcher.Builder().publicOnly(true).build());

  private final URI uri;
  private final JWKSource<SecurityContext> source;
  private final Semaphore wanted = new Semaphore(0);
  private final CountDownLatch tried = new CountDownLatch(1);
  private final Thread thread;
  private volatile List<JWK> keys = List.of();
  private boolean failing;

  /** {@code changed} runs on the fetching thread. */
  PublishedKeys(URI uri, Runnable changed) {
    this.uri = uri;
    try {
      this.source =
          JWKSourceBuilder.create(
                  uri.toURL(), new DefaultResourceRetriever(TIMEOUT_MS, TIMEOUT_MS, MOST_BYTES))
              .cache(false)
              .refreshAheadCache(false)
              .rateLimited(false)
              .retrying(true)
              .build();
    } catch (MalformedURLException e) {
      throw new IllegalArgumentException(e);
    }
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

  List<JWK> keys() {
    return keys;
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

  private void fetch(Runnable changed) {
    try {
      List<JWK> fetched = source.get(PUBLIC_KEYS, null);
      failing = false;
      if (!fetched.equals(keys)) {
        keys = fetched;
        LOG.info("Now using the {} keys that {} publishes", fetched.size(), uri.getHost());
        changed.run();
      }
    } catch (KeySourceException | RuntimeException e) {
      if (!failing) {
        LOG.warn(
            "Keeping the {} keys last fetched from {}, because: {}",
            keys.size(),
            uri.getHost(),
            e.getMessage());
      }
      failing = true;
    }
  }
}
