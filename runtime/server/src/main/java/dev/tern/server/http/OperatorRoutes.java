package dev.tern.server.http;

import dev.tern.core.effects.DeadLetterOrder;
import dev.tern.server.config.ValueParsers;
import dev.tern.server.http.OperatorApi.Progress;
import dev.tern.server.rehearsal.Rehearsals;
import dev.tern.transport.ConnectionLimiter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The paths that an operator uses. Each future completes, normally, on any thread, within 2 s, or 5
 * s if it asks other regions or gathers the metrics, whose first scrape builds every meter.
 */
final class OperatorRoutes {
  private static final long DEADLINE_MS = 1500;
  private static final long SURVEY_DEADLINE_MS = 4800;
  private static final String TEXT = "text/plain; charset=utf-8";

  private static final List<String> NO_STORE =
      List.of(
          "the region's store does not answer, so only tentative calls are served; see 'tern status'");

  private static final String FULL =
      "this node is full of WebSockets; add nodes, or raise network.max_sockets";

  static final Response HEALTHY = Response.text(200, TEXT, "ok\n");

  private final OperatorApi operations;
  private final String region;
  private final ConnectionLimiter sockets;

  OperatorRoutes(OperatorApi operations, String region, ConnectionLimiter sockets) {
    this.sockets = sockets;
    this.operations = operations;
    this.region = region;
  }

  OperatorApi operations() {
    return operations;
  }

  void responded(int code) {
    operations.responded(code);
  }

  /**
   * With {@code ?strict=true}, a warning makes the node unready too. With {@code ?tentative=true},
   * it is ready without its store, as its copies in memory still serve.
   */
  CompletableFuture<Response> ready(RequestTarget target) {
    boolean strict = "true".equals(target.parameters().get("strict"));
    boolean tentative = "true".equals(target.parameters().get("tentative"));
    return respond(
        operations
            .waitingFor()
            .thenCompose(
                waits ->
                    tentative || !waits.isEmpty()
                        ? CompletableFuture.completedFuture(waits)
                        : operations.storeAnswers().thenApply(it -> it ? waits : NO_STORE)),
        waits -> {
          List<String> warnings = new ArrayList<>(operations.warnings());
          if (sockets.room() <= 0) {
            warnings.add(FULL);
          }
          if (strict && Rehearsals.pending()) {
            warnings.add("this node is still warming up");
          }
          boolean ready =
              waits.isEmpty() && sockets.takesNewSubjects() && (!strict || warnings.isEmpty());
          return Response.text(
              ready ? 200 : 503,
              TEXT,
              Stream.concat(ready ? Stream.of("ready") : waits.stream(), warnings.stream())
                  .distinct()
                  .collect(Collectors.joining("\n", "", "\n")));
        });
  }

  CompletableFuture<Response> status() {
    return respond(operations.status(), json -> new Response(200, Response.JSON, json));
  }

  CompletableFuture<Response> overview(RequestTarget target) {
    target.allowOnly(List.of("seconds"));
    String seconds = target.parameters().getOrDefault("seconds", "10");
    if (!seconds.matches("[0-9]{1,6}")) {
      throw BadRequest.malformed(
          "seconds cannot be \"" + seconds + "\"; say how much history is wanted, up to 300");
    }
    return survey(operations.overview(Integer.parseInt(seconds)));
  }

  CompletableFuture<Response> inspect(RequestTarget target) {
    target.allowOnly(target.path().size() > 3 ? List.of() : List.of("key"));
    if (!(target.keyAt(3) instanceof String key)) {
      throw BadRequest.notFound("name an actor, as in /v1/inspect/Player/ana");
    }
    return survey(operations.inspect(target.path().get(2), key));
  }

  CompletableFuture<Response> deadLetterSenders(RequestTarget target) {
    target.allowOnly(List.of("after"));
    return survey(operations.deadLetterSenders(target.parameters().getOrDefault("after", "")));
  }

  CompletableFuture<Response> unfinishedTasks(RequestTarget target) {
    target.allowOnly(List.of("of"));
    String method = target.parameters().getOrDefault("of", "");
    if (!method.contains(".")) {
      throw BadRequest.malformed("give a task as of=Type.method");
    }
    return survey(operations.unfinishedTasks(method));
  }

  CompletableFuture<Response> stuckTasks(RequestTarget target) {
    target.allowOnly(List.of("after"));
    return survey(operations.stuckTasks(target.parameters().getOrDefault("after", ""), false));
  }

  CompletableFuture<Response> dropStuckTask(RequestTarget target) {
    target.allowOnly(List.of("id"));
    String id = target.parameters().getOrDefault("id", "");
    if (!id.matches("[0-9a-f]{16}")) {
      throw BadRequest.malformed("give a task's id, as it is listed, as the parameter id");
    }
    return survey(operations.stuckTasks(id, true));
  }

  /** An order that changes anything must name its last number, so that it can be repeated. */
  CompletableFuture<Response> deadLetters(RequestTarget target, DeadLetterOrder.Action action) {
    target.allowOnly(List.of("first", "last"));
    String open = action == DeadLetterOrder.Action.LIST ? Long.toString(Long.MAX_VALUE) : "";
    try {
      long first = Long.parseLong(target.parameters().getOrDefault("first", "0"));
      long last = Long.parseLong(target.parameters().getOrDefault("last", open));
      var order = new DeadLetterOrder(action, first, last);
      return survey(operations.deadLetters(target.path().get(3), target.path().get(4), order));
    } catch (NumberFormatException e) {
      throw BadRequest.malformed("give the numbers of letters as the parameters first and last");
    }
  }

  CompletableFuture<Response> metrics() {
    return respond(
        operations.metrics(),
        text -> Response.text(200, "text/plain; version=0.0.4; charset=utf-8", text),
        SURVEY_DEADLINE_MS);
  }

  CompletableFuture<Response> leaveRegion(RequestTarget target) {
    target.allowOnly(List.of("heir"));
    return respond(operations.leaveRegion(target.parameters().get("heir")), OperatorRoutes::tell);
  }

  CompletableFuture<Response> drainNode(RequestTarget target) {
    target.allowOnly(List.of());
    return respond(operations.drainNode(), OperatorRoutes::tell);
  }

  CompletableFuture<Response> evictIdle(RequestTarget target) {
    target.allowOnly(List.of());
    return respond(operations.evictIdle(), OperatorRoutes::tell);
  }

  CompletableFuture<Response> releaseBan(RequestTarget target) {
    target.allowOnly(List.of("id"));
    String id = target.parameters().getOrDefault("id", "");
    if (!id.matches("all|[0-9a-f]{16}")) {
      throw BadRequest.malformed("id must be 'all', or as 'tern quarantine list' shows it");
    }
    return respond(operations.releaseBan(id), OperatorRoutes::tell);
  }

  CompletableFuture<Response> init(RequestTarget target) {
    target.allowOnly(List.of());
    return respond(operations.init(), OperatorRoutes::tell);
  }

  CompletableFuture<Response> declareGone(RequestTarget target) {
    target.allowOnly(List.of("node", "fenced"));
    boolean fenced = "true".equals(target.parameters().get("fenced"));
    try {
      var node = ValueParsers.address(target.parameters().getOrDefault("node", ""), region);
      return respond(operations.declareGone(node, fenced), OperatorRoutes::tell);
    } catch (IllegalArgumentException e) {
      throw BadRequest.malformed("the parameter node: " + e.getMessage());
    }
  }

  private static Response tell(Progress progress) {
    return Response.json(
        200,
        json -> {
          json.writeBooleanField("done", progress.done());
          json.writeStringField("progress", progress.progress());
        });
  }

  private static CompletableFuture<Response> survey(CompletableFuture<byte[]> json) {
    return respond(json, it -> new Response(200, Response.JSON, it), SURVEY_DEADLINE_MS);
  }

  private static <T> CompletableFuture<Response> respond(
      CompletableFuture<T> outcome, Function<T, Response> render) {
    return respond(outcome, render, DEADLINE_MS);
  }

  private static <T> CompletableFuture<Response> respond(
      CompletableFuture<T> outcome, Function<T, Response> render, long deadlineMs) {
    return outcome
        .thenApply(render)
        .orTimeout(deadlineMs, TimeUnit.MILLISECONDS)
        .exceptionally(OperatorRoutes::failed);
  }

  private static Response failed(Throwable failure) {
    return switch (failure) {
      case CompletionException e when e.getCause() != null -> failed(e.getCause());
      case IllegalArgumentException e ->
          BadRequest.malformed(String.valueOf(e.getMessage())).response();
      case TimeoutException _ -> Response.unavailable("no answer came in time; ask again");
      default -> Response.unavailable(failure.getMessage() + "; ask again");
    };
  }
}
