package dev.tern.bench.workload;

import dev.tern.bench.workload.Workload.Phase;
import java.util.List;

/** Says which phase a moment of the run is in, and which regions are members then. */
public final class Timeline {
  private final Workload workload;
  private final List<Phase> phases;
  private final int[] startsMs;

  public Timeline(Workload workload) {
    this.workload = workload;
    this.phases = workload.phases();
    this.startsMs = new int[phases.size() + 1];
    for (int i = 0; i < phases.size(); i++) {
      startsMs[i + 1] = startsMs[i] + millis(phases.get(i).durationS());
    }
  }

  public static int millis(double seconds) {
    return (int) Math.round(seconds * 1000);
  }

  public int endMs() {
    return startsMs[phases.size()];
  }

  /** The number of whole or started seconds in the run. */
  public int seconds() {
    return Math.ceilDiv(endMs(), 1000);
  }

  /** Past the end, the last phase. */
  public Phase phaseAt(int timeMs) {
    return phases.get(indexAt(timeMs));
  }

  /** The multiplier that the phase's ramp and bursts put on every rate. */
  public double loadAt(int timeMs) {
    int index = indexAt(timeMs);
    Phase phase = phases.get(index);
    double elapsedMs = timeMs - startsMs[index];
    double progress = elapsedMs / (startsMs[index + 1] - startsMs[index]);
    double ramp = phase.load().get(0) * (1 - progress) + phase.load().get(1) * progress;
    return ramp * phase.burst().at(elapsedMs);
  }

  /** The member regions as a set of bits. A join or a leave counts from its end. */
  public int membersAt(int timeMs) {
    int members =
        workload.regionSet(workload.regions())
            & ~workload.regionSet(workload.topology().absentAtStart());
    for (Fault fault : workload.faults()) {
      if (fault instanceof Fault.RegionChange && fault.endMs() <= timeMs) {
        // The reader has seen to it that a region's joins and leaves alternate.
        members ^= workload.regionSet(fault.regions());
      }
    }
    return members;
  }

  private int indexAt(int timeMs) {
    int index = 0;
    while (index < phases.size() - 1 && timeMs >= startsMs[index + 1]) {
      index++;
    }
    return index;
  }
}
