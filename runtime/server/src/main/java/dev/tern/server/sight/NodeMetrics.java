package dev.tern.server.sight;

import dev.tern.api.spi.Answer;
import dev.tern.core.cluster.MembershipStatus;
import dev.tern.core.directory.Topology;
import dev.tern.core.host.Host;
import dev.tern.core.shard.HostStats;
import dev.tern.core.state.ActorFailures;
import dev.tern.core.store.ShippingProgress;
import dev.tern.store.raft.group.DiskHealth;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.node.DiskStatus;
import dev.tern.transport.RateLimiter;
import dev.tern.transport.TrafficCounters;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.lang.management.ManagementFactory;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/**
 * The meters of {@code /metrics}. They read counts that the node keeps anyway, and only when
 * scraped. No label comes from a caller: each is a type, a method, a loop, a group, a region or a
 * code of ours. One thread at a time may use it.
 */
public final class NodeMetrics implements AutoCloseable {
  private static final long LOOP_PATIENCE_MS = 1000;
  private static final Map<String, ToLongFunction<DiskHealth>> DISK_COUNTS =
      Map.of(
          "failures", DiskHealth::failures,
          "failed_checks", DiskHealth::failedChecks,
          "scrubbed_bytes", DiskHealth::scrubbedBytes,
          "scrub_passes", DiskHealth::scrubPasses,
          "repairs", DiskHealth::repairs,
          "rebuilds", DiskHealth::rebuilds);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final JvmGcMetrics collections = new JvmGcMetrics();
  private final Set<String> knownRegions = new HashSet<>();
  private final Set<Integer> knownCodes = new HashSet<>();
  private final Set<Tags> knownFailures = new HashSet<>();
  private final Set<String> countedGroups = new HashSet<>();
  private final Map<String, MultiGauge> gauges = new HashMap<>();
  private final DurationMetrics durations;
  private final ObservedNode subject;
  private final TrafficCounters traffic;
  private final Tags region;

  /** What can be read of a loop only on it. */
  private record Glance(
      int loop,
      MembershipStatus view,
      long openCalls,
      long actors,
      long restingBytes,
      long queuedBytes,
      long backlog,
      long deadLetters,
      long stuckTasks,
      double remindersOverdueS,
      long backedUpWallMs,
      DurationMetrics.Sample durations) {
    static Glance of(MetricsHistory recorder) {
      Host host = recorder.host();
      MembershipStatus view = recorder.view();
      return new Glance(
          recorder.loop().id(),
          view,
          host.caller().outstanding(),
          host.actorsInMemory(),
          host.restingBytes(),
          host.queuedBytes(),
          host.stats().backlog(),
          host.deadLetters(),
          host.stuckTaskCount(),
          host.remindersOverdueMs() / 1e3,
          host.stats().backedUpWallMs(),
          DurationMetrics.Sample.of(host, view.topology()));
    }
  }

  public NodeMetrics(
      ObservedNode subject,
      TrafficCounters traffic,
      StallMonitor stalls,
      DoubleSupplier certificatesLastS) {
    this.subject = subject;
    this.traffic = traffic;
    this.region = Tags.of("region", subject.config().region());
    this.durations = new DurationMetrics(subject.config().region());
    registry.config().meterFilter(new MetricHelp());
    registry.getPrometheusRegistry().register(durations);
    List.<MeterBinder>of(
            collections,
            new JvmMemoryMetrics(),
            new JvmThreadMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics(),
            new DiskSpaceMetrics(subject.config().dataDir().toFile()))
        .forEach(it -> it.bindTo(registry));
    subject.recorders().forEach(this::addHost);
    registry.gauge("tern.machine.lag_seconds", region, stalls, it -> it.lagMicros() / 1e6);
    Gauge.builder("tern.certificates.expire_in_seconds", certificatesLastS::getAsDouble)
        .tags(region)
        .register(registry);
    registry
        .more()
        .counter("tern.gateway.failed_calls", region, traffic.failedCalls(), LongAdder::sum);
    for (Stall.Cause cause : Stall.Cause.values()) {
      registry
          .more()
          .counter(
              "tern.stalled_seconds",
              Tags.of("cause", label(cause)),
              stalls,
              it -> it.stalledSeconds(cause));
    }
    for (RateLimiter.Limit limit : RateLimiter.Limit.values()) {
      registry
          .more()
          .counter(
              "tern.throttled",
              Tags.of("limit", label(limit)),
              traffic.throttled(limit),
              LongAdder::sum);
    }
  }

  public String scrape() {
    traffic.byRegion().forEach(this::addRegion);
    subject.responses().forEach(this::addCode);
    showLoops(await(subject.ask(Glance::of)));
    showReplicas();
    subject.recorders().forEach(this::addFailures);
    show(
        "quarantine.bans",
        List.of(subject),
        _ -> region,
        it ->
            it.recorders().stream()
                .flatMap(MetricsHistory::bans)
                .map(ClusterOverview.Quarantined::id)
                .distinct()
                .count());
    Topology topology = await(subject.topology());
    showStandbys(topology);
    show(
        "region.standing",
        topology.regions(),
        it ->
            Tags.of(
                "name",
                it.name(),
                "id",
                Integer.toString(it.id()),
                "standing",
                label(it.standing())),
        _ -> 1);
    show(
        "ready",
        List.of(await(subject.waitingFor().get())),
        _ -> region.and("node", subject.config().name()),
        waits -> waits.isEmpty() ? 1 : 0);
    return registry.scrape() + GameMetrics.scrape();
  }

  private void addHost(MetricsHistory recorder) {
    Tags tags = Tags.of("loop", Integer.toString(recorder.loop().id()));
    HostStats stats = recorder.host().stats();
    // There from the start, so that an alert sees the first failure as an increase.
    registry
        .more()
        .counter("tern.host.actor_failures", tags, recorder, it -> failures(it, _ -> true));
    registry.gauge(
        "tern.standby.held_bytes",
        tags,
        recorder,
        it -> (double) it.host().standbyGate().heldBytes());
    registry
        .more()
        .counter(
            "tern.standby.dropped",
            tags,
            recorder,
            it -> (double) it.host().standbyGate().dropped());
    for (HostStats.Event event : HostStats.Event.values()) {
      Tags labels = event == HostStats.Event.CALL ? tags.and(region) : tags;
      registry.more().counter("tern.host." + label(event), labels, stats, it -> it.count(event));
    }
    for (Answer.Cause cause : Answer.Cause.values()) {
      registry
          .more()
          .counter(
              "tern.refusals", tags.and("reason", label(cause)), stats, it -> it.refusals(cause));
    }
    registry
        .more()
        .counter(
            "tern.host.busy_seconds",
            tags,
            recorder,
            it -> ManagementFactory.getThreadMXBean().getThreadCpuTime(it.threadId()) / 1e9);
  }

  private void addFailures(MetricsHistory recorder) {
    for (ActorFailures.Count count : recorder.host().failures().counts()) {
      Tags method = tagsOf(count);
      Tags tags = method.and("loop", Integer.toString(recorder.loop().id()));
      if (knownFailures.add(tags)) {
        registry
            .more()
            .counter(
                "tern.actor_failures",
                tags,
                recorder,
                it -> failures(it, each -> tagsOf(each).equals(method)));
      }
    }
  }

  private static Tags tagsOf(ActorFailures.Count count) {
    return Tags.of(
        "type",
        count.type(),
        "method",
        count.method(),
        "kind",
        count.stopped() ? "stopped" : "threw");
  }

  private static double failures(MetricsHistory recorder, Predicate<ActorFailures.Count> wanted) {
    return recorder.host().failures().counts().stream()
        .filter(wanted)
        .mapToDouble(ActorFailures.Count::runs)
        .sum();
  }

  private void addRegion(String name, TrafficCounters.Totals totals) {
    if (knownRegions.add(name)) {
      Tags tags = Tags.of("peer_region", name);
      registry.more().counter("tern.sent_bytes", tags, totals.sentBytes(), LongAdder::sum);
      registry.more().counter("tern.received_bytes", tags, totals.receivedBytes(), LongAdder::sum);
      registry.more().counter("tern.socket_writes", tags, totals.writes(), LongAdder::sum);
    }
  }

  private void addCode(int code, LongAdder count) {
    if (knownCodes.add(code)) {
      registry
          .more()
          .counter(
              "tern.http_responses",
              Tags.of("code", Integer.toString(code)),
              count,
              LongAdder::sum);
    }
  }

  private void showLoops(List<Glance> loops) {
    Function<Glance, Tags> loop = it -> Tags.of("loop", Integer.toString(it.loop));
    show("host.open_calls", loops, loop, Glance::openCalls);
    show("host.actors", loops, loop, Glance::actors);
    show("host.resting_bytes", loops, loop, Glance::restingBytes);
    show("host.queued_bytes", loops, loop, Glance::queuedBytes);
    show("dead_letters", loops, loop.andThen(region::and), Glance::deadLetters);
    show("stuck_tasks", loops, loop.andThen(region::and), Glance::stuckTasks);
    show("reminders.overdue_seconds", loops, loop.andThen(region::and), Glance::remindersOverdueS);
    show(
        "backup.timestamp_seconds",
        loops,
        loop.andThen(region::and),
        it -> it.backedUpWallMs() / 1000.0);
    show("tentative_backlog", loops, loop.andThen(region::and), Glance::backlog);
    List<ClusterOverview.Link> links =
        NodeReport.linksOf(loops.stream().map(Glance::view).toList());
    Function<ClusterOverview.Link, Tags> peer = it -> region.and("peer_region", it.to());
    show("link.silence_seconds", links, peer, it -> it.silenceMs() / 1000.0);
    show(
        "link.round_trip_seconds",
        links,
        peer,
        it -> it.roundTripMs() < 0 ? Double.NaN : it.roundTripMs() / 1000.0);
    durations.show(loops.stream().map(Glance::durations).toList());
  }

  private void showStandbys(Topology topology) {
    show(
        "standby.phase",
        topology.regions().stream().filter(it -> !it.standing().gone()).toList(),
        it -> Tags.of("name", it.name(), "phase", label(it.standby().phase())),
        _ -> 1);
    ShippingLag worst =
        ShippingLag.worst(subject.shipping().get().values().stream().map(ShippingLag::of));
    List<ShippingLag> led =
        List.of(worst != null ? worst : new ShippingLag(ShippingProgress.State.OFF, 0, 0));
    show("standby.unshipped_seconds", led, _ -> region, it -> it.unshippedMs() / 1000.0);
    show("standby.lag_seconds", led, _ -> region, it -> it.standbyLagMs() / 1000.0);
  }

  private void showReplicas() {
    Set<Map.Entry<String, ReplicaHealth>> replicas = subject.replicas().get().entrySet();
    Map<String, ToLongFunction<ReplicaHealth>> values =
        Map.of(
            "term", ReplicaHealth::term,
            "last_log_index", ReplicaHealth::lastLogIndex,
            "applied_index", ReplicaHealth::appliedIndex,
            "log_bytes", ReplicaHealth::logBytes,
            "members", it -> it.members().size(),
            "leading", it -> it.phase() == ReplicaHealth.Phase.LEADING ? 1 : 0,
            "caught_up",
                it ->
                    it.phase() == ReplicaHealth.Phase.LEADING
                            || it.phase() == ReplicaHealth.Phase.FOLLOWING
                        ? 1
                        : 0);
    values.forEach(
        (name, value) ->
            show(
                "replica." + name,
                replicas,
                it -> region.and("group", it.getKey()),
                it -> (double) value.applyAsLong(it.getValue())));
    replicas.stream().map(Map.Entry::getKey).filter(countedGroups::add).forEach(this::countDisk);
    List<DiskStatus> disk = List.of(subject.disk().get());
    show("store.disk_failing", disk, _ -> region, it -> it.failing() ? 1 : 0);
    show("store.disk_problems", disk, _ -> region, it -> it.problems().size());
    show("store.kept_folders", disk, _ -> region, it -> it.kept().size());
  }

  /** A replica that has gone counts as zero. */
  private void countDisk(String group) {
    DISK_COUNTS.forEach(
        (name, count) ->
            registry
                .more()
                .counter(
                    "tern.replica." + name,
                    region.and("group", group),
                    subject,
                    it ->
                        it.replicas().get().get(group) instanceof ReplicaHealth health
                            ? (double) count.applyAsLong(health.disk())
                            : 0));
  }

  /** Replaces all of a gauge's series, so that one whose subject has gone goes too. */
  private <T> void show(
      String name, Collection<T> items, Function<T, Tags> tags, ToDoubleFunction<T> value) {
    gauges
        .computeIfAbsent(name, _ -> MultiGauge.builder("tern." + name).register(registry))
        .register(
            items.stream()
                .map(it -> MultiGauge.Row.of(tags.apply(it), value.applyAsDouble(it)))
                .toList(),
            true);
  }

  private static <T> T await(CompletableFuture<T> answer) {
    return answer.orTimeout(LOOP_PATIENCE_MS, TimeUnit.MILLISECONDS).join();
  }

  private static String label(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  @Override
  public void close() {
    collections.close();
    registry.close();
  }
}
