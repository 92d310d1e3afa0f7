package dev.tern.bench.score;

import dev.tern.bench.workload.Fault;
import dev.tern.bench.workload.Kind;
import dev.tern.bench.workload.Op;
import dev.tern.bench.workload.Timeline;
import dev.tern.bench.workload.Workload;
import dev.tern.bench.workload.Workload.Check;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a workload's schedule means for the service rules, worked out once. */
public final class RuleSchedule {
  private final Workload workload;
  private final Timeline timeline;
  private final TreeMap<Integer, FaultState> situations = new TreeMap<>();

  /** By fault: whether rule 9 holds, as no other fault is in force when its time is up. */
  private final boolean[] mustResolve;

  public RuleSchedule(Workload workload) {
    this.workload = workload;
    this.timeline = new Timeline(workload);
    int phaseStartMs = 0;
    for (Workload.Phase phase : workload.phases()) {
      mark(phaseStartMs);
      phaseStartMs += Timeline.millis(phase.durationS());
    }
    int graceMs = Timeline.millis(workload.pass().graceS());
    mustResolve = new boolean[workload.faults().size()];
    for (int i = 0; i < mustResolve.length; i++) {
      Fault fault = workload.faults().get(i);
      List.of(
              fault.startMs(),
              fault.startMs() + graceMs,
              fault.endMs(),
              fault.endMs() + graceMs,
              fault.recoveredMs())
          .forEach(this::mark);
      mustResolve[i] =
          workload.faults().stream().noneMatch(other -> other.inForce(fault.recoveredMs()));
    }
  }

  public Workload workload() {
    return workload;
  }

  public Timeline timeline() {
    return timeline;
  }

  public FaultState at(int timeMs) {
    return Objects.requireNonNull(situations.floorEntry(timeMs)).getValue();
  }

  /** The ops that are counted: the workload's, and then logins and logouts. */
  public List<String> opNames() {
    return Stream.concat(workload.ops().stream().map(Op::name), Stream.of("login", "logout"))
        .toList();
  }

  public int loginOp() {
    return workload.ops().size();
  }

  public int logoutOp() {
    return loginOp() + 1;
  }

  /** The format gives logouts no deadline, so they get the tightest of any write to a player. */
  public double logoutDeadlineMs() {
    return workload.ops().stream()
        .filter(op -> op.kind() == Kind.PLAYER && op.action().writes())
        .mapToDouble(Op::deadlineMs)
        .min()
        .orElse(workload.pass().coldDeadlineMs());
  }

  /** Whether the stretch begins in a steady phase, and meets no overload, fault or recovery. */
  public boolean isCalm(int fromMs, double lengthMs) {
    int toMs = fromMs + (int) lengthMs;
    for (Fault fault : workload.faults()) {
      if (fromMs < fault.recoveredMs() && toMs >= fault.startMs()) {
        return false;
      }
    }
    return timeline.phaseAt(fromMs).check() == Check.STEADY
        && timeline.phaseAt(toMs).check() != Check.OVERLOAD;
  }

  boolean mustResolve(int fault) {
    return mustResolve[fault];
  }

  private void mark(int timeMs) {
    situations.put(timeMs, new FaultState(workload, timeline, timeMs));
  }
}
