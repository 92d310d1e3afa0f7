package dev.tern.core.data;

import dev.tern.api.Invalid;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Target;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The caller's side of one step of a change feed. Each state is read during the step, and is
 * confirmed, so steps that follow each other never give an actor's versions out of order.
 */
public final class FeedStep {
  /** For each shard at the first asking, before it is known which have much to give. */
  private static final int FIRST_ROOM_BYTES = 8 << 10;

  /** Shared by those that have, at each later asking. So it is by the actors asked for by name. */
  private static final int LATER_ROOM_BYTES = 8 << 20;

  /** A step that has this much asks no more. */
  private static final int ENOUGH_BYTES = 12 << 20;

  private static final int MOST_ASKINGS = 6;

  private record ShardRead(int shard, List<LogRead> reads) {}

  private record Page(int shard, ChangedRows changes) {}

  private final StateReader reader;
  private final ActorType<?> type;
  private final FeedCursor cursor;
  private final int firstShard;
  private final int divisor;
  private final Map<ActorId, ActorRow> rows = new LinkedHashMap<>();
  private final ArrayDeque<ShardRead> unfinished = new ArrayDeque<>();
  private Lineage latest;
  private long takenBytes;
  private boolean fellBehind;
  private boolean advanced;
  private @Nullable Throwable trouble;

  private FeedStep(
      StateReader reader, ActorType<?> type, FeedCursor cursor, int firstShard, int divisor) {
    this.divisor = divisor;
    this.reader = reader;
    this.type = type;
    this.cursor = cursor;
    this.firstShard = firstShard;
    this.latest = cursor.lineage;
  }

  /** The first step. Unless {@code whole}, the first round leaves out actors that do not change. */
  public static CompletableFuture<FeedBatch<ActorRow>> first(
      StateReader reader, ActorType<?> type, boolean whole) {
    return lineage(reader, type)
        .thenApply(it -> new FeedCursor(it, 1, whole ? "" : null))
        .thenCompose(it -> new FeedStep(reader, type, it, 0, 1).run());
  }

  /** It is refused only if it could get no further, and may then be repeated. */
  public static CompletableFuture<FeedBatch<ActorRow>> after(
      StateReader reader, ActorType<?> type, String cursor) {
    return after(reader, type, cursor, 1);
  }

  /** A step that is smaller by about {@code divisor}, though never than one actor. */
  public static CompletableFuture<FeedBatch<ActorRow>> after(
      StateReader reader, ActorType<?> type, String cursor, int divisor) {
    // Each step favours other shards, so that none is starved when there is not room for all.
    int firstShard = Math.floorMod(cursor.hashCode(), Limits.SHARDS);
    return FeedCursor.parse(cursor, type.id())
        .map(it -> new FeedStep(reader, type, it, firstShard, divisor).run())
        .orElseGet(
            () ->
                StateReader.invalid(
                    "this is no cursor of this type's changes; pass it exactly as it was given"));
  }

  /** No region has the id 0, so the host answers by itself. */
  static CompletableFuture<Lineage> lineage(StateReader reader, ActorType<?> type) {
    return ask(
            reader, type, new ShardRead(0, List.of(new LogRead(0, LogRead.OPEN, LogRead.ALL, 0))))
        .thenApply(pages -> pages.getFirst().lineage());
  }

  private static CompletableFuture<List<ChangedRows>> ask(
      StateReader reader, ActorType<?> type, ShardRead read) {
    return reader
        .askShard(
            new StateQuery(type, StateQuery.CHANGES), read.shard, LogRead.toArguments(read.reads))
        .thenApply(ChangedRows::listIn);
  }

  private CompletableFuture<FeedBatch<ActorRow>> run() {
    if (cursor.opening()) {
      return read(logsAt(it -> it == LogRead.OPEN)).thenApply(_ -> end(false));
    }
    if (cursor.scan instanceof String from) {
      return lineage(reader, type)
          .thenAcceptBoth(
              reader.scanWithDeleted(type, "", true, from.isEmpty() ? null : from, divisor),
              this::takeScan)
          .thenApply(_ -> end(false));
    }
    return read(logsAt(FeedStep::hasActors))
        .thenCompose(_ -> readOn(MOST_ASKINGS - 1))
        .thenApply(_ -> end(trouble == null && unfinished.isEmpty()));
  }

  private CompletableFuture<Void> readOn(int askings) {
    return askings == 0 || unfinished.isEmpty() || takenBytes >= ENOUGH_BYTES / divisor
        ? CompletableFuture.allOf()
        : read(someUnfinished()).thenCompose(_ -> readOn(askings - 1));
  }

  private static boolean hasActors(long position) {
    return position != FeedCursor.EMPTIED;
  }

  private List<ShardRead> logsAt(LongPredicate wanted) {
    return IntStream.range(0, Limits.SHARDS)
        .mapToObj(it -> logsOf((firstShard + it) % Limits.SHARDS, wanted))
        .filter(it -> !it.reads.isEmpty())
        .toList();
  }

  private ShardRead logsOf(int shard, LongPredicate wanted) {
    int regions = cursor.lineage.regions();
    int roomBytes = FIRST_ROOM_BYTES / regions / divisor;
    return new ShardRead(
        shard,
        IntStream.rangeClosed(1, regions)
            .filter(it -> wanted.test(cursor.position(shard, it)))
            .mapToObj(it -> new LogRead(it, cursor.position(shard, it), LogRead.ALL, roomBytes))
            .toList());
  }

  private List<ShardRead> someUnfinished() {
    List<ShardRead> some = new ArrayList<>();
    for (long bytes = 0; bytes < LATER_ROOM_BYTES / divisor && !unfinished.isEmpty(); ) {
      some.add(unfinished.remove());
      bytes += some.getLast().reads.stream().mapToLong(LogRead::roomBytes).sum();
    }
    return some;
  }

  private CompletableFuture<Void> read(List<ShardRead> reads) {
    var answers = reads.stream().map(it -> ask(reader, type, it)).toList();
    return StateReader.whenAllEnd(answers)
        .thenCompose(
            _ -> {
              List<Page> pages = new ArrayList<>();
              for (int i = 0; i < reads.size(); i++) {
                int shard = reads.get(i).shard;
                if (answers.get(i).isCompletedExceptionally()) {
                  trouble = answers.get(i).exceptionNow();
                } else {
                  answers.get(i).join().forEach(it -> pages.add(new Page(shard, it)));
                }
              }
              return settle(pages);
            });
  }

  /**
   * Asks by name for the actors that have moved, or are in a trade. Their sizes are unknown, so
   * each gets an equal share of the room. One that is larger is listed anew where it lives.
   */
  private CompletableFuture<Void> settle(List<Page> pages) {
    long count = pages.stream().mapToLong(it -> it.changes.unsettled()).sum();
    int roomBytes = (int) (1 + LATER_ROOM_BYTES / divisor / Math.max(1, count));
    var settled =
        pages.stream().map(it -> reader.followMoves(type, roomBytes, it.changes.rows())).toList();
    return StateReader.whenAllEnd(settled)
        .thenRun(
            () -> {
              Set<Integer> listedAnew = new TreeSet<>();
              for (int i = 0; i < pages.size(); i++) {
                Page page = pages.get(i);
                ChangedRows changes =
                    settled.get(i).isCompletedExceptionally()
                        ? page.changes.unanswered()
                        : page.changes.with(settled.get(i).join());
                take(page.shard, changes);
                if (changes.unsettled() > 0 || changes.finding() == ChangedRows.Finding.EMPTIED) {
                  listedAnew.add(page.shard);
                }
              }
              unfinished.removeIf(it -> listedAnew.contains(it.shard));
              for (int shard : listedAnew) {
                cursor.forgetGoals(shard);
                unfinished.add(logsOf(shard, FeedStep::hasActors));
              }
            });
  }

  private void take(int shard, ChangedRows page) {
    hear(page.lineage());
    int region = page.region();
    long before = cursor.position(shard, region);
    // A host that has not heard of a restore may show what has been taken back since.
    switch (page.lineage().equals(cursor.lineage)
        ? page.finding()
        : ChangedRows.Finding.UNANSWERED) {
      case READ -> {
        page.rows().forEach(this::take);
        cursor.advance(shard, region, page.next());
        cursor.aimAt(shard, region, page.end());
        if (page.next() != page.end()) {
          LogRead rest = new LogRead(region, page.next(), page.end(), page.wantedBytes());
          unfinished.addFirst(new ShardRead(shard, List.of(rest)));
        }
      }
      case GAP -> {
        fellBehind |= before != LogRead.OPEN;
        cursor.advance(shard, region, page.next());
      }
      case EMPTIED -> cursor.advance(shard, region, FeedCursor.EMPTIED);
      case UNANSWERED -> trouble = trouble != null ? trouble : unread();
    }
    advanced |= cursor.position(shard, region) != before;
  }

  private void takeScan(Lineage lineage, StateReader.ScanStep step) {
    hear(lineage);
    step.rows().forEach(this::take);
    cursor.scan = step.cursor();
    advanced = true;
  }

  private void take(ActorRow row) {
    if (row.era() > latest.era()) {
      hear(new Lineage(latest.cluster(), row.era(), latest.regions()));
    }
    takenBytes += row.sizeBytes();
    if (row.exists() || row.presence() == ActorRow.Presence.DELETED) {
      rows.merge(row.actor(), row, (one, other) -> one.version() > other.version() ? one : other);
    }
  }

  private void hear(Lineage heard) {
    if (heard.cluster() != latest.cluster()
        || heard.era() > latest.era()
        || heard.regions() > latest.regions()) {
      latest = heard;
    }
  }

  private FeedBatch<ActorRow> end(boolean caughtUp) {
    if (restart() instanceof FeedRestart why) {
      FeedCursor fresh = new FeedCursor(latest, cursor.round + 1, "");
      return new FeedBatch<>(List.of(), fresh.toText(type.id()), fresh.round, why, false, false);
    }
    if (trouble != null && !advanced) {
      throw new CompletionException(trouble);
    }
    boolean endsLap = cursor.tryEndLap();
    return new FeedBatch<>(
        List.copyOf(rows.values()),
        cursor.toText(type.id()),
        cursor.round,
        null,
        caughtUp,
        endsLap);
  }

  private @Nullable FeedRestart restart() {
    boolean sameCluster = latest.cluster() == cursor.lineage.cluster();
    if (!sameCluster && latest.era() == 0) {
      throw new Invalid(
          Answer.Flaw.MALFORMED, "this cursor is of another cluster; begin without one");
    }
    if (!sameCluster || latest.era() != cursor.lineage.era()) {
      return FeedRestart.WENT_BACK;
    }
    if (!latest.equals(cursor.lineage)) {
      return FeedRestart.REGION_JOINED;
    }
    return fellBehind ? FeedRestart.FELL_BEHIND : null;
  }

  private static Throwable unread() {
    return Target.failureOf(
        new Answer.Refused(
            Answer.Cause.REGION_UNREACHABLE,
            "the changes of some region cannot be read now; try again, and see 'tern status'"));
  }
}
