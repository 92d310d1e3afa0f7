package dev.tern.bench.load;

import dev.tern.api.spi.Answer;
import dev.tern.bench.score.CallRequirement;
import dev.tern.bench.score.TallyRecorder;
import java.util.function.Consumer;

/**
 * A client's call to one actor, from its first answer to its last. Tens of millions are open in a
 * partition, so each is one flat object.
 */
final class Call extends CallObserver implements Consumer<Answer> {
  /** What its first answer was counted as. */
  private enum Credit {
    NONE,
    CALL,
    NESTED_CALL
  }

  private final int op;
  private final double scheduledMs;
  private final CallRequirement duty;
  private final float limitMs;
  private Credit credit = Credit.NONE;
  private double acceptedMs;

  Call(TallyRecorder.Entry entry, CallObserver trace) {
    super(trace);
    this.op = entry.op();
    this.scheduledMs = entry.scheduledMs();
    this.duty = entry.duty();
    this.limitMs = entry.limitMs();
  }

  @Override
  public void accept(Answer answer) {
    try {
      score(answer);
    } catch (RuntimeException e) {
      lane.fail(e);
    }
  }

  /** Takes over a write that an actor made and had a tentative answer to. */
  void adopt(double nowMs) {
    credit = Credit.NESTED_CALL;
    awaitVerdict(nowMs);
  }

  private void score(Answer answer) {
    double nowMs = lane.nowMs();
    boolean verdict = accepted();
    hear(answer);
    if (verdict) {
      resolve(answer, nowMs);
    } else if (answer instanceof Answer.Confirmed
        || (answer instanceof Answer.Tentative it && it.objection() == null)) {
      lane.scorecard().succeeded(entry(), 0, nowMs);
      credit = Credit.CALL;
    } else {
      lane.scorecard().failed(answer.toString());
    }
    if (!verdict && accepted()) {
      awaitVerdict(nowMs);
      return;
    }
    if (answer instanceof Answer.Confirmed it && writes()) {
      confirm(it.version(), nowMs);
    }
    lane.closed();
  }

  private void awaitVerdict(double nowMs) {
    acceptedMs = nowMs;
    lane.scorecard().accepted(entry(), hotIndex());
  }

  private void resolve(Answer answer, double nowMs) {
    boolean confirmed = answer instanceof Answer.Confirmed;
    lane.scorecard().resolved(entry(), hotIndex(), confirmed, acceptedMs, nowMs);
    if (!confirmed) {
      lane.scorecard().failed("after a tentative answer, " + answer);
      switch (credit) {
        case CALL -> lane.scorecard().revoke(entry(), acceptedMs);
        case NESTED_CALL -> lane.scorecard().revokeNested(entry());
        case NONE -> {}
      }
    }
  }

  private void confirm(long version, double nowMs) {
    if (multiInstance()) {
      lane.scorecard().confirmed(entry(), nowMs);
      lane.probes().consider(entry(), actor(), version, nowMs);
    } else if (op == lane.stage().rulebook().loginOp()) {
      lane.stage().whereabouts().loggedIn(actor(), lane.region(), version);
    }
  }

  private TallyRecorder.Entry entry() {
    return new TallyRecorder.Entry(op, scheduledMs, duty, limitMs);
  }

  private int hotIndex() {
    return lane.stage().world().isHot(actor()) ? lane.stage().world().hotIndex(actor()) : -1;
  }
}
