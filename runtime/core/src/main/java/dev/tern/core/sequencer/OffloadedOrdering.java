package dev.tern.core.sequencer;

import dev.tern.core.port.Loop;
import dev.tern.core.shard.SlowCalls;
import dev.tern.core.state.LiveState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Some batches being ordered. A stint may begin on the loop, but whatever is left of it after a few
 * milliseconds is done beside the loop, which has its own region's calls to serve, and its
 * heartbeats to send.
 *
 * <p>The running state is lent to the stint, and the loop must not touch it until the stint has
 * ended. The batches stay in their inboxes meanwhile, so a stint can be abandoned, with its state.
 */
final class OffloadedOrdering {
  static final int LEAST_UPDATES = 512;

  private static final int MOST_UPDATES = 32_768;
  private static final int MOST_VERDICT_BYTES = 1 << 20;

  /** A save waits for the stint under way, so one should take about this long. */
  private static final long AIMED_NANOS = 8_000_000;

  /** After so much work no further batch is begun, however few updates that makes. */
  private static final long LONGEST_NANOS = 4 * AIMED_NANOS;

  /**
   * No further update is begun on the loop after this, nor in one step beside it after the next.
   */
  private static final long ON_LOOP_NANOS = 2_000_000;

  private static final long STEP_NANOS = 20_000_000;

  /**
   * Updates are ordered at the rate that would clear those waiting in this time, or else at the
   * least rate. All at once, what gathers during a save would make one large commit of verdicts.
   */
  private static final long SPREAD_NANOS = 80_000_000;

  private static final long LEAST_SPREAD_UPDATES = 20_000;

  /** A stint takes no more than is due in this time, which is about that between two commits. */
  private static final long SHARE_NANOS = 4_000_000;

  final KeyVerdicts.Judge keys = new KeyVerdicts.Judge();

  private final Loop loop;
  private final LiveState live;
  private final List<BatchExecution> planned = new ArrayList<>(1);
  private final long spreadUpdates;
  private int plannedUpdates;
  private int doneBatches;
  private int doneUpdates;
  private int verdictBytes;
  private boolean over;
  private long lentAtNanos;
  private long workedNanos;
  private @Nullable Throwable failure;

  OffloadedOrdering(Loop loop, LiveState live, long waitingUpdates) {
    this.loop = loop;
    this.live = live;
    this.spreadUpdates = Math.max(LEAST_SPREAD_UPDATES, waitingUpdates);
  }

  void plan(BatchExecution next) {
    planned.add(next);
    plannedUpdates += next.batch.count();
  }

  /** Whether it has neither so many updates nor its share. */
  boolean hasRoom(int mostUpdates) {
    return plannedUpdates < Math.min(mostUpdates, spreadUpdates * SHARE_NANOS / SPREAD_NANOS);
  }

  /** Works for as long as the loop can spare, and returns whether that ended the stint. */
  boolean runOnLoop(SlowCalls slowCalls) {
    if (slowCalls.anyLately() || planned.getFirst().retrial) {
      return false;
    }
    long beganNanos = loop.nanos();
    step(ON_LOOP_NANOS);
    slowCalls.spend(beganNanos);
    return over;
  }

  /** Has another thread do the rest. {@code ended} runs on the loop, in a later turn. */
  void runBesideLoop(Runnable ended) {
    lentAtNanos = loop.nanos();
    live.useOwnScratch();
    BooleanSupplier step =
        () -> {
          try {
            step(STEP_NANOS);
            if (!over) {
              return true;
            }
          } catch (RuntimeException | Error e) {
            failure = e;
          }
          loop.execute(ended);
          return false;
        };
    if (planned.getFirst().retrial) {
      loop.offloadRetrial(step);
    } else {
      loop.offloadSteps(step);
    }
  }

  /**
   * The batches that were run, in their order. Only the last can have met an unknown method, a lack
   * of room or a stop.
   */
  List<BatchExecution> done() {
    if (failure != null) {
      throw new IllegalStateException("ordering failed", failure);
    }
    return planned.subList(0, doneBatches);
  }

  /** How long its updates ran, without the waits in between. */
  long workedNanos() {
    return workedNanos;
  }

  int verdictBytes() {
    return verdictBytes;
  }

  /** How long the next stint should wait. One that has a long backlog to order never does. */
  long restMs(long nowNanos) {
    long dueNanos = lentAtNanos + doneUpdates * SPREAD_NANOS / spreadUpdates;
    return Math.max(0, dueNanos - nowNanos) / 1_000_000;
  }

  /** How many updates the next stint should take, by how long this one took. */
  int nextUpdates(long nowNanos) {
    long fitting = doneUpdates * AIMED_NANOS / Math.max(1, nowNanos - lentAtNanos);
    return Math.clamp(fitting, LEAST_UPDATES, MOST_UPDATES);
  }

  /** Runs to the end of a batch, or until the time is spent. */
  private void step(long mostNanos) {
    BatchExecution ruling = planned.get(doneBatches);
    long beganNanos = loop.nanos();
    long spentNanos;
    boolean more;
    do {
      more = ruling.runNext(live, keys);
      spentNanos = loop.nanos() - beganNanos;
    } while (more && spentNanos < mostNanos);
    workedNanos += spentNanos;
    if (!more) {
      doneBatches++;
      doneUpdates += ruling.batch.count();
      verdictBytes += ruling.verdictBytes();
      over =
          doneBatches == planned.size()
              || ruling.metUnknownMethod()
              || ruling.lackedRoom()
              || ruling.endedEarly()
              || live.stop() != null
              || verdictBytes >= MOST_VERDICT_BYTES
              || workedNanos >= LONGEST_NANOS;
    }
  }
}
