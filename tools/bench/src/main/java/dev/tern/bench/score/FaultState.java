package dev.tern.bench.score;

import dev.tern.bench.workload.Fault;
import dev.tern.bench.workload.Timeline;
import dev.tern.bench.workload.Workload;
import dev.tern.bench.workload.Workload.Check;
import java.util.Arrays;

/** How things stand at one moment, by the workload's schedule. Sets of regions are bits. */
public final class FaultState {
  private static final double STALLED_SYNC_MS = 1000;
  private static final double USABLE_LOSS_PCT = 1;

  private final Workload workload;
  private final Check check;
  private final int members;
  private final double largestRttMs;
  private final int[] unlinked;
  private boolean inGrace;

  /** Named by a fault that is in force or being recovered from. */
  private int troubled;

  private int down;
  private int stalled;

  FaultState(Workload workload, Timeline timeline, int timeMs) {
    this.workload = workload;
    this.check = timeline.phaseAt(timeMs).check();
    this.members = timeline.membersAt(timeMs);
    this.largestRttMs =
        workload.topology().rttMs().stream()
            .flatMap(row -> row.stream())
            .mapToDouble(it -> it)
            .max()
            .orElse(0);
    this.unlinked = new int[workload.regions().size()];
    Arrays.fill(unlinked, workload.topology().lossPct() > USABLE_LOSS_PCT ? -1 : 0);
    this.stalled = workload.storage().syncMs().p99() > STALLED_SYNC_MS ? -1 : 0;
    for (Fault fault : workload.faults()) {
      int graceMs = Timeline.millis(workload.pass().graceS());
      int excusedUntilMs =
          takesRegionDown(fault)
              ? Math.max(fault.recoveredMs(), fault.endMs() + graceMs)
              : fault.endMs() + graceMs;
      inGrace |=
          (timeMs >= fault.startMs() && timeMs < fault.startMs() + graceMs)
              || (timeMs >= fault.endMs() && timeMs < excusedUntilMs);
      if (timeMs >= fault.startMs() && timeMs < fault.recoveredMs()) {
        troubled |= workload.regionSet(fault.regions()) | workload.regionSet(fault.to());
      }
      if (fault.inForce(timeMs)) {
        suffer(fault);
      }
    }
  }

  public int members() {
    return members;
  }

  /** What is asked for a call that went this way. */
  public CallRequirement dutyOf(CallPath call) {
    if (check == Check.NONE || call.doubleLogin) {
      return CallRequirement.NONE;
    }
    if (check == Check.STEADY && troubled == 0) {
      return CallRequirement.STEADY;
    }
    if (inGrace || call.excused || (call.regions & down) != 0 || !has(members, call.origin)) {
      return CallRequirement.NONE;
    }
    if (check == Check.OVERLOAD) {
      return CallRequirement.OVERLOAD;
    }
    return (call.regions & troubled) == 0 ? CallRequirement.BYSTANDER : CallRequirement.AFFECTED;
  }

  /** Whether a call from one region can be expected to reach an anchor. */
  public boolean connects(int from, int anchor) {
    return !has(down, from) && !excusesFirstUse(from, anchor);
  }

  /** Whether a single-instance call from one region to an anchor in another is excused. */
  boolean excusesSingle(int from, int anchor) {
    return has(stalled, anchor) || (from != anchor && has(unlinked[from], anchor));
  }

  /** Whether a region's first use of a multi-instance actor with this home is excused. */
  boolean excusesFirstUse(int from, int home) {
    return has(down, home) || excusesSingle(from, home);
  }

  double allowanceMs(int from, int anchor) {
    boolean gone = !has(members, anchor) || !has(members, from);
    if (from == anchor && !gone) {
      return 0;
    }
    return 2
        * ((gone ? largestRttMs : workload.topology().rttMs().get(from).get(anchor))
            + workload.topology().jitterMs());
  }

  private void suffer(Fault fault) {
    int regions = workload.regionSet(fault.regions());
    down |= takesRegionDown(fault) ? regions : 0;
    // One slow disk of three is no excuse: a majority can do without it.
    if (fault instanceof Fault.SlowStorage slow && hitsEveryNode(slow)) {
      stalled = slow.syncMs().p99() > STALLED_SYNC_MS ? stalled | regions : stalled & ~regions;
    }
    if (fault instanceof Fault.Partition
        || (fault instanceof Fault.DegradeLink link && link.lossPct() > USABLE_LOSS_PCT)) {
      int others = workload.regionSet(fault.to());
      Arrays.setAll(
          unlinked,
          region ->
              unlinked[region]
                  | (has(regions, region) ? others : 0)
                  | (has(others, region) ? regions : 0));
    }
  }

  private boolean takesRegionDown(Fault fault) {
    return fault instanceof Fault.Outage outage
        && hitsEveryNode(outage)
        && (fault.type() != Fault.Type.ROLLING_RESTART || workload.topology().zones() == 1);
  }

  private boolean hitsEveryNode(Fault.OnNodes fault) {
    return fault.nodes() == Fault.Nodes.ALL
        || (fault.nodes() == Fault.Nodes.ZONE && workload.topology().zones() == 1);
  }

  private static boolean has(int regions, int region) {
    return (regions >> region & 1) != 0;
  }
}
