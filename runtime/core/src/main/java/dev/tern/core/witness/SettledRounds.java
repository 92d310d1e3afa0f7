package dev.tern.core.witness;

import dev.tern.core.Limits;
import dev.tern.core.port.Loop;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * When a host passes on the marks of shards that wait for no witness. Its own region is told four
 * times a second, without a look at any shard. Each shard has one turn a second to tell the other
 * regions.
 *
 * <p>Turns follow the wall clock, so a shard hears from all regions at nearly the same time, and
 * saves their marks in one batch. That only saves work: a turn that is overdue is taken anyway.
 */
final class SettledRounds {
  private static final int ROUND_MS = 250;
  private static final int TURNS = 4;
  private static final int TURN_OVERDUE_MS = TURNS * ROUND_MS - ROUND_MS / 2;

  /** The notes of near and far regions arrive about this far apart. */
  private static final int SAVE_AFTER_MS = 100;

  private final Loop loop;
  private final Consumer<BitSet> tellRegion;
  private final IntConsumer takeTurn;
  private final IntConsumer save;
  private final BitSet untold = new BitSet(Limits.SHARDS);

  /** These are told once more, in case a connection broke under the first note. */
  private final BitSet toldOnce = new BitSet(Limits.SHARDS);

  private final BitSet waiting = new BitSet(Limits.SHARDS);
  private final BitSet unsaved = new BitSet(Limits.SHARDS);
  private final long[] turnAtMs = new long[TURNS];
  private boolean scheduled;

  SettledRounds(Loop loop, Consumer<BitSet> tellRegion, IntConsumer takeTurn, IntConsumer save) {
    this.loop = loop;
    this.tellRegion = tellRegion;
    this.takeTurn = takeTurn;
    this.save = save;
    Arrays.fill(turnAtMs, loop.millis());
  }

  /** Has the next round tell this region a shard's latest mark. */
  void moved(int shard) {
    untold.set(shard);
    schedule();
  }

  void awaitTurn(int shard) {
    waiting.set(shard);
    schedule();
  }

  /** Has a shard save others' marks shortly, unless one of its own batches has by then. */
  void saveLater(int shard) {
    if (unsaved.isEmpty()) {
      loop.scheduleMs(SAVE_AFTER_MS, this::saveAll);
    }
    unsaved.set(shard);
  }

  private void saveAll() {
    int[] due = unsaved.stream().toArray();
    unsaved.clear();
    Arrays.stream(due).forEach(save);
  }

  private void schedule() {
    if (!scheduled) {
      scheduled = true;
      loop.scheduleMs(ROUND_MS - Math.floorMod(loop.wallMs(), ROUND_MS), this::round);
    }
  }

  private void round() {
    scheduled = false;
    toldOnce.or(untold);
    if (!toldOnce.isEmpty()) {
      tellRegion.accept(toldOnce);
      toldOnce.and(untold);
      untold.clear();
    }
    int byClock = Math.floorMod(Math.floorDiv(loop.wallMs(), ROUND_MS), TURNS);
    for (int turn = 0; turn < TURNS; turn++) {
      if (turn == byClock || loop.millis() - turnAtMs[turn] >= TURN_OVERDUE_MS) {
        turnAtMs[turn] = loop.millis();
        takeTurns(turn);
      }
    }
    if (!waiting.isEmpty() || !toldOnce.isEmpty()) {
      schedule();
    }
  }

  private void takeTurns(int turn) {
    for (int shard = turn; shard < Limits.SHARDS; shard += TURNS) {
      if (waiting.get(shard)) {
        waiting.clear(shard);
        takeTurn.accept(shard);
      }
    }
  }
}
