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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The caller's side of one step of a change feed. Each state is read during the step, and is
 * confirmed, so steps that follow each other never give an actor's versions out of order.
 */
public final class FeedStep {
  /** For each shard at the first asking, before it is known which have much to give. */
  private static final int FIRST_ROOM_BYTES = 8 << 10;

  /** Shared by those that have, at the second. The third is for actors larger than was listed. */
  private static final int LATER_ROOM_BYTES = 8 << 20;

  private record ShardRead(int shard, List<LogRead> reads) {}

  private final StateReader reader;
  private final ActorType<?> type;
  private final FeedCursor cursor;
  private final int firstShard;
  private final Map<ActorId, ActorRow> rows = new LinkedHashMap<>();
  private final ArrayDeque<ShardRead> unfinished = new ArrayDeque<>();
  private Lineage latest;
  private boolean fellBehind;
  private boolean advanced;
  private @Nullable Throwable trouble;

  private FeedStep(StateReader reader, ActorType<?> type, FeedCursor cursor, int firstShard) {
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
        .thenCompose(it -> new FeedStep(reader, type, it, 0).run());
  }

  /** It is refused only if it could get no further, and may then be repeated. */
  public static CompletableFuture<FeedBatch<ActorRow>> after(
      StateReader reader, ActorType<?> type, String cursor) {
    // Each step favours other shards, so that none is starved when there is not room for all.
    int firstShard = Math.floorMod(cursor.hashCode(), Limits.SHARDS);
    return FeedCursor.parse(cursor, type.id())
        .map(it -> new FeedStep(reader, type, it, firstShard).run())
        .orElseGet(
            () ->
                StateReader.invalid(
                    "this is no cursor of this type's changes; pass it exactly as it was given"));
  }

  /** No region has the id 0, so the host answers by itself. */
  private static CompletableFuture<Lineage> lineage(StateReader reader, ActorType<?> type) {
    return ask(reader, type, new ShardRead(0, List.of(new LogRead(0, LogRead.OPEN, 0))))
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
              reader.scanWithDeleted(type, "", true, from.isEmpty() ? null : from), this::takeScan)
          .thenApply(_ -> end(false));
    }
    return read(logsAt(it -> it != FeedCursor.EMPTIED))
        .thenCompose(_ -> read(someUnfinished()))
        .thenCompose(_ -> read(someUnfinished()))
        .thenApply(_ -> end(trouble == null && unfinished.isEmpty()));
  }

  private List<ShardRead> logsAt(LongPredicate wanted) {
    int regions = cursor.lineage.regions();
    List<ShardRead> all = new ArrayList<>();
    for (int i = 0; i < Limits.SHARDS; i++) {
      int shard = (firstShard + i) % Limits.SHARDS;
      List<LogRead> reads = new ArrayList<>(regions);
      for (int region = 1; region <= regions; region++) {
        if (wanted.test(cursor.position(shard, region))) {
          reads.add(
              new LogRead(region, cursor.position(shard, region), FIRST_ROOM_BYTES / regions));
        }
      }
      if (!reads.isEmpty()) {
        all.add(new ShardRead(shard, reads));
      }
    }
    return all;
  }

  private List<ShardRead> someUnfinished() {
    List<ShardRead> some = new ArrayList<>();
    for (long bytes = 0; bytes < LATER_ROOM_BYTES && !unfinished.isEmpty(); ) {
      some.add(unfinished.remove());
      bytes += some.getLast().reads.getFirst().roomBytes();
    }
    return some;
  }

  private CompletableFuture<?> read(List<ShardRead> reads) {
    List<CompletableFuture<List<ChangedRows>>> answers =
        reads.stream().map(it -> ask(reader, type, it).thenCompose(this::followMoves)).toList();
    return StateReader.whenAllEnd(answers)
        .thenRun(
            () -> {
              for (int i = 0; i < reads.size(); i++) {
                int shard = reads.get(i).shard;
                if (answers.get(i).isCompletedExceptionally()) {
                  trouble = answers.get(i).exceptionNow();
                } else {
                  answers.get(i).join().forEach(page -> take(shard, page));
                }
              }
            });
  }

  private CompletableFuture<List<ChangedRows>> followMoves(List<ChangedRows> pages) {
    List<CompletableFuture<ChangedRows>> settled = new ArrayList<>();
    for (ChangedRows page : pages) {
      settled.add(
          reader
              .followMoves(type, true, page.rows())
              .thenApply(page::with)
              .exceptionally(
                  _ ->
                      ChangedRows.none(
                          page.region(), page.lineage(), ChangedRows.Finding.UNANSWERED, 0)));
    }
    return StateReader.whenAllEnd(settled)
        .thenApply(_ -> settled.stream().map(CompletableFuture::join).toList());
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
        if (page.wantedBytes() > 0) {
          unfinished.addFirst(
              new ShardRead(shard, List.of(new LogRead(region, page.next(), page.wantedBytes()))));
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
    if (row.presence() != ActorRow.Presence.ABSENT) {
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
      return new FeedBatch<>(List.of(), fresh.toText(type.id()), fresh.round, why, false);
    }
    if (trouble != null && !advanced) {
      throw new CompletionException(trouble);
    }
    return new FeedBatch<>(
        List.copyOf(rows.values()), cursor.toText(type.id()), cursor.round, null, caughtUp);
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
