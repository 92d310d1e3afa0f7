package dev.tern.server.sight;

import dev.tern.core.directory.Topology;
import dev.tern.core.host.Host;
import dev.tern.core.sight.CallMeters;
import dev.tern.core.sight.Histogram;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The hosts' histograms, summed over a node's loops. Micrometer's timers would have to be told of
 * each event, so these go to the Prometheus registry beneath it as they are.
 */
final class DurationMetrics implements MultiCollector {
  /** One loop's, copied on it. */
  record Sample(
      Map<CallMeters.MethodName, Histogram> calls,
      Histogram commits,
      Map<String, Histogram> confirmations) {
    static Sample of(Host host, Topology topology) {
      Map<String, Histogram> byName = new HashMap<>();
      host.stats()
          .confirmations()
          .forEach(
              (id, waits) -> {
                if (topology.region(id) instanceof Topology.Region region) {
                  byName.merge(region.name(), waits.copy(), Histogram::add);
                }
              });
      return new Sample(host.meters().latencies(), host.stats().commits().copy(), byName);
    }
  }

  private final Labels region;
  private List<Sample> loops = List.of();

  DurationMetrics(String region) {
    this.region = Labels.of("region", region);
  }

  void show(List<Sample> latest) {
    loops = latest;
  }

  @Override
  public MetricSnapshots collect() {
    Map<Labels, Histogram> calls = new HashMap<>();
    Map<Labels, Histogram> commits = new HashMap<>();
    Map<Labels, Histogram> confirmations = new HashMap<>();
    for (Sample loop : loops) {
      loop.calls.forEach(
          (name, it) ->
              add(
                  calls,
                  region.merge(Labels.of("type", name.type(), "method", name.method())),
                  it));
      add(commits, region, loop.commits);
      loop.confirmations.forEach(
          (name, it) -> add(confirmations, region.add("sequencer_region", name), it));
    }
    return MetricSnapshots.of(
        snapshot(
            "tern_call_seconds",
            "From a call's arrival at its host to its first answer; sampled",
            calls),
        snapshot(
            "tern_commit_seconds", "From sealing a commit to the store's confirmation", commits),
        snapshot(
            "tern_confirmation_lag_seconds",
            "From a tentative update's batch to its verdict",
            confirmations));
  }

  private static void add(Map<Labels, Histogram> sums, Labels labels, Histogram more) {
    sums.computeIfAbsent(labels, _ -> new Histogram()).add(more);
  }

  private static HistogramSnapshot snapshot(
      String name, String help, Map<Labels, Histogram> series) {
    double[] boundsS =
        IntStream.range(0, Histogram.BUCKETS)
            .mapToDouble(it -> Histogram.boundMicros(it) / 1e6)
            .toArray();
    HistogramSnapshot.Builder snapshot = HistogramSnapshot.builder().name(name).help(help);
    series.forEach(
        (labels, it) ->
            snapshot.dataPoint(
                HistogramDataPointSnapshot.builder()
                    .labels(labels)
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(boundsS, it.counts()))
                    .sum(it.sumMicros() / 1e6)
                    .build()));
    return snapshot.build();
  }
}
