package dev.tern.cli;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tern.local.LocalClusterException;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** Asks a cluster for stored states, through failovers. In a local one it may change nodes. */
final class StateRequests implements AutoCloseable {
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);

  /** A state is bounded as a whole, and any of it may be one key or one string. */
  private static final ObjectMapper JSON =
      new ObjectMapper(
          JsonFactory.builder()
              .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNameLength(Integer.MAX_VALUE)
                      .maxStringLength(Integer.MAX_VALUE)
                      .maxNestingDepth(Integer.MAX_VALUE)
                      .build())
              .build());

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

  static String pathOf(String type, String parameter, String value) {
    return "/v1/admin/actors/%s?%s=%s"
        .formatted(CallCommand.escape(type), parameter, CallCommand.escape(value));
  }

  static String pathOfActor(String typeAndKey, CommandSpec command) {
    String[] name = typeAndKey.split("/", 2);
    if (name.length < 2) {
      throw new ParameterException(
          command.commandLine(), "Name a type and a key, as in Player/ana.");
    }
    return pathOf(name[0], "key", name[1]);
  }

  /** Returns a success, or the word that there is no such actor. */
  HttpResponse<byte[]> get(String path) throws InterruptedException {
    return send("GET", path, BodyPublishers.noBody());
  }

  /** A read that has a body. */
  HttpResponse<byte[]> ask(String path, byte[] body) throws InterruptedException {
    return send("POST", path, BodyPublishers.ofByteArray(body));
  }

  /** Returns a success or a rejection. The request must be harmless to repeat. */
  HttpResponse<byte[]> post(String path, byte[] body) throws InterruptedException {
    try {
      return ask(path, body);
    } catch (LocalClusterException e) {
      throw new LocalClusterException(
          e.getMessage() + "\nSee with --dry-run whether it was applied.", e);
    }
  }

  private HttpResponse<byte[]> send(String method, String path, BodyPublisher body)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      boolean lastTry = System.nanoTime() - startNanos > patience.toNanos();
      try {
        HttpResponse<byte[]> response = node.send(client, method, path, body);
        everAnswered = true;
        String status = response.statusCode() == 200 ? "found" : field(response, "status");
        if (status.matches("found|absent|deleted|rejected")) {
          return response;
        }
        if (lastTry || !status.matches("refused|in_doubt")) {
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
      return JSON.readTree(response.body()).path(name).asText();
    } catch (IOException _) {
      return "";
    }
  }

  static JsonNode json(HttpResponse<byte[]> response) {
    return json(response.body());
  }

  /** The first object of a body, which must have one. */
  static JsonNode json(byte[] body) {
    try {
      return JSON.readValue(body, ObjectNode.class);
    } catch (IOException e) {
      throw new LocalClusterException(
          "The node's answer cannot be read, so what it has done is not known: " + e.getMessage(),
          e);
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
