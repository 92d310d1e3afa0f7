package dev.tern.bench.run;

import dev.tern.bench.workload.BadWorkload;
import dev.tern.bench.workload.Fault;
import dev.tern.bench.workload.Op;
import dev.tern.bench.workload.Workload;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The settings that an operator who knew the workload's deadlines and disks would choose. */
final class Tuning {
  private static final int LEAST_INTERVAL_US = 1000;
  private static final int USUAL_INTERVAL_US = 4000;

  /** Of what a slow sync leaves of the deadline. The rest is for the client, the hops and slack. */
  private static final double INTERVAL_SHARE = 0.4;

  /** Of the time that a leave has. What has not left by its end is destroyed. */
  private static final double LEAVE_SHARE = 0.6;

  /** A call's three round trips between zones, on a bad day. */
  private static final double NETWORK_MS = 7.5;

  /** For a deadline this long, hosts choose their own beat where the replicas are distant. */
  private static final double USUAL_DEADLINE_MS = 20;

  /** What a run with default settings may set: the size of a node, and who may reach it. */
  private static final Pattern NOT_TUNING =
      Pattern.compile(
          "roles|host\\.loops|store\\.groups|\\w+\\.memory_mib|network\\.trust_everyone");

  private Tuning() {}

  /** What was asked for, and the rest for nodes that share a machine with their callers. */
  static Map<String, Object> onOneMachine(Workload workload, Map<String, Object> askedFor) {
    return settings(workload, 0, askedFor);
  }

  static Map<String, Object> acrossMachines(Workload workload, Map<String, Object> askedFor) {
    return settings(workload, tightestMs(workload) < USUAL_DEADLINE_MS ? NETWORK_MS : 0, askedFor);
  }

  /** Only what was asked for, which must not be tuning. */
  static Map<String, Object> untuned(Map<String, Object> askedFor) {
    for (String key : askedFor.keySet()) {
      if (!NOT_TUNING.matcher(key).matches()) {
        throw new BadWorkload(
            "--defaults allows only memory, loops, roles and groups to be set; leave out it, or "
                + key);
      }
    }
    return withStallsLogged(askedFor);
  }

  /** This changes what a node logs, and nothing that it does. */
  private static Map<String, Object> withStallsLogged(Map<String, Object> askedFor) {
    Map<String, Object> settings = new TreeMap<>(askedFor);
    settings.putIfAbsent("sight.log_every_stall", true);
    return settings;
  }

  private static double tightestMs(Workload workload) {
    return workload.ops().stream()
        .filter(op -> !op.kind().multiInstance())
        .mapToDouble(Op::deadlineMs)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private static Map<String, Object> settings(
      Workload workload, double networkMs, Map<String, Object> askedFor) {
    double tightestMs = tightestMs(workload);
    double intervalUs =
        1000 * INTERVAL_SHARE * (tightestMs - networkMs - workload.storage().syncMs().p99());
    Map<String, Object> settings = withStallsLogged(askedFor);
    if (intervalUs < USUAL_INTERVAL_US) {
      settings.putIfAbsent(
          "host.commit_interval_us", Math.max(LEAST_INTERVAL_US, (int) intervalUs));
    }
    workload.faults().stream()
        .filter(it -> it.type() == Fault.Type.REGION_LEAVE)
        .mapToInt(it -> (int) Math.ceil(LEAVE_SHARE * it.forS()))
        .min()
        .ifPresent(seconds -> settings.putIfAbsent("host.leave_s", seconds));
    return settings;
  }
}
