package dev.tern.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tern.api.InDoubt;
import dev.tern.api.Invalid;
import dev.tern.api.Rejected;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Names;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.DropCountStep;
import dev.tern.core.data.ErasureStep;
import dev.tern.core.data.FeedBatch;
import dev.tern.core.data.FeedRestart;
import dev.tern.core.data.FeedStep;
import dev.tern.core.data.KeptState;
import dev.tern.core.data.Lineage;
import dev.tern.core.data.MigrationStep;
import dev.tern.core.data.StateReader;
import dev.tern.core.schema.Catalog;
import dev.tern.core.schema.Schema;
import dev.tern.core.state.StateRestore.RefusedTrades;
import dev.tern.server.json.StateFilter;
import dev.tern.server.json.StateJson;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** The paths that reach stored states, on one loop. JSON is written beside that loop. */
final class DataRoutes {
  private static final String JSON_LINES = "application/jsonl";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** A step is bounded by its stored size, and its JSON may be many times that. */
  private static final int MOST_JSON_BYTES = 32 << 20;

  private static final int MOST_DIVISOR = 256;

  private final Catalog catalog;
  private final Gateway gateway;
  private final StateReader reader;

  /** Each page in hand takes some megabytes, and so may one actor. */
  private final Semaphore pages = new Semaphore(4);

  private final Semaphore actors = new Semaphore(64);

  DataRoutes(Catalog catalog, Gateway gateway) {
    this.catalog = catalog;
    this.gateway = gateway;
    this.reader = new StateReader((call, then) -> gateway.caller().callOnce(call, false, then));
  }

  static boolean answers(RequestTarget target) {
    return (target.isUnder("admin", 2) || target.isUnder("admin", 3))
        && target.path().get(2).equals("actors");
  }

  private ActorType<?> typeIn(RequestTarget target) {
    ActorType<?> type = catalog.type(target.path().get(3));
    for (ActorType<?> each : catalog.types()) {
      type = type == null && each.storedName().equals(target.path().get(3)) ? each : type;
    }
    if (type == null) {
      List<String> names = catalog.types().stream().map(ActorType::name).toList();
      throw BadRequest.notFound(
          "there is no actor type \"%s\"; use one of %s"
              .formatted(target.path().get(3), String.join(", ", names)));
    }
    return type;
  }

  CompletableFuture<Response> get(RequestTarget target) {
    ActorType<?> type = typeIn(target);
    String key = target.keyAt(4);
    if (key != null) {
      target.allowOnly(target.path().size() > 4 ? List.of("state") : List.of("key", "state"));
      String form = target.choice("state", List.of("true", "false", "stored"));
      return within(actors, () -> one(type, key, form));
    }
    String prefix = target.parameters().getOrDefault("prefix", "");
    if (target.parameters().get("asleep_in") instanceof String task) {
      target.allowOnly(List.of("prefix", "cursor", "asleep_in"));
      StateJson json = json(type, false);
      return within(
          pages,
          () ->
              reader
                  .scanAsleep(type, prefix, Names.hash(task), target.parameters().get("cursor"))
                  .thenApplyAsync(step -> page(step, json.lines(step.rows()))));
    }
    boolean states = target.choice("state", List.of("true", "false")).equals("true");
    target.allowOnly(List.of("prefix", "cursor", "state", "where"));
    List<StateFilter> filters = filtersIn(target.parameters().getOrDefault("where", "[]"));
    return within(
        pages,
        () ->
            fitted(
                divisor ->
                    reader.scan(type, prefix, states, target.parameters().get("cursor"), divisor),
                1,
                StateReader.ScanStep::rows,
                () -> json(type, states).where(filters),
                DataRoutes::page));
  }

  /**
   * The conditions of {@code tern export}, as a JSON array. Only a node knows the fields' types.
   */
  private static List<StateFilter> filtersIn(String where) {
    try {
      return MAPPER
          .readTree(where)
          .valueStream()
          .map(it -> StateFilter.parse(it.asText()))
          .toList();
    } catch (JsonProcessingException | Invalid e) {
      throw BadRequest.malformed("'where' is no list of conditions: " + e.getMessage());
    }
  }

  private CompletableFuture<Response> one(ActorType<?> type, String key, String form) {
    boolean state = !form.equals("false");
    StateJson json = json(type, state);
    return read(type, key, state)
        .thenApplyAsync(
            kept -> {
              ActorRow row = kept.row();
              if (form.equals("stored") ? row.version() == 0 : !row.exists()) {
                return missing(row);
              }
              return form.equals("stored")
                  ? new Response(200, "application/octet-stream", kept.toBytes())
                  : new Response(200, Response.JSON, json.lines(List.of(row)));
            });
  }

  private CompletableFuture<KeptState> read(ActorType<?> type, String key, boolean state) {
    return reader
        .get(type, key, state)
        .thenApply(row -> new KeptState(row, Lineage.of(gateway.routes().topology()).cluster()));
  }

  /**
   * The body is what {@code state=stored} gave, or with {@code delta} has a delta for its state.
   */
  CompletableFuture<Response> restore(RequestTarget target, byte[] body) {
    ActorType<?> type = typeIn(target);
    target.allowOnly(List.of("key", "if_version", "dry_run", "delta", "refuse_trades"));
    boolean dryRun = target.choice("dry_run", List.of("false", "true")).equals("true");
    boolean delta = target.choice("delta", List.of("false", "true")).equals("true");
    String version = target.parameters().getOrDefault("if_version", "");
    if (!(target.keyAt(4) instanceof String key) || !version.matches("[0-9]{1,18}")) {
      throw BadRequest.malformed("name an actor, and give its present version as if_version");
    }
    String trades = target.choice("refuse_trades", List.of("later", "doubtful", "none"));
    var refused = RefusedTrades.valueOf(trades.toUpperCase(Locale.ROOT));
    var order =
        new RestoreOrder(type, body, delta, Long.parseLong(version), refused, json(type, true));
    return within(
        pages,
        () ->
            read(type, key, true)
                .thenApplyAsync(order::plan)
                .thenComposeAsync(
                    plan ->
                        dryRun
                            ? CompletableFuture.completedFuture(plan.response(null))
                            : reader.call(plan.request()).thenApply(plan::response),
                    gateway.endpoint()::execute));
  }

  /** One step of a change feed. The body is its cursor, or empty. */
  CompletableFuture<Response> changes(RequestTarget target, byte[] body) {
    ActorType<?> type = typeIn(target);
    target.allowOnly(List.of("from"));
    boolean whole = target.choice("from", List.of("start", "now")).equals("start");
    String cursor = new String(body, StandardCharsets.UTF_8).strip();
    return within(
        pages,
        () ->
            fitted(
                divisor ->
                    cursor.isEmpty()
                        ? FeedStep.first(reader, type, whole)
                        : FeedStep.after(reader, type, cursor, divisor),
                1,
                FeedBatch::changes,
                () -> json(type, true),
                DataRoutes::batch));
  }

  /** Takes a step, and then smaller ones in its place for as long as its JSON is too large. */
  private <S> CompletableFuture<Response> fitted(
      IntFunction<CompletableFuture<S>> take,
      int divisor,
      Function<S, List<ActorRow>> rows,
      Supplier<StateJson> json,
      BiFunction<S, byte[], Response> respond) {
    int mostBytes = divisor < MOST_DIVISOR ? MOST_JSON_BYTES : Integer.MAX_VALUE;
    return take.apply(divisor)
        .thenCompose(
            step ->
                CompletableFuture.completedFuture(json.get())
                    .thenApplyAsync(
                        it ->
                            it.linesWithin(rows.apply(step), mostBytes)
                                .map(lines -> respond.apply(step, lines))))
        .thenComposeAsync(
            response ->
                response
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> fitted(take, 4 * divisor, rows, json, respond)),
            gateway.endpoint()::execute);
  }

  private static Response batch(FeedBatch<ActorRow> batch, byte[] changes) {
    ObjectNode head = MAPPER.createObjectNode().put("round", batch.round());
    if (batch.restart() instanceof FeedRestart why) {
      head.put("restart", why.name().toLowerCase(Locale.ROOT));
    }
    head.put("caughtUp", batch.caughtUp())
        .put("endsLap", batch.endsLap())
        .put("cursor", batch.cursor());
    Output lines = new Output().writeRaw((head + "\n").getBytes(StandardCharsets.UTF_8));
    return new Response(200, JSON_LINES, lines.writeRaw(changes).toBytes());
  }

  CompletableFuture<Response> migrate(RequestTarget target) {
    ActorType<?> type = typeIn(target);
    target.allowOnly(List.of("dry_run", "cursor"));
    boolean dryRun = target.choice("dry_run", List.of("false", "true")).equals("true");
    return within(
        pages,
        () ->
            MigrationStep.take(reader, type, dryRun, target.parameters().get("cursor"))
                .thenApplyAsync(DataRoutes::ok));
  }

  /** One step of the count that {@code tern check} makes. The body is the new build's schema. */
  CompletableFuture<Response> countDrops(RequestTarget target, byte[] body) {
    ActorType<?> type = typeIn(target);
    target.allowOnly(List.of("cursor"));
    Schema build = schemaWith(type, body);
    String cursor = target.parameters().get("cursor");
    return within(
        pages,
        () ->
            DropCountStep.take(reader, type, build, cursor).thenApplyAsync(step -> ok(step.get())));
  }

  private static Schema schemaWith(ActorType<?> type, byte[] body) {
    try {
      Schema build = Schema.read(new Input(body));
      var _ = build.stateOf(type.storedName()).orElseThrow();
      return build;
    } catch (RuntimeException _) {
      throw BadRequest.malformed("the body is no schema that has this type; use 'tern check'");
    }
  }

  /** Files are purged only once no row is left, and as of the first step that found that. */
  CompletableFuture<Response> erase(RequestTarget target, OperatorApi node) {
    ActorType<?> type = typeIn(target);
    target.allowOnly(List.of("key", "cursor", "dry_run"));
    if (!(target.keyAt(4) instanceof String key)) {
      throw BadRequest.malformed("name an actor");
    }
    if (target.choice("dry_run", List.of("false", "true")).equals("true")) {
      return within(
          actors,
          () -> ErasureStep.isStored(reader, type, key).thenApply(it -> ok(Map.of("stored", it))));
    }
    String given = target.parameters().getOrDefault("cursor", "");
    return within(
        actors,
        () ->
            ErasureStep.take(reader, type, key)
                .thenCompose(
                    step -> {
                      if (!step.left().isEmpty()) {
                        return CompletableFuture.completedFuture(erasure(step, step.left(), ""));
                      }
                      String cursor = step.marksIn(given).isPresent() ? given : step.cursor();
                      return node.purge(
                              step.erasure().actor().shard(), step.marksIn(cursor).orElseThrow())
                          .thenApply(left -> erasure(step, left, cursor));
                    }));
  }

  private static Response erasure(ErasureStep step, List<String> left, String cursor) {
    String record = HexFormat.of().formatHex(step.erasure().toBytes());
    return ok(Map.of("done", left.isEmpty(), "left", left, "cursor", cursor, "record", record));
  }

  private static Response ok(Object body) {
    return new Response(
        200, Response.JSON, MAPPER.valueToTree(body).toString().getBytes(StandardCharsets.UTF_8));
  }

  private StateJson json(ActorType<?> type, boolean states) {
    return new StateJson(type, gateway.routes().topology().schemas(), states);
  }

  private static Response missing(ActorRow row) {
    return row.presence() == ActorRow.Presence.DELETED
        ? Response.failure(404, "deleted", "the actor was deleted at version " + row.version())
        : Response.failure(404, "absent", "there is no such actor");
  }

  private static Response page(StateReader.ScanStep step, byte[] rows) {
    Map<String, String> headers = new HashMap<>();
    headers.put("Tern-Progress", String.format(Locale.ROOT, "%.3f", step.progress()));
    if (step.cursor() instanceof String cursor) {
      headers.put("Tern-Cursor", cursor);
    }
    return new Response(200, JSON_LINES, rows, headers);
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
      case Malformed _ -> BadRequest.malformed("the body is not what state=stored gave").response();
      case Rejected e -> Response.failure(409, "rejected", String.valueOf(e.getMessage()));
      case InDoubt e -> Response.failure(504, "in_doubt", String.valueOf(e.getMessage()));
      default -> Response.unavailable(String.valueOf(failure.getMessage()));
    };
  }
}
