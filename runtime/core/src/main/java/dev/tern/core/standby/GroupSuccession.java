package dev.tern.core.standby;

import dev.tern.core.port.Result;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.ShippingProgress.Successor;

/**
 * One leader's part in handing the duty of the standby and the spare to a successor.
 *
 * <p>Once the successor has caught up in every group, the {@link StandbyKeeper} commits the plan's
 * revision in each. From there on an entry is stored only if the successor holds it as well. So
 * when that holds the commit itself, a promotion could rest on either.
 */
final class GroupSuccession {
  /** For how long the successor alone may hold up the gate. */
  private static final long DELAY_BORNE_MS = 2000;

  private static final long NOT_BEGUN = Long.MAX_VALUE;

  private final ShippedGroup group;
  private final StandbyFeed successor;
  private final LagGauge delay;

  /** A position at or beyond the commit of the revision. */
  private long begunBy = NOT_BEGUN;

  private long heldByOthers;
  private boolean gathering;
  private boolean gathered;
  private boolean foundGap;

  GroupSuccession(ShippedGroup group, StandbyFeed successor) {
    this.group = group;
    this.successor = successor;
    this.delay = new LagGauge(group.loop());
  }

  /** How much of what the standby and the spare hold is stored, given the group's vector. */
  long storedOf(long held, LogVector vector) {
    note(vector);
    heldByOthers = held;
    return begunBy == NOT_BEGUN ? held : Math.min(held, held());
  }

  /** Whether the standby has turned out to lack something that the spare no longer holds. */
  boolean foundGap() {
    return foundGap;
  }

  Successor state() {
    if (gathered) {
      return Successor.COMPLETE;
    }
    if (failed()) {
      return Successor.FAILED;
    }
    if (held() >= begunBy) {
      return Successor.COMPLETE;
    }
    return successor.hasCaughtUp() && successor.entries().lagMs() < StandbyFeed.CAUGHT_UP_MS
        ? Successor.CAUGHT_UP
        : Successor.BEHIND;
  }

  /**
   * A standby that is {@code outrun} can never take that commit, so its spare is sealed instead.
   */
  void pump(boolean outrun) {
    if (begunBy == NOT_BEGUN) {
      note(group.log().vector());
    }
    if (!onlySpareGoes()) {
      // A snapshot shows entries whose needs may not be held, so it must precede that commit.
      successor.pump(begunBy == NOT_BEGUN);
    } else if (outrun && !gathering && !gathered) {
      gathering = true;
      new StandbyTakeover(group.plan(), group.link(), this::gatherEnded).gather(group.number());
    }
  }

  private void gatherEnded(Result<LogVector> result) {
    gathering = false;
    gathered = result instanceof Result.Ok;
    foundGap |= result instanceof Result.Failed<LogVector> it && it.forGood();
  }

  private boolean failed() {
    HolderFeed entries = successor.entries();
    boolean begun = begunBy != NOT_BEGUN;
    return entries.wentBack()
        || (entries.outOfLog() && !onlySpareGoes())
        || (successor.empty() && (begun || entries.known()))
        || (begun && delay.read(heldByOthers, held()) > DELAY_BORNE_MS);
  }

  private void note(LogVector vector) {
    if (vector.revision() == group.plan().revision()) {
      begunBy = Math.min(begunBy, vector.position(group.number()));
    }
  }

  private boolean onlySpareGoes() {
    return group.plan().successor() == group.plan().region();
  }

  long held() {
    return successor.entries().held().position();
  }
}
