package dev.tern.server.http;

import dev.tern.api.Invalid;
import dev.tern.api.spi.ActorType;
import dev.tern.core.Catalog;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.StateReader;
import dev.tern.server.json.StateJson;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** The paths under {@code /v1/admin/actors}, on one loop. JSON is written beside that loop. */
final class DataRoutes {
  private static final String JSON_LINES = "application/jsonl";

  private final Catalog catalog;
  private final Gateway gateway;
  private final StateReader reader;

  /** Each page in hand takes some megabytes, and so may one actor. */
  private final Semaphore pages = new Semaphore(4);

  private final Semaphore actors = new Semaphore(64);

  DataRoutes(Catalog catalog, Gateway gateway) {
    this.catalog = catalog;
    this.gateway = gateway;
    this.reader = new StateReader((query, then) -> gateway.caller().query(query, 0, then));
  }

  static boolean answers(RequestTarget target) {
    return (target.isUnder("admin", 2) || target.isUnder("admin", 3))
        && target.path().get(2).equals("actors");
  }

  CompletableFuture<Response> get(RequestTarget target) {
    ActorType<?> type = catalog.type(target.path().get(3));
    if (type == null) {
      List<String> names = catalog.types().stream().map(ActorType::name).toList();
      throw BadRequest.notFound(
          "there is no actor type \"%s\"; use one of %s"
              .formatted(target.path().get(3), String.join(", ", names)));
    }
    boolean states = target.choice("state", List.of("true", "false")).equals("true");
    String key = target.keyAt(4);
    if (key != null) {
      target.allowOnly(target.path().size() > 4 ? List.of("state") : List.of("key", "state"));
      return within(actors, () -> one(type, key, states));
    }
    target.allowOnly(List.of("prefix", "cursor", "state"));
    String prefix = target.parameters().getOrDefault("prefix", "");
    StateJson json = json(type, states);
    return within(
        pages,
        () ->
            reader
                .scan(type, prefix, states, target.parameters().get("cursor"))
                .thenApplyAsync(step -> page(step, json)));
  }

  private CompletableFuture<Response> one(ActorType<?> type, String key, boolean state) {
    StateJson json = json(type, state);
    return reader
        .get(type, key, state)
        .thenApplyAsync(
            row ->
                row.exists()
                    ? new Response(200, Response.JSON, json.lines(List.of(row)))
                    : missing(row));
  }

  private StateJson json(ActorType<?> type, boolean states) {
    return new StateJson(type, gateway.routes().topology().schemas(), states);
  }

  private static Response missing(ActorRow row) {
    return row.presence() == ActorRow.Presence.DELETED
        ? Response.failure(404, "deleted", "the actor was deleted at version " + row.version())
        : Response.failure(404, "absent", "there is no such actor");
  }

  private static Response page(StateReader.ScanStep step, StateJson json) {
    Map<String, String> headers = new HashMap<>();
    headers.put("Tern-Progress", String.format(Locale.ROOT, "%.3f", step.progress()));
    if (step.cursor() instanceof String cursor) {
      headers.put("Tern-Cursor", cursor);
    }
    return new Response(200, JSON_LINES, json.lines(step.rows()), headers);
  }

  private static CompletableFuture<Response> within(
      Semaphore room, Supplier<CompletableFuture<Response>> work) {
    if (!room.tryAcquire()) {
      return CompletableFuture.completedFuture(
          Response.overloaded("this node is reading too many states at once; ask again"));
    }
    return CompletableFuture.completedFuture(work)
        .thenCompose(Supplier::get)
        .whenComplete((_, _) -> room.release())
        .exceptionally(DataRoutes::failed);
  }

  private static Response failed(Throwable failure) {
    return switch (failure) {
      case CompletionException e when e.getCause() != null -> failed(e.getCause());
      case Invalid e -> BadRequest.of(e.answer()).response();
      default -> Response.unavailable(String.valueOf(failure.getMessage()));
    };
  }
}
