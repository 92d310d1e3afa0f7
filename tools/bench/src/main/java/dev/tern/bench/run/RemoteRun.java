package dev.tern.bench.run;

import dev.tern.bench.check.Checker;
import dev.tern.bench.control.ControlWrites;
import dev.tern.bench.explain.StallEvidence;
import dev.tern.bench.load.ActorKeys;
import dev.tern.bench.load.ActorPreloader;
import dev.tern.bench.load.ClusterEntry;
import dev.tern.bench.load.Generator;
import dev.tern.bench.load.GeneratorShare;
import dev.tern.bench.load.RunClock;
import dev.tern.bench.report.Usage;
import dev.tern.bench.score.RuleSchedule;
import dev.tern.bench.score.Tally;
import dev.tern.bench.score.Totals;
import dev.tern.bench.workload.BadWorkload;
import dev.tern.bench.workload.Scale;
import dev.tern.bench.workload.Workload;
import dev.tern.bench.world.WorkloadModel;
import dev.tern.local.Credentials;
import dev.tern.server.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One generator's steps in a run on servers that something else starts, and does the faults to. */
public final class RemoteRun {
  private static final int TIME_TO_CONNECT_MS = 2000;
  private static final int LAST_STALLS_MS = 1100;

  private final WorkloadModel world;
  private final ActorKeys roll;
  private final ServerList fleet;
  private final ClusterEntry site;
  private final Consumer<String> say;

  public RemoteRun(
      Workload workload, Scale scale, ServerList fleet, Duration linger, Consumer<String> say)
      throws IOException {
    this.world = new WorkloadModel(workload, scale);
    this.roll = new ActorKeys(world);
    Credentials credentials = fleet.credentials();
    this.site =
        new ClusterEntry(
            fleet::seeds,
            fleet::evictIdle,
            linger,
            client -> credentials == null ? client : credentials.authorize("bench", client),
            PlayerSetup.entry(workload, credentials, fleet::webPorts));
    this.fleet = fleet;
    this.say = say;
  }

  /**
   * Measures the node that runs on this machine with the given configuration file, until the run
   * ends. The file is kept up to date, so a meter that is started again during the run, as after a
   * power cut, carries on from what it finds there.
   */
  public static void meter(
      Workload workload, Instant start, Path config, Path file, Consumer<String> say)
      throws IOException, InterruptedException {
    String name = config.getFileName().toString();
    UsageMeter meter =
        new UsageMeter(
            () ->
                ProcessHandle.allProcesses()
                    .filter(it -> isNode(arguments(it), name))
                    .findFirst()
                    .map(it -> Map.of(name, it.pid()))
                    .orElse(Map.of()));
    RunClock clock = RunClock.startingAt(start);
    if (clock.nowMs() > 0 && Files.exists(file)) {
      meter.resume(BenchJson.read(file, Usage.class));
    }
    int seconds = Math.ceilDiv(workload.durationMs(), 1000);
    try (ServerStallRecorder clues = new ServerStallRecorder(ConfigFile.read(config), say)) {
      for (int second = (int) Math.max(0, Math.ceil(clock.nowMs() / 1000));
          second <= seconds;
          second++) {
        clock.sleepUntil(second * 1000.0);
        meter.sample(second);
        meter.lastPids().values().forEach(clues::follow);
        for (Usage usage : meter.usages()) {
          BenchJson.replace(usage, file);
        }
      }
      // A node logs a second's stalls when it is over.
      clock.sleepUntil(seconds * 1000.0 + LAST_STALLS_MS);
      for (Usage it : meter.usages()) {
        BenchJson.replace(
            new Usage(
                it.node(),
                it.cpuSeconds(),
                it.jitSeconds(),
                it.residentBytes(),
                clues.stalls(workload, clock)),
            file);
      }
    }
    if (meter.usages().isEmpty()) {
      throw new BadWorkload(
          "no 'tern node --config " + config + "' ran on this machine during the run");
    }
  }

  static String fingerprint(Workload workload, Scale scale) {
    return workload.name()
        + " at scale "
        + scale.factor()
        + ", #"
        + Integer.toHexString(workload.toString().hashCode());
  }

  public void load(GeneratorShare part) throws IOException, InterruptedException {
    PlayerSetup.requireFiles(world, part);
    fleet.found(part.regions());
    try (Checker checker = TimedRun.checker(world.workload(), roll, false)) {
      new ActorPreloader(world, roll, part, site, checker, say).load();
      checker.conclude().findings().examples().stream()
          .findFirst()
          .ifPresent(
              it -> {
                throw new BadWorkload(
                    it.actor()
                        + " is not as it was loaded ("
                        + it.problem()
                        + "); a run needs a cluster with empty disks");
              });
    }
  }

  /**
   * The start is asked for once the generator is ready, which at full size takes a minute or so.
   */
  public PartResult generate(GeneratorShare part, int lanes, Supplier<Instant> whenToStart)
      throws InterruptedException {
    boolean alone = part.isWhole(world.workload().regions().size());
    try (Checker checker = TimedRun.checker(world.workload(), roll, alone);
        TimedRun drive = new TimedRun(world, roll, part, site, checker, say)) {
      long earlyMs = TIME_TO_CONNECT_MS + Generator.timeForPlayers(world, part).toMillis();
      if (site.players() != null) {
        say.accept(
            "its players need " + Math.ceilDiv(earlyMs, 1000) + " s to connect, before the start");
      }
      Instant start = whenToStart.get();
      RunClock clock = RunClock.startingAt(start);
      if (clock.nowMs() > -earlyMs) {
        throw new BadWorkload(
            "the generator was not ready in time for the start; give a later --start");
      }
      StallEvidence clues = StallEvidence.none();
      List<FutureTask<ControlWrites>> controls = startControls(part, clock);
      List<Tally> tallies =
          new Totals(new RuleSchedule(world.workload()), drive.run(clock, lanes, clues))
              .regions().stream().filter(it -> part.regions().contains(it.region())).toList();
      for (FutureTask<ControlWrites> control : controls) {
        try {
          clues.controls().add(control.get());
        } catch (ExecutionException e) {
          say.accept("the control did not finish: " + e.getCause());
        }
      }
      Checker.Conclusion seen = checker.conclude();
      return new PartResult(
          fingerprint(world.workload(), world.scale()),
          start.toEpochMilli(),
          part,
          lanes,
          tallies,
          seen.findings(),
          seen.digest(),
          roll.stems(),
          clues,
          drive.playerCounts(),
          false);
    }
  }

  /** A region's first generator is the client of its control. */
  private List<FutureTask<ControlWrites>> startControls(GeneratorShare part, RunClock clock) {
    List<FutureTask<ControlWrites>> controls =
        part.regions().stream()
            .filter(_ -> part.index() == 0)
            .map(
                region ->
                    new FutureTask<>(
                        () ->
                            ControlWrites.play(
                                region,
                                ServerStallRecorder.leaderAt(fleet.seeds(region).getFirst()),
                                clock,
                                world.timeline().seconds())))
            .toList();
    controls.forEach(Thread.ofPlatform().name("control").daemon()::start);
    return controls;
  }

  /** Returns the result with this part's actors, as they are after the power cut, added to it. */
  public PartResult readBack(PartResult result) throws InterruptedException {
    if (result.readBack() || !result.run().equals(fingerprint(world.workload(), world.scale()))) {
      throw new BadWorkload(
          "this result of "
              + result.run()
              + " is read back already, or is of another workload, scale or seed");
    }
    result.stems().forEach(roll::learn);
    try (Checker checker = TimedRun.checker(world.workload(), roll, false)) {
      new ActorPreloader(world, roll, result.part(), site, checker, say).readBackAll();
      Checker.Conclusion seen = checker.conclude();
      seen.findings().add(result.findings());
      seen.digest().add(result.digest());
      return new PartResult(
          result.run(),
          result.startEpochMs(),
          result.part(),
          result.lanes(),
          result.tallies(),
          seen.findings(),
          seen.digest(),
          result.stems(),
          result.clues(),
          result.players(),
          true);
    }
  }

  /** The JDK gives only the first page of a command line, which a class path fills. */
  private static List<String> arguments(ProcessHandle process) {
    try {
      return List.of(Files.readString(Path.of("/proc/" + process.pid() + "/cmdline")).split("\0"));
    } catch (IOException _) {
      return List.of();
    }
  }

  private static boolean isNode(List<String> arguments, String configName) {
    return arguments.contains("-cp")
        && !arguments.contains("bench")
        && arguments.stream()
            .anyMatch(it -> it.equals(configName) || it.endsWith("/" + configName));
  }
}
