package dev.tern.bench.run;

import dev.tern.bench.load.RunClock;
import dev.tern.bench.score.Downtime;
import dev.tern.bench.score.Incidents;
import dev.tern.bench.workload.Fault;
import dev.tern.bench.workload.LogNormal;
import dev.tern.bench.world.WorkloadModel;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalClusterException;
import dev.tern.local.LocalNode;
import dev.tern.local.NodeState;
import dev.tern.local.SyncDelay;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Applies a workload's faults to a local cluster, each on a thread of its own. */
final class FaultInjector {
  private static final int TOLERATED_DELAY_MS = 2000;

  private final WorkloadModel world;
  private final LocalCluster cluster;
  private final RunClock clock;
  private final UsageMeter meter;
  private final Incidents incidents;
  private final Consumer<String> say;
  private final Map<String, LocalNode> lastPicked = new ConcurrentHashMap<>();
  private final LinkFaults linkFaults;
  private final List<Thread> threads = new CopyOnWriteArrayList<>();

  private interface Job {
    void run() throws InterruptedException;
  }

  FaultInjector(
      WorkloadModel world,
      LocalCluster cluster,
      RunClock clock,
      UsageMeter meter,
      Incidents incidents,
      Consumer<String> say) {
    this.world = world;
    this.cluster = cluster;
    this.clock = clock;
    this.meter = meter;
    this.linkFaults = new LinkFaults(cluster.links(), world.scale());
    this.incidents = incidents;
    this.say =
        message ->
            say.accept(String.format(Locale.ROOT, "%4.0f s  * %s", clock.nowMs() / 1000, message));
  }

  void start() {
    for (Fault fault : world.workload().faults()) {
      threads.add(
          fork(
              fault,
              () -> {
                clock.sleepUntil(fault.startMs());
                inflict(fault);
              }));
    }
  }

  /** Waits until every fault has been undone. */
  void await() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }

  void abandon() {
    threads.forEach(Thread::interrupt);
  }

  private void inflict(Fault fault) throws InterruptedException {
    switch (fault) {
      case Fault.Outage it -> outage(it, pick(it));
      case Fault.ClockSkew it ->
          hold(
              it,
              pick(it),
              node -> cluster.faults().stepClock(node, it.offsetMs()),
              node -> cluster.faults().stepClock(node, 0));
      case Fault.SlowStorage it ->
          hold(
              it,
              pick(it),
              node -> cluster.faults().slowSync(node, delay(it.syncMs())),
              cluster.faults()::restoreSync);
      case Fault.Partition _, Fault.DegradeLink _ -> {
        linkFaults.begin(fault);
        begun(fault, List.of());
        clock.sleepUntil(fault.endMs());
        linkFaults.end(fault);
      }
      case Fault.RegionChange it ->
          forEach(
              it,
              it.regions(),
              region ->
                  () -> {
                    if (it.type() == Fault.Type.REGION_JOIN) {
                      join(it, region);
                    } else {
                      leave(it, region);
                    }
                  });
      case Fault.Reconnect _ -> begun(fault, List.of()); // The generator makes these logins.
    }
    clock.sleepUntil(fault.endMs());
    say.accept("ended " + fault.label());
  }

  private void outage(Fault.Outage fault, List<LocalNode> nodes) throws InterruptedException {
    List<String> names = nodes.stream().map(LocalNode::name).toList();
    long fromMs = (long) clock.nowMs();
    meter.refresh();
    switch (fault.type()) {
      case ISOLATE -> {
        hold(
            fault,
            nodes,
            node -> cluster.faults().isolate(node, true),
            node -> cluster.faults().isolate(node, false));
        return;
      }
      case ROLLING_RESTART -> {
        roll(fault, nodes);
        return;
      }
      case PAUSE -> names.forEach(cluster.faults()::pause);
      case POWER_LOSS -> cluster.faults().powerLoss(names);
      case WIPE_DISK -> {
        cluster.faults().kill(names);
        names.forEach(cluster.faults()::wipe);
      }
      default -> cluster.faults().kill(names);
    }
    begun(fault, nodes);
    clock.sleepUntil(fault.endMs());
    forEach(fault, nodes, node -> () -> revive(node, fromMs));
  }

  private void roll(Fault fault, List<LocalNode> nodes) throws InterruptedException {
    begun(fault, nodes);
    List<List<LocalNode>> zones =
        List.copyOf(
            nodes.stream()
                .collect(Collectors.groupingBy(LocalNode::zone, TreeMap::new, Collectors.toList()))
                .values());
    for (int turn = 0; turn < zones.size(); turn++) {
      clock.sleepUntil(fault.startMs() + fault.forS() * 1000 * turn / zones.size());
      meter.refresh();
      forEach(
          fault,
          zones.get(turn),
          node ->
              () -> {
                cluster.stop(node.name());
                revive(node, (long) clock.nowMs());
              });
    }
  }

  private void revive(LocalNode node, long downSinceMs) {
    try {
      NodeState state =
          cluster.nodes().stream()
              .filter(it -> it.name().equals(node.name()))
              .map(LocalNode::state)
              .findFirst()
              .orElse(NodeState.RUNNING);
      // It may be running, or gone with its region, by another fault's doing.
      if (state == NodeState.PAUSED) {
        cluster.faults().resume(node.name());
      } else if (state != NodeState.RUNNING) {
        cluster.start(node.name());
        cluster.awaitListening(node.name());
      }
    } catch (LocalClusterException e) {
      incidents.mishaps().add(node.name() + " did not come back: " + e.getMessage());
    }
    String address = node.address().host() + ":" + node.port();
    incidents
        .downtimes()
        .add(
            new Downtime(
                world.workload().region(node.region()),
                address,
                downSinceMs,
                (long) clock.nowMs()));
  }

  private void hold(
      Fault fault, List<LocalNode> nodes, Consumer<String> apply, Consumer<String> undo)
      throws InterruptedException {
    nodes.forEach(it -> apply.accept(it.name()));
    begun(fault, nodes);
    clock.sleepUntil(fault.endMs());
    List<String> present = cluster.nodes().stream().map(LocalNode::name).toList();
    nodes.stream().map(LocalNode::name).filter(present::contains).forEach(undo);
  }

  private void join(Fault fault, String region) throws InterruptedException {
    begun(fault, List.of());
    if (!finishesInTime(fault, () -> cluster.growth().join(region, say))) {
      incidents.lateJoins().add(fault.label());
    }
  }

  private void leave(Fault fault, String region) throws InterruptedException {
    begun(fault, List.of());
    boolean left = finishesInTime(fault, () -> cluster.growth().leave(region, new Throttle()));
    say.accept(
        region + (left ? " has left" : " has not finished leaving, and is destroyed all the same"));
    incidents
        .downtimes()
        .add(
            new Downtime(
                world.workload().region(region),
                "",
                (long) clock.nowMs() - TOLERATED_DELAY_MS,
                fault.endMs()));
    cluster.growth().destroyRegion(region);
  }

  private boolean finishesInTime(Fault fault, Runnable change) throws InterruptedException {
    var outcome = new CompletableFuture<Boolean>();
    Thread worker =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    change.run();
                    outcome.complete(true);
                  } catch (LocalClusterException e) {
                    if (outcome.complete(false)) {
                      say.accept(fault.label() + " failed: " + e.getMessage());
                    }
                  }
                });
    worker.join(Math.max(1, (long) (fault.endMs() - clock.nowMs())));
    outcome.complete(false);
    return outcome.join();
  }

  private List<LocalNode> pick(Fault.OnNodes fault) {
    List<LocalNode> picked = new ArrayList<>();
    for (String region : fault.regions()) {
      List<LocalNode> all = cluster.nodes(region);
      // Another fault may have some nodes down, and hitting those would be no fault at all.
      List<LocalNode> running = all.stream().filter(it -> it.state() == NodeState.RUNNING).toList();
      List<LocalNode> candidates = running.isEmpty() ? all : running;
      LocalNode one =
          switch (fault.pick()) {
            case RANDOM ->
                candidates.get(
                    world
                        .streams()
                        .of("pick", fault.startMs(), world.workload().region(region))
                        .nextInt(candidates.size()));
            case BUSIEST ->
                candidates.stream()
                    .max(Comparator.comparingDouble(it -> meter.recentCpuSeconds(it.name())))
                    .orElseThrow();
            case SAME -> lastPicked.getOrDefault(region, candidates.getFirst());
          };
      lastPicked.put(region, one);
      picked.addAll(
          switch (fault.nodes()) {
            case ONE -> List.of(one);
            case ZONE -> all.stream().filter(it -> it.zone() == one.zone()).toList();
            case ALL -> all;
          });
    }
    return picked;
  }

  private void begun(Fault fault, List<LocalNode> nodes) {
    say.accept(
        fault.label()
            + (nodes.isEmpty()
                ? ""
                : ": " + nodes.stream().map(LocalNode::name).collect(Collectors.joining(", "))));
    if (fault.type() != Fault.Type.WIPE_DISK
        && clock.nowMs() > fault.startMs() + TOLERATED_DELAY_MS) {
      incidents
          .botched()
          .add(fault.label() + " was in force only from " + (long) clock.nowMs() + " ms");
    }
  }

  private <T> void forEach(Fault fault, List<T> items, Function<T, Job> job)
      throws InterruptedException {
    for (Thread thread : items.stream().map(it -> fork(fault, job.apply(it))).toList()) {
      thread.join();
    }
  }

  private Thread fork(Fault fault, Job job) {
    return Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                job.run();
              } catch (InterruptedException _) {
                // The run was abandoned.
              } catch (RuntimeException e) {
                incidents.botched().add(fault.label() + " could not be applied: " + e.getMessage());
              }
            });
  }

  static SyncDelay delay(LogNormal syncMs) {
    return new SyncDelay(syncMs.p50(), syncMs.p99(), syncMs.max());
  }

  /** Passes on a leave's progress now and then. */
  private final class Throttle implements Consumer<String> {
    private static final int EVERY_MS = 5000;
    private double nextMs;

    @Override
    public void accept(String progress) {
      if (clock.nowMs() >= nextMs) {
        nextMs = clock.nowMs() + EVERY_MS;
        say.accept(progress);
      }
    }
  }
}
