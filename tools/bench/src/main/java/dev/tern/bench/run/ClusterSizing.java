package dev.tern.bench.run;

import dev.tern.bench.actors.BenchState;
import dev.tern.bench.workload.BadWorkload;
import dev.tern.bench.workload.Fault;
import dev.tern.bench.workload.Kind;
import dev.tern.bench.workload.Op;
import dev.tern.bench.workload.Scale;
import dev.tern.bench.workload.Workload;
import dev.tern.bench.world.WorkloadModel;
import dev.tern.local.ClusterSpec;
import dev.tern.local.RegionSpec;
import dev.tern.server.config.AotCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Sizes a local cluster for a workload, and says whether it will fit. The estimates are rough. */
public final class ClusterSizing {
  /**
   * As in production, the heap is claimed at the start, so that no call waits for a page fault.
   * Without the last flag G1 gives most of it back after its first marking, and claims it again
   * inside pauses.
   */
  public static final List<String> CLAIMED_HEAP =
      List.of("-XX:InitialRAMPercentage=100", "-XX:+AlwaysPreTouch", "-XX:MaxHeapFreeRatio=100");

  private static final double MIB = 1 << 20;
  private static final double GIB = 1 << 30;
  private static final int REPLICAS = 3;

  /**
   * A node this busy keeps its optimizing compiler even on a machine with fewer cores than nodes.
   */
  private static final int WORTH_OPTIMIZING_PER_S = 500;

  /** Half a loop's time is left for bursts, and for the shards of a node that fails. */
  private static final int LOOP_MICROS_A_SECOND = 500_000;

  private static final int MICROS_A_CALL = 4;
  private static final int BYTES_A_MICRO = 120;
  private static final int MOST_LOOPS = 8;
  private static final int ACTOR_OVERHEAD_BYTES = 200;
  private static final int GENERATOR_BYTES_AN_ACTOR = 150;
  private static final int BACKLOG_BYTES_AN_UPDATE = 400;
  private static final double LEAST_SPARE_HEAP_MIB = 384;
  private static final double MOST_SPARE_HEAP_MIB = 1536;
  private static final int GARBAGE_BYTES_A_CALL = 8 << 10;

  /** More room would make collections rarer than is of any use. */
  private static final int GARBAGE_HELD_S = 16;

  private static final double HEAPS_SHARE_OF_MEMORY = 0.45;
  private static final double IDLE_NODE_BYTES = 0.4 * GIB;
  private static final double NODE_LOG_BYTES = 0.3 * GIB;

  /** For what has been superseded and not yet merged away. */
  private static final double DISK_OVER_DATA = 1.4;

  private final Workload workload;
  private final Scale scale;
  private final LocalOptions options;

  ClusterSizing(Workload workload, Scale scale, LocalOptions options) {
    this.workload = workload;
    this.scale = scale;
    this.options = options;
  }

  /**
   * Throws if the run will not fit the machine. It needs no world, which may be what does not fit.
   */
  void requireRoom(Path folder) throws IOException {
    int nodes = allNodes();
    double generator =
        sum(stock -> (double) scale.count(stock.stored()) * GENERATOR_BYTES_AN_ACTOR)
            + backlogBytes(workload, scale);
    double memory =
        IntStream.range(0, workload.regions().size())
                .mapToDouble(it -> nodes(it) * (heapMib(it) * MIB + IDLE_NODE_BYTES))
                .sum()
            + generator;
    double disk =
        REPLICAS * DISK_OVER_DATA * sum(stock -> scale.count(stock.stored()) * actorBytes(stock))
            + nodes * NODE_LOG_BYTES;
    long available = UsageMeter.procBytes(Path.of("/proc/meminfo"), "MemAvailable:");
    require("memory", memory, available == 0 ? Long.MAX_VALUE : available);
    require("disk under " + folder, disk, Files.getFileStore(folder).getUsableSpace());
    require(
        "heap for the generator (TERN_JAVA_OPTS=-Xmx...)",
        generator,
        Runtime.getRuntime().maxMemory());
  }

  ClusterSpec spec(WorkloadModel world) {
    Workload.Topology topology = workload.topology();
    ClusterSpec.Builder spec = ClusterSpec.builder();
    for (int region = 0; region < workload.regions().size(); region++) {
      String name = workload.regions().get(region);
      spec.region(
          new RegionSpec(
              name,
              nodes(region),
              loops(world),
              heapMib(region),
              topology.absentAtStart().contains(name)));
    }
    return spec.rttMs(
            topology.rttMs().stream()
                .map(row -> row.stream().mapToDouble(it -> it).toArray())
                .toArray(double[][]::new))
        .jitterMs(topology.jitterMs())
        .lossPct(topology.lossPct())
        .mbitS(scale.rate(topology.wanMbitS()))
        .zones(topology.zones())
        .basePort(options.basePort() > 0 ? options.basePort() : ClusterSpec.freeBasePort())
        .jvmOptions(jvmOptions(world))
        .apps(List.of(ClusterSpec.appOf(BenchState.class)))
        .settings(
            PlayerSetup.onOneMachine(
                world,
                this::nodes,
                options.defaults()
                    ? Tuning.untuned(options.settings())
                    : Tuning.onOneMachine(workload, options.settings())))
        .secured(options.secured() || workload.sockets() != null)
        .faultShim(true)
        .attached(true)
        .syncDelay(FaultInjector.delay(workload.storage().syncMs()))
        .build();
  }

  private List<String> jvmOptions(WorkloadModel world) {
    var all = new ArrayList<>(CLAIMED_HEAP);
    if (options.defaults() && !options.jvmOptions().isEmpty()) {
      throw new BadWorkload("--defaults runs the recommended JVM; leave out it, or --jvm-option");
    }
    if (options.defaults() || busiestNodePerS(world) >= WORTH_OPTIMIZING_PER_S) {
      all.add("-XX:TieredStopAtLevel=4");
    }
    options.cache().filter(AotCache::exists).map(AotCache::option).ifPresent(all::add);
    all.addAll(options.jvmOptions());
    return all;
  }

  /** Nodes are alike, so a region's share of the cores is its share of the nodes. */
  private int nodes(int region) {
    int average =
        options.nodes() > 0 ? options.nodes() : Math.max(REPLICAS, workload.topology().zones());
    long byShare =
        Math.round(
            workload.topology().serverShare().get(region) * workload.regions().size() * average);
    return (int)
        Math.max(Math.max(workload.topology().zones(), Math.min(average, REPLICAS)), byShare);
  }

  private double busiestNodePerS(WorkloadModel world) {
    return IntStream.range(0, workload.regions().size())
        .mapToDouble(it -> world.peakRate(it) / nodes(it))
        .max()
        .orElse(0);
  }

  private int loops(WorkloadModel world) {
    double busiest =
        IntStream.range(0, workload.regions().size())
            .mapToDouble(it -> world.peakRate(it, this::micros) / nodes(it))
            .max()
            .orElse(0);
    return options.loops() > 0
        ? options.loops()
        : Math.clamp((long) Math.ceil(busiest / LOOP_MICROS_A_SECOND), 1, MOST_LOOPS);
  }

  /** About what a call, and those nested in it, take of the hosts' loops. */
  private double micros(Op op) {
    // A hot actor stays decoded. A multi-instance update runs on its copy and on its sequencer.
    double stateBytes =
        op.target().choice() == Op.Choice.HOT
            ? 0
            : workload.kinds().of(op.kind()).stateBytes().mean();
    int runs = op.kind().multiInstance() && op.action().writes() ? 2 : 1;
    double bytes = runs * stateBytes + op.requestBytes().mean() + op.replyBytes().mean();
    double micros = runs * (MICROS_A_CALL + op.cpuUs()) + bytes / BYTES_A_MICRO;
    for (Op.Then then : op.then()) {
      for (Op callee : workload.ops()) {
        micros += callee.name().equals(then.op()) ? then.count() * micros(callee) : 0;
      }
    }
    return micros;
  }

  /**
   * A host keeps actors in about half its heap, and must have room for those of a node that fails.
   */
  private int heapMib(int region) {
    double fullest =
        sum(stock -> scale.count(stock.live()) * stock.homeShare().get(region) * actorBytes(stock))
            / Math.max(1, nodes(region) - 1);
    double neededMib =
        (2 * fullest + backlogBytes(workload, scale) / workload.regions().size()) / MIB;
    return options.heapMib() > 0 ? options.heapMib() : (int) (neededMib + spareHeapMib(neededMib));
  }

  /** Every heap is claimed at the start, so on a small machine each must do with less room. */
  private double spareHeapMib(double neededMib) {
    long machineBytes = UsageMeter.procBytes(Path.of("/proc/meminfo"), "MemTotal:");
    double nodePerS =
        scale.rate(workload.ops().stream().mapToDouble(Op::ratePerS).sum()) / allNodes();
    return Math.clamp(
        Math.min(
            HEAPS_SHARE_OF_MEMORY * machineBytes / MIB / allNodes() - neededMib,
            nodePerS * GARBAGE_BYTES_A_CALL * GARBAGE_HELD_S / MIB),
        LEAST_SPARE_HEAP_MIB,
        MOST_SPARE_HEAP_MIB);
  }

  private int allNodes() {
    return IntStream.range(0, workload.regions().size()).map(this::nodes).sum();
  }

  /** Tentative updates pile up for as long as the longest fault that can hold them back. */
  static double backlogBytes(Workload workload, Scale scale) {
    double longestS =
        workload.faults().stream()
            .filter(it -> it instanceof Fault.Partition || it instanceof Fault.OnNodes)
            .mapToDouble(Fault::forS)
            .max()
            .orElse(0);
    double perS =
        workload.ops().stream()
            .filter(op -> op.kind().multiInstance() && op.action().writes())
            .mapToDouble(Op::ratePerS)
            .sum();
    return scale.rate(perS) * longestS * BACKLOG_BYTES_AN_UPDATE;
  }

  private double sum(ToDoubleFunction<Workload.Stock> each) {
    return Arrays.stream(Kind.values()).map(workload.kinds()::of).mapToDouble(each).sum();
  }

  private static double actorBytes(Workload.Stock stock) {
    return stock.stateBytes().mean() + ACTOR_OVERHEAD_BYTES;
  }

  private void require(String what, double neededBytes, long freeBytes) {
    if (neededBytes > (double) freeBytes) {
      throw new BadWorkload(
          String.format(
              Locale.ROOT,
              "%s at scale %s needs about %.1f GiB of %s, and %.1f GiB are free. Lower --scale, or try anyway with --force.",
              workload.name(),
              scale.factor(),
              neededBytes / GIB,
              what,
              freeBytes / GIB));
    }
  }

  public static String describe(List<RegionSpec> regions) {
    RegionSpec first = regions.getFirst();
    return "nodes by region "
        + regions.stream().map(RegionSpec::nodes).toList()
        + ", each with "
        + first.loops()
        + " loops and "
        + regions.stream().map(RegionSpec::heapMib).toList()
        + " MiB of heap";
  }
}
