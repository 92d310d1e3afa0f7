package dev.tern.core.shard;

import dev.tern.api.spi.RunStopped;
import dev.tern.core.ActorId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.state.StopCause;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * What one shard knows of its actors' stopped runs. Each has held the loop for a long time, so its
 * actor pauses before it runs again.
 */
public final class StoppedRuns {
  private static final long LEAST_PAUSE_MS = 2;
  private static final long LONGEST_PAUSE_MS = 30_000;

  /** A stop that comes this soon after a pause is taken to have the same cause as the last. */
  private static final long RELAPSE_MS = 3000;

  /** Longer than a letter or a caller waits before it tries again. */
  private static final long STOPPED_SAVE_KEPT_MS = 60_000;

  private record Key(ActorId actor, boolean copy) {}

  /** A timer ends it, because the clock alone could do so within the turn that began it. */
  private record Pause(long lengthMs, long untilMs, boolean over) {}

  private final Shard shard;
  private final Map<Key, Pause> pauses = new HashMap<>();
  private final Set<ActorId> stoppedSaves = new HashSet<>();

  /** Spares every call of a healthy shard three cache misses. */
  private boolean anyEver;

  StoppedRuns(Shard shard) {
    this.shard = shard;
  }

  /**
   * Hears, once and on the loop, of each update, query, letter or task that the actor's owner
   * rejects because it was stopped, and of a task stopped in its replay. The verdict is not
   * committed yet.
   */
  public void convicted(StoppedRun conviction) {
    shard.host().stats().add(HostStats.Event.RUN_CONVICTED);
    shard.host().bans().stopped(conviction.caller(), conviction.actor(), conviction.method());
    if (conviction.kind() == RunStopped.Kind.MEMORY) {
      shard.host().bans().filledHeap(conviction.caller(), conviction.actor(), conviction.method());
    }
  }

  /** The same for a query, which is not to blame for a stop of the state's codec. */
  public boolean convicts(StopCause stop, CallAttempt query) {
    return stop.during() == StopCause.During.METHOD && convicts(stop.error(), query);
  }

  /** The same for a query or a task. Returns false if the stop is excused, and so no verdict. */
  public boolean convicts(RunStopped stop, CallAttempt attempt) {
    if (shard.host().bans().excuses(stop, attempt.caller())) {
      return false;
    }
    CallMessage.Call call = attempt.call();
    convicted(
        new StoppedRun(call.actor(), call.method(), stop.kind(), call.id(), attempt.caller()));
    return true;
  }

  /**
   * Starts a pause. A stop with no culprit leaves its cause in place, so each in a row lengthens
   * it.
   */
  public void pause(ActorId actor, boolean copy, boolean culpritFound) {
    Key key = new Key(actor, copy);
    Pause last = pauses.get(key);
    long lengthMs =
        culpritFound || last == null
            ? LEAST_PAUSE_MS
            : Math.min(8 * last.lengthMs(), LONGEST_PAUSE_MS);
    Pause next = new Pause(lengthMs, shard.host().loop().millis() + lengthMs, false);
    pauses.put(key, next);
    anyEver = true;
    shard
        .host()
        .stats()
        .add(copy ? HostStats.Event.STOPPED_AT_COPY : HostStats.Event.STOPPED_AT_OWNER);
    Pause over = new Pause(lengthMs, next.untilMs(), true);
    shard.schedule(lengthMs, () -> pauses.replace(key, next, over));
    shard.schedule(lengthMs + RELAPSE_MS, () -> pauses.remove(key, over));
  }

  /** Has the actor's next updates saved one by one, to find the one that is to blame. */
  void noteStoppedSave(ActorId actor) {
    stoppedSaves.add(actor);
    anyEver = true;
    shard.schedule(STOPPED_SAVE_KEPT_MS, () -> stoppedSaves.remove(actor));
  }

  boolean takeStoppedSave(ActorId actor) {
    return anyEver && stoppedSaves.remove(actor);
  }

  /** For how much longer an actor, or its copy, must not run; or 0. */
  public long pauseMs(ActorId actor, boolean copy) {
    Pause pause = !anyEver || pauses.isEmpty() ? null : pauses.get(new Key(actor, copy));
    return pause == null || pause.over()
        ? 0
        : Math.max(1, pause.untilMs() - shard.host().loop().millis());
  }
}
