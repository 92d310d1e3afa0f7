package dev.tern.core.cluster;

import dev.tern.core.cluster.ClusterMessage.Load;
import dev.tern.core.cluster.ClusterMessage.Strain;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The loads of a host's shards, which ride on about one heartbeat a second. */
final class LoadSamples {
  /** A little under a second, so that a heartbeat which is early takes one too. */
  private static final long EVERY_MS = 950;

  private final Loop loop;
  private final ClusterView chart;
  private final AssignmentApplier holdings;
  private final PressureGauge pressure;
  private List<Load> sample = List.of();
  private @Nullable Strain strain;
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
    strain = new Strain((int) (100 * pressure.sample()), loop.lagMicros());
    sample = holdings.sample(chart.topology().is(chart.region(), Topology.Standing.LEAVING));
    return sample;
  }

  boolean pressed() {
    return pressure.pressed();
  }

  /** That of the last sample, once. */
  @Nullable Strain takeStrain() {
    Strain taken = strain;
    strain = null;
    return taken;
  }

  /**
   * For a new coordinator, which must place its predecessor's shards at once. By their number
   * alone, it would give them all to the host that has few because one of them is hot.
   */
  List<Load> lastWork() {
    return sample.stream().map(it -> new Load(it.shard(), it.workPerS(), false, "")).toList();
  }
}
