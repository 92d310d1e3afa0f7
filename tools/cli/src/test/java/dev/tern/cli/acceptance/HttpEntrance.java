package dev.tern.cli.acceptance;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.cli.acceptance.Reply.Status;
import dev.tern.core.call.Role;
import dev.tern.local.Credentials;
import dev.tern.local.LocalNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;

/** One node's HTTP interface, used with nothing of Tern's own. */
record HttpEntrance(LocalNode node, HttpClient http, Map<String, String> headers)
    implements Entrance {
  private static final ObjectMapper JSON = new ObjectMapper();
  static final HttpClient PLAIN = builder().build();
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** In a secured cluster, it calls as a service. */
  static HttpEntrance to(LocalNode node) {
    return node.credentials() instanceof Credentials it
        ? new HttpEntrance(
            node,
            builder().sslContext(it.trust()).build(),
            Map.of("Authorization", "Bearer " + it.token("test", Role.SERVICE)))
        : new HttpEntrance(node, PLAIN, Map.of());
  }

  private static HttpClient.Builder builder() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY);
  }

  @Override
  public Reply append(String key, String entry) {
    return update("SingleLog/" + key + "/append", entry);
  }

  @Override
  public Reply entries(String key) {
    return query("SingleLog/" + key + "/entries");
  }

  @Override
  public String name() {
    return node.name();
  }

  Reply appendHere(String key, String entry) {
    return update("SingleLog/" + key + "/append?move=here", entry);
  }

  Reply appendTentatively(String key, String entry) {
    return update("MultiLog/" + key + "/append?wait=tentative", entry);
  }

  Reply view(String key, String view) {
    return query("MultiLog/" + key + "/entries?view=" + view);
  }

  Reply receipt(String receipt) {
    return send(HttpRequest.newBuilder(node.http().resolve("/v1/receipts/" + receipt)));
  }

  /** What each region holds of an actor. */
  JsonNode inspect(String actor) {
    try {
      return bodyOf(HttpRequest.newBuilder(node.http().resolve("/v1/inspect/" + actor)));
    } catch (IOException _) {
      return JSON.missingNode();
    }
  }

  Reply update(String path, String entry) {
    return send(
        actor(path)
            .header("Idempotency-Key", entry)
            .POST(BodyPublishers.ofString("[\"" + entry + "\"]")));
  }

  Reply query(String path) {
    return send(actor(path).POST(BodyPublishers.ofString("[]")));
  }

  /** Calls any method whose arguments are strings, with no idempotency key. */
  Reply call(String path, String... arguments) {
    return send(post(path, arguments));
  }

  /** The same under an idempotency key, so that it can be repeated. */
  Reply callWithKey(String key, String path, String... arguments) {
    return send(post(path, arguments).header("Idempotency-Key", key));
  }

  private HttpRequest.Builder post(String path, String... arguments) {
    return actor(path).POST(BodyPublishers.ofString(JSON.valueToTree(arguments).toString()));
  }

  private HttpRequest.Builder actor(String path) {
    return HttpRequest.newBuilder(node.http().resolve("/v1/actors/" + path));
  }

  private Reply send(HttpRequest.Builder request) {
    try {
      JsonNode body = bodyOf(request);
      JsonNode result = body.path("result");
      return new Reply(
          Status.valueOf(body.path("status").asText().toUpperCase(Locale.ROOT)),
          result.asInt(),
          result.valueStream().map(JsonNode::asText).toList(),
          body.path(body.has("receipt") ? "receipt" : "reason").asText());
    } catch (IOException e) {
      return Reply.of(Status.UNANSWERED, e.toString());
    }
  }

  private JsonNode bodyOf(HttpRequest.Builder request) throws IOException {
    headers.forEach(request::header);
    try {
      return JSON.readTree(
          http.send(request.timeout(TIMEOUT).build(), BodyHandlers.ofString()).body());
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
