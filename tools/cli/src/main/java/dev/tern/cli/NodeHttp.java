package dev.tern.cli;

import dev.tern.core.call.Role;
import dev.tern.local.Credentials;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalClusterException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** One node's HTTP port, as an operator's command reaches it. */
record NodeHttp(URI node, @Nullable SSLContext trust, @Nullable String token) {
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  /** The token is taken from {@code $TERN_TOKEN}. */
  static NodeHttp at(URI node, @Nullable Path authority) {
    return new NodeHttp(
        node,
        authority == null ? null : Credentials.trusting(authority),
        System.getenv("TERN_TOKEN"));
  }

  static NodeHttp in(LocalCluster cluster, URI node, Role role) {
    return cluster.credentials() instanceof Credentials local
        ? new NodeHttp(node, local.trust(), local.token("tern", role))
        : new NodeHttp(node, null, null);
  }

  HttpResponse<byte[]> send(String method, String path) throws IOException, InterruptedException {
    try (HttpClient http = newClient()) {
      return send(http, method, path, HttpRequest.BodyPublishers.noBody());
    }
  }

  HttpClient newClient() {
    HttpClient.Builder client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (trust != null) {
      client.sslContext(trust);
    }
    return client.build();
  }

  HttpResponse<byte[]> send(
      HttpClient http, String method, String path, HttpRequest.BodyPublisher body)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(node.resolve(path)).method(method, body).timeout(PATIENCE);
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    return http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
  }

  LocalClusterException refusal(HttpResponse<byte[]> response) {
    return new LocalClusterException(
        "%s answered %d: %s"
            .formatted(
                node,
                response.statusCode(),
                new String(response.body(), StandardCharsets.UTF_8).strip()));
  }
}
