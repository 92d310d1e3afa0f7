package dev.tern.server;

import dev.tern.core.host.Host;
import dev.tern.core.shard.Stats;
import dev.tern.store.raft.group.Health;
import dev.tern.transport.Traffic;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * The meters of {@code /metrics}. They read counts that the node keeps anyway, and only when
 * scraped, so a call pays nothing for them. One thread at a time may use it.
 */
final class NodeMetrics implements AutoCloseable {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final JvmGcMetrics collections = new JvmGcMetrics();
  private final Set<String> knownRegions = new HashSet<>();
  private final Map<String, MultiGauge> replicaGauges = new HashMap<>();
  private final Parts parts;
  private final Traffic traffic;

  NodeMetrics(Parts parts, Traffic traffic) {
    this.parts = parts;
    this.traffic = traffic;
    collections.bindTo(registry);
    new JvmMemoryMetrics().bindTo(registry);
    new JvmThreadMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    parts.hosts().forEach(this::addHost);
  }

  private void addHost(HostLoop loop) {
    Tags tags = Tags.of("loop", Integer.toString(loop.endpoint().id()));
    for (Stats.Event event : Stats.Event.values()) {
      String name = "tern.host." + event.name().toLowerCase(Locale.ROOT);
      FunctionCounter.builder(name, loop.host().stats(), stats -> stats.count(event))
          .tags(tags)
          .register(registry);
    }
    addGauge(loop, tags, "open_calls", host -> host.caller().outstanding());
    addGauge(loop, tags, "actors", Host::actorsInMemory);
    addGauge(loop, tags, "resting_bytes", Host::restingBytes);
    addGauge(loop, tags, "queued_bytes", Host::queuedBytes);
  }

  private void addGauge(HostLoop loop, Tags tags, String name, ToLongFunction<Host> value) {
    Supplier<Number> onItsLoop =
        () -> loop.endpoint().submit(() -> value.applyAsLong(loop.host())).join();
    Gauge.builder("tern.host." + name, onItsLoop).tags(tags).register(registry);
  }

  String scrape() {
    traffic.byRegion().forEach(this::addRegion);
    Map<String, Health> replicas = parts.replicas();
    show("term", replicas, Health::term);
    show("last_log_index", replicas, Health::lastLogIndex);
    show("applied_index", replicas, Health::appliedIndex);
    show("log_bytes", replicas, Health::logBytes);
    show("leading", replicas, it -> it.phase() == Health.Phase.LEADING ? 1 : 0);
    show("caught_up", replicas, it -> isCaughtUp(it.phase()) ? 1 : 0);
    return registry.scrape();
  }

  private static boolean isCaughtUp(Health.Phase phase) {
    return phase == Health.Phase.LEADING || phase == Health.Phase.FOLLOWING;
  }

  private void addRegion(String region, Traffic.Totals totals) {
    if (knownRegions.add(region)) {
      Tags tags = Tags.of("peer_region", region);
      registry.more().counter("tern.sent_bytes", tags, totals.sentBytes(), LongAdder::sum);
      registry.more().counter("tern.received_bytes", tags, totals.receivedBytes(), LongAdder::sum);
      registry.more().counter("tern.socket_writes", tags, totals.writes(), LongAdder::sum);
    }
  }

  private void show(String name, Map<String, Health> replicas, ToLongFunction<Health> value) {
    replicaGauges
        .computeIfAbsent(name, _ -> MultiGauge.builder("tern.replica." + name).register(registry))
        .register(
            replicas.entrySet().stream()
                .map(
                    it ->
                        MultiGauge.Row.of(
                            Tags.of("group", it.getKey()), value.applyAsLong(it.getValue())))
                .toList(),
            true);
  }

  @Override
  public void close() {
    collections.close();
    registry.close();
  }
}
