package dev.tern.bench.run;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Calls one node over HTTP and a WebSocket, so that {@link Training} covers those paths too. */
final class WebPlayer {
  private static final int ACTORS = 500;
  private static final int CALLS_A_SCRAPE = 500;
  private static final Duration LIMIT = Duration.ofSeconds(30);

  /** Each number stands for one call. */
  private record Play(int number) {
    String type() {
      return number % 4 == 0 ? "BenchSingle" : "BenchMulti";
    }

    String key() {
      return "web-" + number % ACTORS;
    }

    boolean writes() {
      return number % 3 != 0;
    }

    String method() {
      return writes() ? "write" : "read";
    }

    String arguments() {
      return writes() ? "[" + number + ", -1, 200, \"AAAA\", 20, 0]" : "[\"AAAA\", 20, 0]";
    }
  }

  private final URI node;

  WebPlayer(URI node) {
    this.node = node;
  }

  /** Returns how many of the calls over HTTP succeeded. */
  int playWhile(BooleanSupplier playing) throws IOException, InterruptedException {
    HttpClient http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    try {
      WebSocket socket =
          http.newWebSocketBuilder()
              .connectTimeout(LIMIT)
              .buildAsync(
                  URI.create("ws://" + node.getAuthority() + "/v1/socket"),
                  new WebSocket.Listener() {})
              .join();
      socket.sendText("{\"id\": 0, \"op\": \"hello\"}", true).join();
      int succeeded = 0;
      for (int number = 1; playing.getAsBoolean(); number += 2) {
        socket.sendText(frame(new Play(number)), true).join();
        int status =
            http.send(request(new Play(number + 1)), HttpResponse.BodyHandlers.discarding())
                .statusCode();
        succeeded += status / 100 == 2 ? 1 : 0;
        if (number % CALLS_A_SCRAPE == 1) {
          http.send(to("/metrics").build(), HttpResponse.BodyHandlers.discarding());
        }
      }
      return succeeded;
    } finally {
      http.shutdownNow();
    }
  }

  private static String frame(Play play) {
    return "{\"op\": \"call\", \"id\": %d, \"actor\": \"%s\", \"key\": \"%s\", \"method\": \"%s\", \"args\": %s}"
        .formatted(play.number(), play.type(), play.key(), play.method(), play.arguments());
  }

  private HttpRequest request(Play play) {
    return to(String.join("/", "/v1/actors", play.type(), play.key(), play.method()))
        .header("Idempotency-Key", "call-" + play.number())
        .POST(HttpRequest.BodyPublishers.ofString(play.arguments()))
        .build();
  }

  private HttpRequest.Builder to(String path) {
    return HttpRequest.newBuilder(node.resolve(path)).timeout(LIMIT);
  }
}
