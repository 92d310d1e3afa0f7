package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.Check;
import dev.tern.core.call.LackOfTime;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.StopCause;
import dev.tern.core.state.UpdateOrigin;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs an owner's calls or letters from the saved state, again if need be, until they leave a state
 * that can be saved.
 *
 * <p>After a method is stopped, the next pass runs those before it, rejects it without running it,
 * and refuses the rest. So nothing that it touched survives, and one turn meets few stops.
 */
public final class ReplayingRunner {
  /** After a pass this long, a second stop in the same turn would cost the loop its shards. */
  private static final long LONG_PASS_NANOS = 200_000_000;

  private final Shard shard;
  private final ActorId id;
  private final long longestNanos;
  private long passBeganNanos;
  private boolean careful;
  private boolean savingStopped;
  private int stops;

  /** The index of the last that ran on a sound state, and of the first that must not run. */
  private int latest;

  private int end;

  /** The stop that the one at {@link #end} is rejected for. */
  private @Nullable StopCause guilt;

  /** Once a pass has taken {@code longestNanos}, those that it has not come to are refused. */
  public ReplayingRunner(Shard shard, ActorId id, long longestNanos) {
    this.longestNanos = longestNanos;
    this.shard = shard;
    this.id = id;
    this.end = shard.stoppedRuns().pauseMs(id, false) > 0 ? 0 : Integer.MAX_VALUE;
    this.savingStopped = end > 0 && shard.stoppedRuns().takeStoppedSave(id);
    this.careful = savingStopped;
  }

  /** The answer for the one at an index, or null if it should run now. */
  public @Nullable Answer withheld(int index, LiveState live) {
    if (index >= end || live.stop() != null) {
      return index == end && guilt != null ? guilt.verdict() : StopCause.REFUSAL;
    }
    long nowNanos = shard.host().loop().nanos();
    if (index == 0) {
      passBeganNanos = nowNanos;
    } else if (guilt == null && nowNanos - passBeganNanos > longestNanos) {
      // A pass that has a culprit must reach it. The pass before did so in time.
      return LackOfTime.OF_BATCH;
    }
    latest = index;
    return null;
  }

  /** The index of the last that ran. A pass ends soon after one that is very slow. */
  public int latest() {
    return latest;
  }

  public Answer apply(LiveState live, RecordedUpdate update, UpdateOrigin origin) {
    live.setOrigin(origin);
    Answer answer = careful ? live.applyAndEncode(update) : live.apply(update);
    live.setOrigin(UpdateOrigin.UNKNOWN);
    return answer;
  }

  /**
   * Ends a pass. If this is true, the running state must be dropped and another pass made.
   *
   * @param callerAt whom the one at an index is held against
   */
  public boolean again(LiveState live, IntFunction<String> callerAt) {
    if (live.encode() != null) {
      return false;
    }
    if (!(live.stop() instanceof StopCause stop)) {
      Check.that(!careful, "updates that were saved one by one left a state that cannot be saved");
      shard.host().stats().add(HostStats.Event.STATE_TOO_LARGE);
      careful = true;
      return true;
    }
    boolean saving = stop.during() == StopCause.During.SAVING;
    boolean guilty =
        stop.during() == StopCause.During.METHOD
            || (saving && savingStopped && stop.update() != null);
    boolean first = stops++ == 0;
    shard.stoppedRuns().pause(id, false, guilty);
    guilt = guilty && stops <= 2 ? stop : null;
    if (guilt != null) {
      end = latest;
      if (shard.host().bans().excuses(stop.error(), callerAt.apply(end))) {
        guilt = null;
      }
    } else if (saving && shard.host().loop().nanos() - passBeganNanos > LONG_PASS_NANOS) {
      shard.stoppedRuns().noteStoppedSave(id);
      end = 0;
    } else if (first && stop.during() != StopCause.During.DECODING) {
      careful = true;
      savingStopped = saving;
    } else {
      end = 0;
    }
    return true;
  }

  /** After the last pass, the index of the one that is rejected for being stopped, or -1. */
  public int culprit() {
    return guilt == null ? -1 : end;
  }

  /** Reports the {@link #culprit}, and whose it was. */
  public StoppedRun convict(String caller) {
    StopCause stop = Objects.requireNonNull(guilt);
    RecordedUpdate update = Objects.requireNonNull(stop.update());
    var conviction = new StoppedRun(id, update.method(), stop.error().kind(), update.id(), caller);
    shard.stoppedRuns().convicted(conviction);
    return conviction;
  }
}
