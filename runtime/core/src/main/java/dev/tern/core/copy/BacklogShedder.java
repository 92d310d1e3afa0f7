package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.call.CallerNames;
import dev.tern.core.call.LackOfTime;
import dev.tern.core.call.LoadShares;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostContext;
import dev.tern.core.shard.HostStats;
import org.jspecify.annotations.Nullable;

/**
 * Admission for a line of calls that a copy serves in slices. The host's own queue cannot see what
 * those cost, so the line would grow until every call ran just as its time ended.
 *
 * <p>A burst only waits, and so does a backlog that formed while the copy could not serve. Once the
 * copy has been at work on its line for long, and calls still come to the head nearly too late, or
 * the line has filled the host's memory for calls, it refuses those that it cannot serve promptly,
 * until all has been calm for a moment.
 */
final class BacklogShedder {
  private static final Answer SHED = LackOfTime.OF_ACTOR;

  private static final long AT_WORK_MS = 750;

  /** For the commit, and the answer's way back through a gateway that is busy too. */
  private static final long SPARE_MS = 650;

  private static final long WAIT_WHILE_SHEDDING_MS = 100;

  /** Longer than a gateway that has held back takes to fill the line again. */
  private static final long CALM_AFTER_MS = 2000;

  /** A longer gap between two calls is a wait for something else, or a pause of the process. */
  private static final long LONGEST_GAP_MS = 250;

  private final HostStats stats;
  private final ByteBudget inHand;
  private long atWorkMs;
  private long lastTurnMs;
  private long shedAtMs;

  /** Null unless it is shedding. */
  private @Nullable LoadShares callers;

  BacklogShedder(HostContext host) {
    this.stats = host.stats();
    this.inHand = host.budgets().unanswered();
  }

  /**
   * Refuses the call whose turn has come, if that is best. It must stand for no other of its run.
   */
  void shedIfLate(CallAttempt attempt, long waitedMs, long nowMs) {
    if (attempt.answered()) {
      return;
    }
    long gapMs = nowMs - lastTurnMs;
    lastTurnMs = nowMs;
    atWorkMs = Math.min(waitedMs, atWorkMs + (gapMs < 0 || gapMs > LONGEST_GAP_MS ? 0 : gapMs));
    boolean late = atWorkMs >= AT_WORK_MS && attempt.wantedUntilMs() - nowMs < SPARE_MS;
    if (callers != null && nowMs - shedAtMs > CALM_AFTER_MS) {
      callers = null;
    }
    if (callers == null && !late && !(atWorkMs > WAIT_WHILE_SHEDDING_MS && inHand.exceeded())) {
      return;
    }
    callers = callers == null ? new LoadShares(nowMs * 1_000_000) : callers;
    Object caller =
        attempt.caller().equals(CallerNames.UNNAMED) ? attempt.from() : attempt.caller();
    callers.advanceTo(nowMs * 1_000_000);
    callers.add(attempt.call().actor(), caller, 0);
    if (late
        || (waitedMs > WAIT_WHILE_SHEDDING_MS
            && !callers.isLight(attempt.call().actor(), caller))) {
      shedAtMs = nowMs;
      stats.add(HostStats.Event.CALL_SHED);
      attempt.answer(SHED);
    }
  }
}
