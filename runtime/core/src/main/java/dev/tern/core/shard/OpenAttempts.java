package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.data.StateQuery;
import dev.tern.core.port.Loop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that a host has yet to answer, oldest first. It answers any that runs out of time.
 */
public final class OpenAttempts {
  private static final int CHECK_EVERY_MS = 50;
  private static final long STEP_MS = 25;

  private final Loop loop;
  private final HostStats stats;
  private final long patienceMs;
  private final ByteBudget held;
  private @Nullable CallAttempt oldest;
  private @Nullable CallAttempt newest;
  private boolean checkScheduled;

  /**
   * By the step of time in which their callers give up, those for which that comes before their own
   * deadline. In calm there are none.
   */
  private final Map<Long, Set<CallAttempt>> hurried = new HashMap<>();

  public OpenAttempts(Loop loop, HostStats stats, long patienceMs, ByteBudget held) {
    this.loop = loop;
    this.stats = stats;
    this.patienceMs = patienceMs - CHECK_EVERY_MS;
    this.held = held;
  }

  /** Starts the clock on an attempt. */
  public void open(CallAttempt attempt, long nowMs) {
    attempt.list = this;
    attempt.deadlineMs = nowMs + patienceMs;
    attempt.older = newest;
    if (newest == null) {
      oldest = attempt;
    } else {
      newest.newer = attempt;
    }
    newest = attempt;
    hold(attempt, attempt.weightBytes());
    scheduleCheck();
  }

  /** Has an open attempt end when its caller gives up, if it has not begun by then. */
  public void wantUntil(CallAttempt attempt, long untilMs, long nowMs) {
    if (untilMs >= attempt.deadlineMs) {
      return;
    }
    attempt.wantedUntilMs = untilMs;
    hurried
        .computeIfAbsent(
            stepOf(attempt),
            step -> {
              loop.scheduleMs(step * STEP_MS - nowMs, () -> abandon(step));
              return new LinkedHashSet<>();
            })
        .add(attempt);
  }

  private static long stepOf(CallAttempt attempt) {
    return Math.ceilDiv(attempt.wantedUntilMs, STEP_MS);
  }

  private void abandon(long step) {
    Objects.requireNonNull(hurried.remove(step)).forEach(CallAttempt::abandon);
  }

  /** Whether so much is waiting that more should be refused. */
  public boolean full() {
    return held.exceeded();
  }

  /** Answers every attempt whose shard has been lost, so that its caller can try the next owner. */
  public void cutOrphans() {
    for (CallAttempt attempt = oldest; attempt != null; ) {
      CallAttempt next = attempt.newer;
      if (attempt.orphaned()) {
        // The rest of its run must stay in the list until their own turns.
        attempt.leaveRun();
        attempt.refuse(Answer.Cause.NOT_OWNER, "the shard moved to another host");
      }
      attempt = next;
    }
  }

  /** Counts more or fewer bytes against an attempt, such as a result that waits at the gate. */
  void hold(CallAttempt attempt, int bytes) {
    attempt.heldBytes += bytes;
    held.take(bytes);
  }

  void close(CallAttempt attempt, @Nullable Answer answer) {
    if (attempt.older == null) {
      oldest = attempt.newer;
    } else {
      attempt.older.newer = attempt.newer;
    }
    if (attempt.newer == null) {
      newest = attempt.older;
    } else {
      attempt.newer.older = attempt.older;
    }
    attempt.older = null;
    attempt.newer = null;
    held.take(-attempt.heldBytes);
    if (attempt.wantedUntilMs != Long.MAX_VALUE
        && hurried.get(stepOf(attempt)) instanceof Set<CallAttempt> ofStep) {
      ofStep.remove(attempt);
    }
    if (attempt.method() instanceof StateQuery it && it.id() == StateQuery.GET) {
      // An operator's look at a state, as from the console, must not raise a warning by itself.
      return;
    }
    if (answer instanceof Answer.Refused refused) {
      stats.refused(refused.cause());
    } else if (answer instanceof Answer.InDoubt) {
      stats.add(HostStats.Event.CALL_IN_DOUBT);
    }
  }

  private void scheduleCheck() {
    if (!checkScheduled && oldest != null) {
      checkScheduled = true;
      loop.scheduleMs(Math.max(CHECK_EVERY_MS, oldest.deadlineMs - loop.millis()), this::check);
    }
  }

  private void check() {
    checkScheduled = false;
    long nowMs = loop.millis();
    while (oldest != null && oldest.deadlineMs <= nowMs) {
      oldest.refuse(Answer.Cause.TIMED_OUT, AnswerCodec.OUT_OF_TIME);
    }
    scheduleCheck();
  }
}
