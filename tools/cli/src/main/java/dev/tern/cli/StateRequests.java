package dev.tern.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.local.LocalClusterException;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;

/** Asks a cluster for stored states, through failovers. In a local one it may change nodes. */
final class StateRequests implements AutoCloseable {
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);

  private final CallCommand.Where where;
  private final AuthorityOption authority;
  private final Duration patience;
  private final HttpClient client;
  private NodeHttp node;
  private boolean everAnswered;

  StateRequests(CallCommand.Where where, AuthorityOption authority, Duration patience) {
    this.where = where;
    this.authority = authority;
    this.patience = patience;
    this.node = LettersCommand.adminOf(where, authority);
    this.client = node.newClient();
  }

  /** Returns a success, or the word that there is no such actor. */
  HttpResponse<byte[]> get(String type, boolean states, String parameters)
      throws InterruptedException {
    String path =
        "/v1/admin/actors/%s?state=%s&%s".formatted(CallCommand.escape(type), states, parameters);
    long startNanos = System.nanoTime();
    while (true) {
      boolean lastTry = System.nanoTime() - startNanos > patience.toNanos();
      try {
        HttpResponse<byte[]> response = node.send(client, "GET", path);
        everAnswered = true;
        String status = response.statusCode() == 200 ? "found" : field(response, "status");
        if (status.matches("found|absent|deleted")) {
          return response;
        }
        if (lastTry || !status.equals("refused")) {
          throw node.refusal(response);
        }
      } catch (IOException e) {
        if (lastTry || !everAnswered) {
          throw new LocalClusterException(
              node.node() + " gave no answer (" + e + "). Is it up?", e);
        }
        findNode();
      }
      Thread.sleep(BETWEEN_TRIES);
    }
  }

  private void findNode() {
    try {
      node = LettersCommand.adminOf(where, authority);
    } catch (LocalClusterException _) {
      // None is ready during a failover, so the next try looks again.
    }
  }

  /** Empty if the body is no JSON object with that field. */
  static String field(HttpResponse<byte[]> response, String name) {
    try {
      return new ObjectMapper().readTree(response.body()).path(name).asText();
    } catch (IOException _) {
      return "";
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
