package dev.tern.server;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.runner.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/** Free ports, and HTTP requests to them. */
public final class Loopback {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  public record Reply(int code, String text) {
    public JsonNode json() throws IOException {
      return JSON.readTree(text);
    }

    /** The code and the body's status, as in {@code 409 rejected}. */
    public String outcome() throws IOException {
      return code + " " + json().path("status").asText();
    }
  }

  private Loopback() {}

  public static int freePort() {
    return FreePorts.next();
  }

  public static Reply get(int port, String path) throws IOException, InterruptedException {
    return send(to(port, path));
  }

  public static Reply post(int port, String path, String body, String... headers)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = to(port, path).POST(HttpRequest.BodyPublishers.ofString(body));
    return send(headers.length == 0 ? request : request.headers(headers));
  }

  public static HttpRequest.Builder to(int port, String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
        .timeout(Duration.ofSeconds(30));
  }

  public static Reply send(HttpRequest.Builder request) throws IOException, InterruptedException {
    var response = CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return new Reply(response.statusCode(), response.body());
  }
}
