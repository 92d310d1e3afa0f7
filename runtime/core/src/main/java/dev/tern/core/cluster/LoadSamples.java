package dev.tern.core.cluster;

import dev.tern.core.cluster.ClusterMessage.Load;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import java.util.List;

/** The loads of a host's shards, which ride on about one heartbeat a second. */
final class LoadSamples {
  /** A little under a second, so that a heartbeat which is early takes one too. */
  private static final long EVERY_MS = 950;

  private final Loop loop;
  private final ClusterView chart;
  private final AssignmentApplier holdings;
  private final PressureGauge pressure;
  private List<Load> sample = List.of();
  private long sampledAtMs = MembershipTimeouts.NEVER;

  LoadSamples(Loop loop, ClusterView chart, AssignmentApplier holdings, ShardHost tenant) {
    this.pressure = new PressureGauge(loop, tenant);
    this.loop = loop;
    this.chart = chart;
    this.holdings = holdings;
  }

  List<Load> takeIfDue() {
    if (loop.millis() - sampledAtMs < EVERY_MS) {
      return List.of();
    }
    sampledAtMs = loop.millis();
    pressure.sample();
    sample = holdings.sample(chart.topology().is(chart.region(), Topology.Standing.LEAVING));
    return sample;
  }

  boolean pressed() {
    return pressure.pressed();
  }

  /**
   * For a new coordinator, which must place its predecessor's shards at once. By their number
   * alone, it would give them all to the host that has few because one of them is hot.
   */
  List<Load> lastWork() {
    return sample.stream().map(it -> new Load(it.shard(), it.workPerS(), false, "")).toList();
  }
}
