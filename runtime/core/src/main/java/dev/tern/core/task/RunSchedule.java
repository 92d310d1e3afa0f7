package dev.tern.core.task;

import dev.tern.core.shard.Shard;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** When each marked task of one shard runs next. A time is only ever brought forward. */
final class RunSchedule {
  /** A long cut leaves many tasks waiting, and their runs must not crowd out new calls. */
  private static final int RUNS_A_TURN = 8;

  private static final long TURN_EVERY_MS = 100;

  /** The region's clock may step, so it is looked at now and then. */
  private static final long LOOK_EVERY_MS = 5000;

  /** One task's place. Its times are {@link RunEnding#NEVER} while it has none. */
  static final class Slot {
    private long byLoopMs = RunEnding.NEVER;
    private long byWallMs = RunEnding.NEVER;
    private long timerMs = RunEnding.NEVER;
    private boolean isQueued;
  }

  private final Shard shard;
  private final Predicate<MarkedTask> isMarked;
  private final BooleanSupplier mayRun;
  private final Consumer<MarkedTask> run;
  private final Queue<MarkedTask> due = new ArrayDeque<>(0);
  private boolean turnScheduled;

  RunSchedule(
      Shard shard,
      Predicate<MarkedTask> isMarked,
      BooleanSupplier mayRun,
      Consumer<MarkedTask> run) {
    this.shard = shard;
    this.isMarked = isMarked;
    this.mayRun = mayRun;
    this.run = run;
  }

  void add(MarkedTask task, long pauseMs) {
    add(task, pauseMs, RunEnding.NEVER);
  }

  /** Runs it after a pause, or sooner once the region's clock has gone on by {@code dueInMs}. */
  void add(MarkedTask task, long pauseMs, long dueInMs) {
    Slot slot = task.slot;
    if (!slot.isQueued) {
      slot.byLoopMs = Math.min(slot.byLoopMs, nowMs() + pauseMs);
      if (dueInMs != RunEnding.NEVER) {
        slot.byWallMs = Math.min(slot.byWallMs, wallMs() + dueInMs);
      }
      setTimer(task);
    }
  }

  /** 0 for one that is running, or waits its turn. */
  long leftMs(MarkedTask task) {
    Slot slot = task.slot;
    if (slot.byLoopMs == RunEnding.NEVER) {
      return 0;
    }
    long leftMs = slot.byLoopMs - nowMs();
    return Math.max(
        0, slot.byWallMs == RunEnding.NEVER ? leftMs : Math.min(leftMs, slot.byWallMs - wallMs()));
  }

  private void setTimer(MarkedTask task) {
    Slot slot = task.slot;
    long inMs =
        slot.byWallMs == RunEnding.NEVER ? leftMs(task) : Math.min(leftMs(task), LOOK_EVERY_MS);
    long atMs = nowMs() + inMs;
    if (atMs < slot.timerMs) {
      slot.timerMs = atMs;
      shard.schedule(
          inMs,
          () -> {
            if (slot.timerMs == atMs) {
              slot.timerMs = RunEnding.NEVER;
              look(task);
            }
          });
    }
  }

  private void look(MarkedTask task) {
    if (!isMarked.test(task)) {
      return;
    }
    if (leftMs(task) > 0) {
      setTimer(task);
      return;
    }
    task.slot.byLoopMs = RunEnding.NEVER;
    task.slot.byWallMs = RunEnding.NEVER;
    task.slot.isQueued = true;
    due.add(task);
    if (!turnScheduled) {
      runSome();
    }
  }

  private void runSome() {
    turnScheduled = !due.isEmpty();
    if (turnScheduled) {
      shard.schedule(TURN_EVERY_MS, this::runSome);
    }
    for (int runs = 0; runs < RUNS_A_TURN && !due.isEmpty() && mayRun.getAsBoolean(); ) {
      MarkedTask task = due.remove();
      task.slot.isQueued = false;
      if (isMarked.test(task)) {
        runs++;
        run.accept(task);
      }
    }
  }

  private long nowMs() {
    return shard.host().loop().millis();
  }

  private long wallMs() {
    return shard.host().regionClock().nowMs();
  }
}
