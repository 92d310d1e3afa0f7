package dev.tern.bench.run;

import dev.tern.bench.actors.BenchState;
import dev.tern.bench.check.Checker;
import dev.tern.bench.explain.StallEvidence;
import dev.tern.bench.load.ActorKeys;
import dev.tern.bench.load.ActorPreloader;
import dev.tern.bench.load.ClusterEntry;
import dev.tern.bench.load.GeneratorShare;
import dev.tern.bench.load.RunClock;
import dev.tern.bench.workload.Scale;
import dev.tern.bench.workload.Workload;
import dev.tern.bench.workload.WorkloadReader;
import dev.tern.bench.world.WorkloadModel;
import dev.tern.local.ClusterSpec;
import dev.tern.local.FileTrees;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalNode;
import dev.tern.local.RegionSpec;
import dev.tern.server.config.AotCache;
import dev.tern.server.config.JvmOptions;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Makes the {@link AotCache}. A small cluster on the loopback serves a mixed load, and the JVM of
 * one node records what it runs. The others of its region fail in turn, so that it has followed,
 * led and taken over, and the JIT will not bet against those branches.
 */
public final class Training {
  private static final int HEAP_MIB = 384;
  private static final String RECORDED = "home-2";
  private static final Duration LINGER = Duration.ofMillis(1);

  private final WorkloadModel world;
  private final LocalCluster cluster;

  private Training(WorkloadModel world, LocalCluster cluster) {
    this.world = world;
    this.cluster = cluster;
  }

  /**
   * Takes about a minute, and replaces the file only once the new one is whole.
   *
   * @param jvmOptions those of the nodes-to-be that a cache must agree with
   * @param basePort the first of a hundred free ports, or 0 for any
   */
  public static void run(AotCache cache, List<String> jvmOptions, Path parent, int basePort)
      throws IOException, InterruptedException {
    Path folder = Objects.requireNonNull(cache.file().getParent());
    if (!Files.isWritable(folder)) {
      throw new IOException("cannot write to " + folder + "; train as the user who owns it");
    }
    Path scratch = Files.createTempDirectory(Files.createDirectories(parent), "tern-train-");
    try {
      Path recording = record(scratch, jvmOptions, basePort);
      assemble(recording, cache, jvmOptions);
    } finally {
      FileTrees.delete(scratch);
    }
  }

  static Workload workload() throws IOException {
    try (InputStream in =
        Objects.requireNonNull(Training.class.getResourceAsStream("training.toml"))) {
      return WorkloadReader.parse(new String(in.readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  private static Path record(Path scratch, List<String> jvmOptions, int basePort)
      throws IOException, InterruptedException {
    List<String> options = new ArrayList<>(jvmOptions);
    options.add("-XX:TieredStopAtLevel=4");
    options.add("-XX:AOTMode=record");
    options.add("-XX:AOTConfiguration=" + scratch.resolve("%p"));
    ClusterSpec spec =
        ClusterSpec.builder()
            .region(new RegionSpec("home", 3, 1, HEAP_MIB, false))
            .region(new RegionSpec("away", 1, 1, HEAP_MIB, false))
            .rttMs(new double[][] {{0, 40}, {40, 0}})
            .basePort(basePort > 0 ? basePort : ClusterSpec.freeBasePort())
            .jvmOptions(options)
            .apps(List.of(ClusterSpec.appOf(BenchState.class)))
            .attached(true)
            .build();
    LocalCluster cluster = LocalCluster.create(scratch.resolve("cluster"), spec);
    Thread onInterrupt =
        new Thread(
            () -> {
              cluster.destroy();
              FileTrees.delete(scratch);
            });
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    try {
      cluster.up();
      long pid = cluster.node(RECORDED).pid();
      new Training(new WorkloadModel(workload(), new Scale(1)), cluster).serve();
      cluster.stop(RECORDED);
      return scratch.resolve("pid" + pid);
    } finally {
      cluster.destroy();
    }
  }

  private void serve() throws IOException, InterruptedException {
    List<String> regions = world.workload().regions();
    ActorKeys keys = new ActorKeys(world);
    GeneratorShare whole = GeneratorShare.whole(regions.size());
    ClusterEntry entry =
        new ClusterEntry(
            region -> cluster.seeds(regions.get(region)),
            _ -> cluster.evictIdle(RECORDED),
            LINGER,
            it -> it,
            null);
    try (Checker checker = TimedRun.checker(world.workload(), keys, true);
        TimedRun load = new TimedRun(world, keys, whole, entry, checker, _ -> {});
        ExecutorService beside = Executors.newCachedThreadPool()) {
      new ActorPreloader(world, keys, whole, entry, checker, _ -> {}).load();
      RunClock clock = RunClock.startingAt(Instant.now().plusSeconds(1));
      LocalNode recorded = cluster.node(RECORDED);
      Future<?> faults = beside.submit(() -> failOthers(clock));
      Future<Integer> players =
          beside.submit(
              () ->
                  new WebPlayer(recorded.http())
                      .playWhile(() -> clock.nowMs() < world.timeline().endMs()));
      var _ = load.run(clock, 1, StallEvidence.none());
      faults.get();
      if (players.get() == 0) {
        throw new IOException("no call over HTTP succeeded");
      }
    } catch (ExecutionException e) {
      throw new IOException("the training run failed: " + e.getCause(), e);
    }
  }

  private Void failOthers(RunClock clock) throws InterruptedException {
    int endMs = world.timeline().endMs();
    clock.sleepUntil(0.3 * endMs);
    cluster.faults().kill(List.of("home-1"));
    clock.sleepUntil(0.35 * endMs);
    cluster.start("home-1");
    cluster.awaitReady("home-1");
    clock.sleepUntil(0.6 * endMs);
    cluster.stop("home-3");
    return null;
  }

  private static void assemble(Path recording, AotCache cache, List<String> jvmOptions)
      throws IOException, InterruptedException {
    Path partial = Path.of(cache.file() + "." + ProcessHandle.current().pid());
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JvmOptions.recommended());
    command.add("-Xmx" + HEAP_MIB + "m");
    command.addAll(jvmOptions);
    // Machine code would tie the cache, and so an image, to this machine's kind of processor.
    command.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching"));
    command.addAll(
        List.of(
            "-XX:AOTMode=create", "-XX:AOTConfiguration=" + recording, "-XX:AOTCache=" + partial));
    command.addAll(List.of("-cp", String.join(File.pathSeparator, cache.classPath())));
    Process java = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      String output = new String(java.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (java.waitFor() != 0) {
        throw new IOException("the JVM made no cache: " + output);
      }
      Files.move(partial, cache.file(), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      java.destroyForcibly();
      Files.deleteIfExists(partial);
    }
  }
}
