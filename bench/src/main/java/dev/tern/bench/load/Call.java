package dev.tern.bench.load;

import dev.tern.api.spi.Answer;
import dev.tern.bench.score.Scorecard;
import java.util.function.Consumer;

/** A client's call to one actor, from its first answer to its last. */
final class Call implements Consumer<Answer> {
  /** What its first answer was counted as. */
  private enum Credit {
    NONE,
    CALL,
    NESTED_CALL
  }

  private final Lane lane;
  private final Scorecard.Entry entry;
  private final Trace trace;
  private Credit credit = Credit.NONE;
  private double acceptedMs;

  Call(Lane lane, Scorecard.Entry entry, Trace trace) {
    this.lane = lane;
    this.entry = entry;
    this.trace = trace;
  }

  @Override
  public void accept(Answer answer) {
    double nowMs = lane.nowMs();
    boolean verdict = trace.accepted();
    trace.hear(answer);
    if (verdict) {
      resolve(answer, nowMs);
    } else if (answer instanceof Answer.Confirmed
        || (answer instanceof Answer.Tentative it && it.objection() == null)) {
      lane.scorecard().succeeded(entry, 0, nowMs);
      credit = Credit.CALL;
    } else {
      lane.scorecard().failed(answer.toString());
    }
    if (!verdict && trace.accepted()) {
      awaitVerdict(nowMs);
      return;
    }
    if (answer instanceof Answer.Confirmed it && trace.writes()) {
      confirm(it.version(), nowMs);
    }
    lane.closed();
  }

  /** Takes over a write that an actor made and had a tentative answer to. */
  void adopt(double nowMs) {
    credit = Credit.NESTED_CALL;
    awaitVerdict(nowMs);
  }

  private void awaitVerdict(double nowMs) {
    acceptedMs = nowMs;
    lane.scorecard().accepted(entry, hotIndex());
  }

  private void resolve(Answer answer, double nowMs) {
    boolean confirmed = answer instanceof Answer.Confirmed;
    lane.scorecard().resolved(entry, hotIndex(), confirmed, acceptedMs, nowMs);
    if (!confirmed) {
      lane.scorecard().failed("after a tentative answer, " + answer);
      switch (credit) {
        case CALL -> lane.scorecard().revoke(entry, acceptedMs);
        case NESTED_CALL -> lane.scorecard().revokeNested(entry);
        case NONE -> {}
      }
    }
  }

  private void confirm(long version, double nowMs) {
    if (trace.multiInstance()) {
      lane.scorecard().confirmed(entry, nowMs);
      lane.probes().consider(entry, trace.actor(), version, nowMs);
    } else if (entry.op() == lane.stage().rulebook().loginOp()) {
      lane.stage().whereabouts().loggedIn(trace.actor(), lane.region(), version);
    }
  }

  private int hotIndex() {
    return lane.stage().world().isHot(trace.actor())
        ? lane.stage().world().hotIndex(trace.actor())
        : -1;
  }
}
