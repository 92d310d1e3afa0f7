package dev.tern.bench.score;

import dev.tern.bench.workload.Fault;
import dev.tern.bench.workload.Op;
import dev.tern.bench.workload.Workload;
import java.util.List;

/**
 * Fills in one lane's tally, on the lane's thread. Times are milliseconds from the start of the
 * run.
 */
public final class TallyRecorder {
  /**
   * Lag counts against a call's deadline in any case. Beyond this, the load is no longer the
   * file's.
   */
  public static final int TOLERATED_LAG_MS = 50;

  private static final int MOST_REASONS = 50;

  private final RuleSchedule rulebook;
  private final Workload.Pass pass;
  private final Tally tally;
  private final long[] backlogs;

  /**
   * A client call as the service rules see it.
   *
   * @param limitMs within which it is on time
   */
  public record Entry(int op, double scheduledMs, CallRequirement duty, float limitMs) {
    int atMs() {
      return (int) scheduledMs;
    }
  }

  public TallyRecorder(RuleSchedule rulebook, int region) {
    this.rulebook = rulebook;
    this.pass = rulebook.workload().pass();
    this.tally = Tally.empty(rulebook, region);
    this.backlogs = new long[rulebook.workload().hot().size()];
  }

  public Tally tally() {
    return tally;
  }

  public void offered(Entry call, double lagMs) {
    count(TallyKind.OFFERED, call, true);
    count(call.duty().held, call, true);
    count(TallyKind.SENT_LATE, call, lagMs > TOLERATED_LAG_MS);
    tally.lag().record(lagMs);
    tally.late().lagged(call.atMs(), lagMs);
  }

  /** The call had its answer; for a multi-instance write, its first. */
  public void succeeded(Entry call, int nestedCalls, double nowMs) {
    credit(call, nowMs, 1);
    if (call.duty() != CallRequirement.NONE && nowMs - call.scheduledMs() > dueMs(call)) {
      tally.late().add(call.duty().held, call.op(), isFar(call), call.atMs(), dueMs(call));
    }
    tally.add(TallyKind.NESTED, call.atMs(), call.op(), nestedCalls);
    tally.addLatency(call.atMs() / 1000, call.op(), nowMs - call.scheduledMs());
  }

  /** A rejection is never a success, so it takes back what the tentative answer earned. */
  public void revoke(Entry call, double succeededMs) {
    credit(call, succeededMs, -1);
  }

  /** The same, for a write that the call's actor made. */
  public void revokeNested(Entry call) {
    tally.add(TallyKind.NESTED, call.atMs(), call.op(), -1);
  }

  /** Keeps the reason, with its numbers blanked so that like ones add up. */
  public void failed(String reason) {
    StringBuilder blanked = new StringBuilder();
    reason
        .chars()
        .filter(it -> !Character.isDigit(it))
        .limit(160)
        .forEach(blanked::appendCodePoint);
    boolean room =
        tally.failures().size() < MOST_REASONS || tally.failures().containsKey(blanked.toString());
    tally.failures().merge(room ? blanked.toString() : "other reasons", 1L, Long::sum);
  }

  /**
   * A multi-instance write had a tentative answer.
   *
   * @param hot the actor's place among the hot ones, or -1
   */
  public void accepted(Entry call, int hot) {
    count(TallyKind.TENTATIVE, call, true);
    count(TallyKind.STEADY_TENTATIVE, call, call.duty() == CallRequirement.STEADY);
    if (hot >= 0) {
      backlogs[hot]++;
    }
  }

  /** A write that was accepted has its verdict, or will now never get one. */
  public void resolved(Entry call, int hot, boolean confirmed, double acceptedMs, double nowMs) {
    count(TallyKind.REJECTED, call, !confirmed);
    count(TallyKind.STEADY_REJECTED, call, !confirmed && call.duty() == CallRequirement.STEADY);
    if (hot >= 0) {
      backlogs[hot]--;
    }
    List<Fault> faults = rulebook.workload().faults();
    for (int i = 0; i < faults.size(); i++) {
      if (nowMs > faults.get(i).recoveredMs()
          && faults.get(i).inForce((int) acceptedMs)
          && rulebook.mustResolve(i)) {
        tally.unresolved()[i]++;
      }
    }
  }

  /** A multi-instance write was confirmed. */
  public void confirmed(Entry call, double nowMs) {
    if (call.duty() == CallRequirement.STEADY
        && rulebook.isCalm(call.atMs(), pass.confirmP99Ms())) {
      count(TallyKind.CONFIRMS, call, true);
      count(TallyKind.CONFIRMS_MET, call, nowMs - call.scheduledMs() <= pass.confirmP99Ms());
      tally.confirmation().record(nowMs - call.scheduledMs());
      if (nowMs - call.scheduledMs() > pass.confirmP99Ms()) {
        tally.late().add(TallyKind.CONFIRMS, call.op(), true, call.atMs(), pass.confirmP99Ms());
      }
    }
  }

  /** A confirmed write was seen in every region after this long, or was given up on. */
  public void probed(Entry call, double tookMs) {
    count(TallyKind.PROBES, call, true);
    count(TallyKind.PROBES_MET, call, tookMs <= pass.visibleP99Ms());
    tally.visibility().record(tookMs);
  }

  /**
   * An attempt at a single-instance call ended. One that was given up early says nothing of its
   * node.
   */
  public void attempted(String host, int port, double tookMs, boolean answered, double nowMs) {
    if (tookMs > pass.refuseMs()) {
      tally.addSilence(host + ":" + port, (int) (nowMs - tookMs) / Tally.SILENCE_SLOT_MS, 1);
    } else if (answered) {
      tally.add(TallyKind.PROMPT_ATTEMPTS, (int) nowMs, 0, 1);
    }
  }

  public void sampleBacklogs(int timeMs) {
    for (int hot = 0; hot < backlogs.length; hot++) {
      tally.backlogs()[hot][timeMs / 1000] = backlogs[hot];
    }
  }

  private void credit(Entry call, double succeededMs, int calls) {
    double tookMs = succeededMs - call.scheduledMs();
    tally.add(TallyKind.SUCCEEDED, call.atMs(), call.op(), calls);
    if (tookMs <= call.limitMs()) {
      tally.add(TallyKind.ON_TIME, call.atMs(), call.op(), calls);
    }
    if (tookMs <= dueMs(call)) {
      tally.add(call.duty().met, call.atMs(), call.op(), calls);
    }
  }

  private double dueMs(Entry call) {
    return call.duty().asksPunctuality() ? call.limitMs() : pass.refuseMs();
  }

  /** A call that is given more than its op's deadline is cold, or goes to another region. */
  private boolean isFar(Entry call) {
    List<Op> ops = rulebook.workload().ops();
    return call.op() >= ops.size() || call.limitMs() > (float) ops.get(call.op()).deadlineMs();
  }

  private void count(TallyKind counter, Entry call, boolean happened) {
    if (happened) {
      tally.add(counter, call.atMs(), call.op(), 1);
    }
  }
}
