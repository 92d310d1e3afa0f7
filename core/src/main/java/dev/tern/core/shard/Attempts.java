package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.core.call.Answers;
import dev.tern.core.port.Loop;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that a host has yet to answer, oldest first. It answers any that runs out of time.
 */
public final class Attempts {
  private static final int CHECK_EVERY_MS = 50;

  private final Loop loop;
  private final Stats stats;
  private final long patienceMs;
  private final Budget held;
  private @Nullable Attempt oldest;
  private @Nullable Attempt newest;
  private boolean checkScheduled;

  public Attempts(Loop loop, Stats stats, long patienceMs, Budget held) {
    this.loop = loop;
    this.stats = stats;
    this.patienceMs = patienceMs - CHECK_EVERY_MS;
    this.held = held;
  }

  /** Starts the clock on an attempt. */
  public void open(Attempt attempt, long nowMs) {
    attempt.list = this;
    attempt.deadlineMs = nowMs + patienceMs;
    attempt.older = newest;
    if (newest == null) {
      oldest = attempt;
    } else {
      newest.newer = attempt;
    }
    newest = attempt;
    held.take(attempt.weightBytes());
    scheduleCheck();
  }

  /** Whether so much is waiting that more should be refused. */
  public boolean full() {
    return held.exceeded();
  }

  /** Answers every attempt whose shard has been lost, so that its caller can try the next owner. */
  public void cutOrphans() {
    for (Attempt attempt = oldest; attempt != null; ) {
      Attempt next = attempt.newer;
      if (attempt.orphaned()) {
        attempt.refuse(Answer.Cause.NOT_OWNER, "the shard moved to another host");
      }
      attempt = next;
    }
  }

  /** Counts a result that waits at the gate. */
  void hold(int resultBytes) {
    held.take(resultBytes);
  }

  void close(Attempt attempt, @Nullable Answer answer) {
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
    held.take(-attempt.weightBytes());
    if (answer instanceof Answer.Refused refused) {
      stats.refused(refused.cause());
    } else if (answer instanceof Answer.InDoubt) {
      stats.add(Stats.Event.CALL_IN_DOUBT);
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
      oldest.refuse(Answer.Cause.TIMED_OUT, Answers.OUT_OF_TIME);
    }
    scheduleCheck();
  }
}
