package dev.tern.core.data;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.Target;
import dev.tern.api.spi.Utf8;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.data.ScanCursor.ShardPosition;
import dev.tern.core.schema.AddedFields;
import dev.tern.core.schema.Schema;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The caller's side of the {@link StateQuery}s. A future fails as that of any query does. */
public final class StateReader {
  /** Why a scan cannot go on from any of its cursors. */
  public static final String WENT_BACK =
      "this scan began before a restore or a promotion, or in another cluster, so what it has given may have been taken back; discard that, and begin without a cursor";

  private static final int STEP_BYTES = 2 << 20;

  /** Large actors come a few at a time, or the nodes and the reader would only take turns. */
  private static final int LARGE_STEP_BYTES = 16 << 20;

  /** Beyond this, only the first open shard goes on, so that a cursor fits in a URL. */
  private static final int POSITION_BYTES = 3000;

  private final BiConsumer<Request, Consumer<Answer>> caller;

  /** By type, a key in each shard. */
  private final Map<Integer, String[]> keysOfShards = new ConcurrentHashMap<>();

  /** {@code caller} makes a call, and gives its one answer. */
  public StateReader(BiConsumer<Request, Consumer<Answer>> caller) {
    this.caller = caller;
  }

  /**
   * One step of a scan.
   *
   * @param rows live actors, and perhaps none though more are to come
   * @param cursor for the next step, or null at the end
   * @param progress from 0 to 1
   */
  public record ScanStep(List<ActorRow> rows, @Nullable String cursor, double progress) {}

  public CompletableFuture<ActorRow> get(ActorType<?> type, String key, boolean state) {
    return getWithin(type, key, roomFor(state));
  }

  private static int roomFor(boolean state) {
    return state ? Integer.MAX_VALUE : 0;
  }

  private CompletableFuture<ActorRow> getWithin(ActorType<?> type, String key, int roomBytes) {
    return ask(new StateQuery(type, StateQuery.GET).request(key, StateQuery.room(roomBytes)))
        .thenApply(result -> ActorRow.read(new Input(result)));
  }

  public CompletableFuture<AddedFields> addedFields(ActorType<?> type) {
    return ask(new StateQuery(type, StateQuery.ADDED_FIELDS).request("(added fields)", new byte[0]))
        .thenApply(result -> AddedFields.read(new Input(result)));
  }

  /** The latest schema. It is refused until every host of every region runs that. */
  CompletableFuture<Schema> settledSchema(ActorType<?> type) {
    return askShard(new StateQuery(type, StateQuery.SETTLED_SCHEMA), 0, new byte[0])
        .thenApply(result -> Schema.read(new Input(result)));
  }

  /**
   * Reads on in several shards. It fails only if none could be read, and may then be repeated. It
   * is invalid once actors have gone back in time.
   *
   * @param cursor null to begin
   */
  public CompletableFuture<ScanStep> scan(
      ActorType<?> type, String prefix, boolean states, @Nullable String cursor) {
    return scan(type, prefix, states, cursor, 1);
  }

  /** A step that reads in fewer shards by {@code divisor}, though in at least one. */
  public CompletableFuture<ScanStep> scan(
      ActorType<?> type, String prefix, boolean states, @Nullable String cursor, int divisor) {
    return scan(type, prefix, states, cursor, divisor, true, 0, null)
        .thenApply(
            it ->
                new ScanStep(
                    it.rows.stream().filter(ActorRow::exists).toList(), it.cursor, it.progress));
  }

  /** As {@link #scan} without states, of the actors that keep a sleeping run of one task. */
  public CompletableFuture<ScanStep> scanAsleep(
      ActorType<?> type, String prefix, int task, @Nullable String cursor) {
    return scan(type, prefix, false, cursor, 1, true, task, null);
  }

  CompletableFuture<ScanStep> scanCalls(
      ActorType<?> type, CallSearch calls, @Nullable String cursor) {
    return scan(type, "", true, cursor, 1, true, 0, calls);
  }

  /** As {@link #scan}, with rows for the actors that are deleted or absent too, in whatever era. */
  CompletableFuture<ScanStep> scanWithDeleted(
      ActorType<?> type, String prefix, boolean states, @Nullable String cursor, int divisor) {
    return scan(type, prefix, states, cursor, divisor, false, 0, null);
  }

  private CompletableFuture<ScanStep> scan(
      ActorType<?> type,
      String prefix,
      boolean states,
      @Nullable String cursor,
      int divisor,
      boolean inOneEra,
      int asleepIn,
      @Nullable CallSearch calls) {
    byte[] start = prefix.getBytes(StandardCharsets.UTF_8);
    byte[] scope = ActorId.of(type.id(), prefix).bytes();
    if (start.length > Limits.KEY_BYTES || !Utf8.canEncode(prefix)) {
      return invalid("a prefix is text of at most " + Limits.KEY_BYTES + " bytes");
    }
    ScanCursor at;
    try {
      at =
          (cursor == null ? ScanCursor.START : ScanCursor.parse(cursor, scope))
              .narrowed(divisor)
              .filled();
    } catch (Malformed e) {
      return invalid(String.valueOf(e.getMessage()));
    }
    List<CompletableFuture<ShardRows>> pages =
        at.open().stream()
            .limit(at.width())
            .map(
                it ->
                    read(
                        type,
                        it.shard(),
                        new ScanRange(type.id(), start, states, it.from(), asleepIn, calls)))
            .toList();
    return whenAllEnd(pages).thenApply(_ -> join(at, pages, scope, inOneEra));
  }

  /** Succeeds even if some of them fail. */
  static CompletableFuture<?> whenAllEnd(List<? extends CompletableFuture<?>> all) {
    return CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new)).handle((_, _) -> all);
  }

  private CompletableFuture<ShardRows> read(ActorType<?> type, int shard, ScanRange range) {
    return askShard(new StateQuery(type, StateQuery.SCAN), shard, range.toArguments())
        .thenApply(ShardRows::read)
        .thenCompose(
            page ->
                followMoves(type, roomFor(range.states()), page.rows())
                    .thenApply(rows -> new ShardRows(rows, page.next(), page.lineage())));
  }

  CompletableFuture<byte[]> askShard(StateQuery query, int shard, byte[] arguments) {
    String key = keysOfShards.computeIfAbsent(query.type().id(), StateReader::findKeys)[shard];
    return ask(query.request(key, arguments));
  }

  /** An actor that no region held when it was read is asked for by name. */
  CompletableFuture<List<ActorRow>> followMoves(
      ActorType<?> type, int roomBytes, List<ActorRow> read) {
    List<ActorRow> rows = new ArrayList<>(read);
    List<CompletableFuture<?>> asked = new ArrayList<>();
    for (int i = 0; i < rows.size(); i++) {
      int index = i;
      if (rows.get(i).presence() == ActorRow.Presence.UNSETTLED) {
        String key = rows.get(i).actor().key();
        asked.add(getWithin(type, key, roomBytes).thenAccept(it -> rows.set(index, it)));
      }
    }
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new)).thenApply(_ -> rows);
  }

  private static ScanStep join(
      ScanCursor at, List<CompletableFuture<ShardRows>> pages, byte[] scope, boolean inOneEra) {
    if (pages.stream().allMatch(CompletableFuture::isCompletedExceptionally)) {
      pages.forEach(CompletableFuture::join);
    }
    List<ShardRows> read =
        pages.stream()
            .filter(it -> !it.isCompletedExceptionally())
            .map(CompletableFuture::join)
            .toList();
    Lineage since =
        at.lineage() instanceof Lineage it
            ? it
            : read.stream()
                .map(ShardRows::lineage)
                .min(Comparator.comparingInt(Lineage::era))
                .orElseThrow();
    if (inOneEra) {
      read.forEach(page -> requireSameHistory(since, page));
    }
    List<ActorRow> rows = new ArrayList<>();
    List<ShardPosition> open = new ArrayList<>();
    int positionBytes = at.open().stream().mapToInt(it -> it.from().length).sum();
    long readBytes = 1;
    for (int i = 0; i < at.open().size(); i++) {
      ShardPosition before = at.open().get(i);
      if (i >= pages.size() || pages.get(i).isCompletedExceptionally()) {
        open.add(before);
        continue;
      }
      ShardRows page = pages.get(i).join();
      byte[] next = page.next();
      readBytes += page.rows().stream().mapToInt(ActorRow::sizeBytes).sum();
      int growth = (next == null ? 0 : next.length) - before.from().length;
      if (i > 0 && growth > 0 && positionBytes + growth > POSITION_BYTES) {
        open.add(before);
        continue;
      }
      positionBytes += growth;
      rows.addAll(page.rows());
      if (next != null) {
        open.add(new ShardPosition(before.shard(), next));
      }
    }
    int mostWidth = Math.min(2 * at.width(), ScanCursor.MOST_WIDTH);
    long largest = rows.stream().mapToInt(ActorRow::sizeBytes).max().orElse(0);
    int stepBytes = Math.clamp(4 * largest, STEP_BYTES, LARGE_STEP_BYTES);
    int width = Math.clamp((long) at.width() * stepBytes / readBytes, 1, mostWidth);
    ScanCursor after = new ScanCursor(at.begun(), open, width, since);
    return new ScanStep(
        rows,
        after.finished() == Limits.SHARDS ? null : after.toText(scope),
        (double) after.finished() / Limits.SHARDS);
  }

  private static void requireSameHistory(Lineage since, ShardRows page) {
    if (page.lineage().cluster() != since.cluster()
        || page.lineage().era() > since.era()
        || page.rows().stream().anyMatch(it -> it.era() > since.era())) {
      throw Target.failureOf(new Answer.Invalid(Answer.Flaw.MALFORMED, WENT_BACK));
    }
    if (page.lineage().era() < since.era()) {
      throw Target.failureOf(
          new Answer.Refused(
              Answer.Cause.REGION_UNREACHABLE,
              "a node has yet to hear of a restore or a promotion; try again"));
    }
  }

  private CompletableFuture<byte[]> ask(Request query) {
    return call(query).thenApply(it -> Objects.requireNonNull(it.result()));
  }

  /** Any call that has just one answer. */
  public CompletableFuture<Answer.Confirmed> call(Request request) {
    CompletableFuture<Answer.Confirmed> result = new CompletableFuture<>();
    caller.accept(
        request,
        answer -> {
          if (answer instanceof Answer.Confirmed it) {
            result.complete(it);
          } else {
            result.completeExceptionally(Target.failureOf(answer));
          }
        });
    return result;
  }

  static <T> CompletableFuture<T> invalid(String reason) {
    return CompletableFuture.failedFuture(
        Target.failureOf(new Answer.Invalid(Answer.Flaw.MALFORMED, reason)));
  }

  private static String[] findKeys(int type) {
    String[] keys = new String[Limits.SHARDS];
    for (int number = 0, found = 0; found < keys.length; number++) {
      String key = "(scan " + number + ")";
      int shard = ActorId.of(type, key).shard();
      found += keys[shard] == null ? 1 : 0;
      keys[shard] = key;
    }
    return keys;
  }
}
