package dev.tern.bench.run;

import dev.tern.bench.check.Checker;
import dev.tern.bench.explain.LatencyCause;
import dev.tern.bench.explain.StallEvidence;
import dev.tern.bench.load.ActorKeys;
import dev.tern.bench.load.ActorPreloader;
import dev.tern.bench.load.ClusterEntry;
import dev.tern.bench.load.Generator;
import dev.tern.bench.load.GeneratorShare;
import dev.tern.bench.load.RunClock;
import dev.tern.bench.report.BenchReport;
import dev.tern.bench.report.ReportBuilder;
import dev.tern.bench.report.RunData;
import dev.tern.bench.score.Incidents;
import dev.tern.bench.score.RuleSchedule;
import dev.tern.bench.score.Tally;
import dev.tern.bench.score.Totals;
import dev.tern.bench.workload.Scale;
import dev.tern.bench.workload.Workload;
import dev.tern.bench.world.WorkloadModel;
import dev.tern.client.TernClient;
import dev.tern.local.ClusterSpec;
import dev.tern.local.Credentials;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalClusterException;
import dev.tern.local.LocalNode;
import dev.tern.local.NodeState;
import dev.tern.server.config.AotCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs a workload on a fresh cluster on this machine, and leaves nothing behind. */
public final class LocalRun {
  private static final Duration TIME_TO_CONNECT = Duration.ofSeconds(3);
  private static final List<String> EXHAUSTION =
      List.of("OutOfMemoryError", "No space left on device");
  private static final Pattern PORT_TAKEN =
      Pattern.compile("cannot listen on |Port \\d+, .* is in use");

  private final WorkloadModel world;
  private final LocalOptions options;
  private final LocalCluster cluster;
  private final Consumer<String> say;
  private final Incidents incidents = Incidents.none();
  private final List<String> notes = new ArrayList<>();
  private final StallEvidence clues = StallEvidence.none();

  /** Every node that there has been, since one that left with its region still has a log. */
  private final Map<String, LocalNode> everyNode = new ConcurrentHashMap<>();

  private LocalRun(
      WorkloadModel world, LocalOptions options, LocalCluster cluster, Consumer<String> say) {
    this.world = world;
    this.options = options;
    this.cluster = cluster;
    this.say = say;
  }

  public static BenchReport run(
      Workload workload, Scale scale, LocalOptions options, Consumer<String> say)
      throws IOException, InterruptedException {
    ClusterSizing layout = new ClusterSizing(workload, scale, options);
    Files.createDirectories(options.parent());
    if (!options.force()) {
      layout.requireRoom(options.parent());
    }
    trainIfNeeded(options, say);
    WorkloadModel world = new WorkloadModel(workload, scale);
    ClusterSpec spec = layout.spec(world);
    LocalCluster cluster =
        LocalCluster.create(
            options.parent().resolve("tern-bench-" + ProcessHandle.current().pid()), spec);
    LocalRun run = new LocalRun(world, options, cluster, say);
    Thread onInterrupt = new Thread(run::cleanUp);
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    try {
      say.accept("starting in " + cluster.dir() + ": " + ClusterSizing.describe(spec.regions()));
      run.describe(spec);
      cluster.up();
      return run.run();
    } finally {
      run.cleanUp();
      try {
        Runtime.getRuntime().removeShutdownHook(onInterrupt);
      } catch (IllegalStateException _) {
        // Ctrl-C came first, and the hook has run.
      }
    }
  }

  private static void trainIfNeeded(LocalOptions options, Consumer<String> say)
      throws InterruptedException {
    if (options.cache().orElse(null) instanceof AotCache cache && !cache.exists()) {
      say.accept("running 'tern train', which takes a minute once for each build");
      try {
        Training.run(cache, List.of(), options.parent(), options.basePort());
      } catch (IOException | LocalClusterException e) {
        say.accept("the nodes will be untrained: " + e.getMessage());
      }
    }
  }

  private BenchReport run() throws IOException, InterruptedException {
    ActorKeys roll = new ActorKeys(world);
    GeneratorShare part = GeneratorShare.whole(world.workload().regions().size());
    ClusterEntry site =
        new ClusterEntry(
            region -> nodesOf(region, LocalNode::address),
            region -> nodesOf(region, LocalNode::name).forEach(cluster::evictIdle),
            options.linger(),
            this::authorize,
            PlayerSetup.entry(
                world.workload(),
                cluster.credentials(),
                region -> PlayerSetup.portsOf(region, cluster)));
    UsageMeter meter = new UsageMeter(this::watchNodes);
    try (Checker checker = TimedRun.checker(world.workload(), roll, true);
        TimedRun drive = new TimedRun(world, roll, part, site, checker, say)) {
      ActorPreloader census = new ActorPreloader(world, roll, part, site, checker, say);
      load(census);
      Map<String, Long> wanBefore = wanBytes();
      RunClock clock =
          RunClock.startingAt(
              Instant.now().plus(TIME_TO_CONNECT).plus(Generator.timeForPlayers(world, part)));
      List<Tally> tallies = underFaults(drive, meter, clock);
      Map<String, Long> wan = wanBytes();
      wan.replaceAll((link, bytes) -> bytes - wanBefore.getOrDefault(link, 0L));
      FinalFaults finalFaults =
          new FinalFaults(cluster, world.workload().regions(), site, notes, say);
      Optional<String> notReadBack = cutPowerAndReadBack(finalFaults, census);
      watchNodes();
      searchLogs(clock);
      Checker.Conclusion conclusion = checker.conclude();
      if (notReadBack.isEmpty() && conclusion.findings().violations() == 0) {
        conclusion.findings().add(conclusion.digest().judge().findings());
      }
      conclusion.findings().add(finalFaults.findings());
      if (notReadBack.isPresent() && lostAPort(notReadBack.get())) {
        // That says nothing of what the cluster had saved.
        incidents.botched().add("a port was taken by another process, so " + notReadBack.get());
        notReadBack = Optional.empty();
      }
      Totals totals = new Totals(new RuleSchedule(world.workload()), tallies);
      return ReportBuilder.report(
          new RunData(
              world.scale(),
              totals,
              conclusion.findings(),
              notReadBack,
              incidents,
              meter.usages(),
              wan,
              notes,
              clues));
    }
  }

  private TernClient.Builder authorize(TernClient.Builder client) {
    return cluster.credentials() instanceof Credentials it ? it.authorize("bench", client) : client;
  }

  private void load(ActorPreloader census) throws IOException, InterruptedException {
    long emptyBytes = options.measureHeap() ? LiveHeap.bytes(cluster.nodes()) : 0;
    census.load();
    if (options.measureHeap()) {
      long growth = LiveHeap.bytes(cluster.nodes()) - emptyBytes;
      IntSummaryStatistics live =
          IntStream.range(0, world.storedActors())
              .filter(world::isLive)
              .map(world::bodyBytes)
              .summaryStatistics();
      notes.add(
          String.format(
              Locale.ROOT,
              "loading grew the nodes' live heaps by %,d bytes a live actor, whose body has %,.0f on average",
              growth / Math.max(1, live.getCount()),
              live.getAverage()));
      say.accept(notes.getLast());
    }
  }

  private List<Tally> underFaults(TimedRun drive, UsageMeter meter, RunClock clock)
      throws IOException, InterruptedException {
    FaultInjector saboteur = new FaultInjector(world, cluster, clock, meter, incidents, say);
    Thread metering =
        Thread.ofPlatform()
            .daemon()
            .name("meter")
            .start(
                () -> {
                  try {
                    meter.run(clock, world.timeline().seconds());
                  } catch (InterruptedException _) {
                    // The run was abandoned.
                  } catch (RuntimeException e) {
                    incidents.botched().add("the servers' CPU could not be measured: " + e);
                  }
                });
    try (LocalControl control =
        new LocalControl(world.workload(), clock, world.timeline().seconds(), cluster.dir())) {
      saboteur.start();
      List<Tally> tallies = drive.run(clock, options.lanes(), clues);
      notes.addAll(drive.playerCounts().notes(world.workload()));
      metering.join();
      saboteur.await();
      try {
        clues.controls().addAll(control.await());
      } catch (IOException e) {
        notes.add("the control did not finish: " + e.getMessage());
      }
      return tallies;
    } finally {
      metering.interrupt();
      saboteur.abandon();
    }
  }

  /** Returns why it could not be done. */
  private Optional<String> cutPowerAndReadBack(FinalFaults finalFaults, ActorPreloader census)
      throws InterruptedException {
    try {
      finalFaults.deposeHosts();
    } catch (LocalClusterException | UncheckedIOException e) {
      incidents.mishaps().add("the cluster did not get over a deposed host: " + e.getMessage());
    }
    List<String> names = List.copyOf(watchNodes().keySet());
    try {
      finalFaults.cutPower(names);
      names.forEach(cluster::start);
      cluster.awaitServing();
      census.readBackWritten();
      finalFaults.readBack();
      return Optional.empty();
    } catch (LocalClusterException | UncheckedIOException e) {
      return Optional.of("the cluster did not come back after the power cut: " + e.getMessage());
    }
  }

  /**
   * Whether a failure to start, or the log of a node that has exited, says that it could not
   * listen.
   */
  private boolean lostAPort(String failure) {
    return PORT_TAKEN.matcher(failure).find()
        || cluster.crashed().stream()
            .anyMatch(node -> findInLog(node, PORT_TAKEN.asPredicate()).isPresent());
  }

  private <T> List<T> nodesOf(int region, Function<LocalNode, T> what) {
    String name = world.workload().regions().get(region);
    return cluster.nodes().stream().filter(it -> it.region().equals(name)).map(what).toList();
  }

  /** Returns the nodes' processes, and notes any that ended by itself. */
  private synchronized Map<String, Long> watchNodes() {
    Map<String, Long> pids = new HashMap<>();
    for (LocalNode node : cluster.nodes()) {
      LocalNode before = everyNode.put(node.name(), node);
      pids.put(node.name(), node.pid());
      if (node.state() == NodeState.CRASHED && !node.equals(before)) {
        incidents.mishaps().add(node.name() + " exited by itself; --logs keeps its log");
        say.accept(incidents.mishaps().getLast());
      }
    }
    return pids;
  }

  private void searchLogs(RunClock clock) {
    for (LocalNode node : everyNode.values()) {
      try {
        int region = world.workload().region(node.region());
        clues.suspects().addAll(LatencyCause.inLog(node.log(), node.name(), region, clock));
      } catch (IOException e) {
        notes.add("the stalls of " + node.name() + " could not be read: " + e);
      }
      findInLog(node, line -> EXHAUSTION.stream().anyMatch(line::contains))
          .ifPresent(line -> incidents.mishaps().add(node.name() + " logged " + line));
    }
  }

  private Optional<String> findInLog(LocalNode node, Predicate<String> wanted) {
    try (Stream<String> lines = Files.lines(node.log(), StandardCharsets.ISO_8859_1)) {
      return lines.filter(wanted).findFirst();
    } catch (IOException e) {
      notes.add("the log of " + node.name() + " could not be searched: " + e);
      return Optional.empty();
    }
  }

  private Map<String, Long> wanBytes() {
    Map<String, Long> bytes = new HashMap<>();
    cluster
        .wanBytes()
        .forEach((route, count) -> bytes.put(route.from() + " to " + route.to(), count));
    return bytes;
  }

  private void describe(ClusterSpec spec) {
    notes.add(
        ClusterSizing.describe(spec.regions())
            + "; all share "
            + Runtime.getRuntime().availableProcessors()
            + " cores and one disk with the generator");
    notes.add("nodes were given " + spec.jvmOptions() + " and " + spec.settings());
    notes.add(
        world.workload().sockets() == null
            ? "clients sent their calls in rounds of " + options.linger().toNanos() / 1000 + " us"
            : "calls left once a millisecond");
    notes.add(
        "approximated: power loss freezes a process and undoes its unsynced writes; clock steps and isolation act inside the process");
    if (spec.regions().size() > 1) {
      notes.add(
          "approximated: links are TCP relays, whose CPU is not counted, and a lost packet is a delay");
    }
  }

  private synchronized void cleanUp() {
    try {
      if (options.logs().isPresent() && LocalCluster.exists(cluster.dir())) {
        Path kept = Files.createDirectories(options.logs().get());
        cluster.nodes().forEach(node -> everyNode.put(node.name(), node));
        for (LocalNode node : everyNode.values()) {
          if (Files.exists(node.log())) {
            Files.copy(
                node.log(),
                kept.resolve(node.name() + ".log"),
                StandardCopyOption.REPLACE_EXISTING);
          }
        }
      }
    } catch (IOException e) {
      say.accept("the logs could not be kept: " + e);
    } finally {
      cluster.destroy();
    }
  }
}
