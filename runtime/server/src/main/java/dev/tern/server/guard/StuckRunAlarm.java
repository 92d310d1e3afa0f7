package dev.tern.server.guard;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells of a thread's run that may never end, in time for the next owner of its shard not to begin
 * it too. Shards move by the clock, so this goes by the clock, and by no run limit. It may thus be
 * wrong, so at first it only suspects the run, and may take that back. Only the watchdog's thread
 * uses this.
 */
final class StuckRunAlarm {
  private static final long MS = 1_000_000;

  /** A host's shards can move 640 ms after its loop has fallen silent. */
  private static final long TELL_AFTER_NANOS = 300 * MS;

  /** A stopped run that has waited for so long has cost its shards, and would do so again. */
  private static final long HARMFUL_NANOS = 800 * MS;

  /** A longer gap between two ticks is taken for a pause of the process. */
  private static final long LONGEST_TICK_NANOS = 50 * MS;

  /** Word may be lost, and a suspicion lapses. */
  private static final long TELL_AGAIN_NANOS = 2000 * MS;

  private final ActorThread watched;
  private final Consumer<RunningMethod> suspect;
  private final Consumer<RunningMethod> condemn;
  private final Consumer<RunningMethod> pardon;
  private long run;
  private long tickedAtNanos;
  private long tickNanos;
  private long toldAtNanos;
  private long waitedNanos;
  private boolean stopped;
  private boolean forceFailed;
  private @Nullable RunningMethod told;

  StuckRunAlarm(
      ActorThread watched,
      Consumer<RunningMethod> suspect,
      Consumer<RunningMethod> condemn,
      Consumer<RunningMethod> pardon) {
    this.watched = watched;
    this.suspect = suspect;
    this.condemn = condemn;
    this.pardon = pardon;
  }

  /** {@code number} is as {@link ActorThread#run} has it, and so below 0 for a stopped run. */
  void tick(long number, long nowNanos) {
    tickNanos = Math.clamp(nowNanos - tickedAtNanos, 0, LONGEST_TICK_NANOS);
    tickedAtNanos = nowNanos;
    if (number < 0) {
      stopped = true;
    } else if (number != run) {
      if (told != null && !forceFailed) {
        (stopped && waitedNanos >= HARMFUL_NANOS ? condemn : pardon).accept(told);
      }
      run = number;
      waitedNanos = 0;
      stopped = false;
      forceFailed = false;
      told = null;
    }
    if (told != null && nowNanos - toldAtNanos >= TELL_AGAIN_NANOS) {
      tell();
    }
  }

  /** Says that the run was seen waiting at this tick. */
  void waits(StackTraceElement[] stack) {
    if (watched.isBeyondForce(watched.thread.getState(), stack)) {
      waitedNanos += tickNanos;
      if (told == null && waitedNanos >= TELL_AFTER_NANOS) {
        tell();
      }
    }
  }

  void forceFailed() {
    forceFailed = true;
    tell();
  }

  private void tell() {
    told = told != null ? told : watched.methodOf(run);
    if (told != null) {
      toldAtNanos = tickedAtNanos;
      (forceFailed ? condemn : suspect).accept(told);
    }
  }
}
