package dev.tern.bench.run;

import dev.tern.bench.control.ControlLeader;
import dev.tern.bench.control.ControlReplica;
import dev.tern.bench.control.ControlWrites;
import dev.tern.bench.load.RunClock;
import dev.tern.bench.workload.LogNormal;
import dev.tern.bench.workload.Workload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/**
 * Every region's control, on the cluster's disk. It has a process of its own, so that neither the
 * generator's collections nor the servers' meter touch it.
 */
public final class LocalControl implements AutoCloseable {
  private static final int REPLICAS = 3;
  private static final int END_WITHIN_S = 20;
  private static final String PLAN = "control-plan.json";
  private static final String RESULT = "control.json";

  private final Path folder;
  private final Process process;

  /** What the process is to do. Processes of one machine share the clock of {@code startNanos}. */
  record Plan(long startNanos, int seconds, int regions, LogNormal addedSyncMs) {}

  LocalControl(Workload workload, RunClock clock, int seconds, Path folder) throws IOException {
    this(
        new Plan(
            clock.startNanos(), seconds, workload.regions().size(), workload.storage().syncMs()),
        folder);
  }

  /** For one region whose syncs are not delayed. */
  public LocalControl(RunClock clock, int seconds, Path folder) throws IOException {
    this(new Plan(clock.startNanos(), seconds, 1, LogNormal.exactly(0)), folder);
  }

  private LocalControl(Plan plan, Path folder) throws IOException {
    this.folder = folder;
    BenchJson.write(plan, folder.resolve(PLAN));
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.net.preferIPv4Stack=true",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:+PerfDisableSharedMem",
                "-Xmn192m",
                "-Xmx512m",
                "-cp",
                System.getProperty("java.class.path"),
                LocalControl.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("control.log").toFile())
            .start();
  }

  /** Call it once the run is over. */
  public List<ControlWrites> await() throws IOException, InterruptedException {
    if (!process.waitFor(END_WITHIN_S, TimeUnit.SECONDS) || process.exitValue() != 0) {
      throw new IOException(Files.readString(folder.resolve("control.log")));
    }
    return List.of(BenchJson.read(folder.resolve(RESULT), ControlWrites[].class));
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  static void main(String[] args) throws IOException, InterruptedException, ExecutionException {
    Thread.ofPlatform().daemon().start(LocalControl::endWithTheBench);
    Path folder = Path.of(args[0]);
    Plan plan = BenchJson.read(folder.resolve(PLAN), Plan.class);
    List<Future<ControlWrites>> regions = new ArrayList<>();
    for (int i = 0; i < plan.regions(); i++) {
      int region = i;
      FutureTask<ControlWrites> task = new FutureTask<>(() -> play(plan, region, folder));
      Thread.ofPlatform().daemon().start(task);
      regions.add(task);
    }
    List<ControlWrites> results = new ArrayList<>();
    for (Future<ControlWrites> region : regions) {
      results.add(region.get());
    }
    BenchJson.write(results, folder.resolve(RESULT));
  }

  /** The replicas last as long as the process does. */
  private static ControlWrites play(Plan plan, int region, Path folder)
      throws IOException, InterruptedException {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    List<InetSocketAddress> replicas = new ArrayList<>();
    for (int i = 0; i < REPLICAS; i++) {
      Path file = folder.resolve("control-" + region + "-" + i);
      replicas.add(new ControlReplica(anyPort, file, plan.addedSyncMs()).address());
    }
    try (ControlLeader leader = new ControlLeader(anyPort, replicas)) {
      return ControlWrites.play(
          region, leader.address(), new RunClock(plan.startNanos()), plan.seconds());
    }
  }

  /** The bench holds the other end of the standard input, however it ends. */
  private static void endWithTheBench() {
    try {
      var _ = System.in.read();
    } catch (IOException e) {
      System.err.println("Lost the bench: " + e);
    }
    Runtime.getRuntime().halt(1);
  }
}
