package dev.tern.bench.run;

import dev.tern.bench.load.RunClock;
import dev.tern.bench.report.Usage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Measures the CPU and memory of nodes once a second, through however many restarts. */
final class UsageMeter {
  private static final int BUSIEST_OVER_S = 10;
  private static final long ENDED_PROCESSES = -1;

  private final Supplier<Map<String, Long>> pidsByNode;
  private final Map<String, Map<Long, Double>> cpuSecondsByPid = new HashMap<>();
  private final Map<String, CompilerThreads> compilers = new HashMap<>();
  private final Map<String, Usage> usages = new TreeMap<>();
  private Map<String, Long> lastPids = Map.of();

  UsageMeter(Supplier<Map<String, Long>> pidsByNode) {
    this.pidsByNode = pidsByNode;
  }

  /** Carries on from what another meter saw of processes that have all ended since. */
  synchronized void resume(Usage earlier) {
    usages.put(
        earlier.node(),
        new Usage(
            earlier.node(),
            new ArrayList<>(earlier.cpuSeconds()),
            new ArrayList<>(earlier.jitSeconds()),
            new ArrayList<>(earlier.residentBytes())));
    compilers.put(earlier.node(), new CompilerThreads(earlier.jitSeconds().getLast()));
    cpuSecondsByPid.put(
        earlier.node(), new HashMap<>(Map.of(ENDED_PROCESSES, earlier.cpuSeconds().getLast())));
  }

  void run(RunClock clock, int seconds) throws InterruptedException {
    for (int second = 0; second <= seconds; second++) {
      clock.sleepUntil(second * 1000.0);
      sample(second);
    }
  }

  /**
   * Reads the processes now. Call it before ending one, or its last fraction of a second goes
   * uncounted.
   */
  synchronized Map<String, Long> refresh() {
    Map<String, Long> pids = pidsByNode.get();
    lastPids = pids;
    pids.forEach(
        (node, pid) ->
            ProcessHandle.of(pid)
                .flatMap(it -> it.info().totalCpuDuration())
                .ifPresent(
                    cpu ->
                        cpuSecondsByPid
                            .computeIfAbsent(node, _ -> new HashMap<>())
                            .merge(pid, cpu.toNanos() / 1e9, Math::max)));
    return pids;
  }

  synchronized Map<String, Long> lastPids() {
    return lastPids;
  }

  synchronized double recentCpuSeconds(String node) {
    Usage usage = usages.get(node);
    List<Double> cpu = usage == null ? List.of(0.0) : usage.cpuSeconds();
    return cpu.getLast() - cpu.get(Math.max(0, cpu.size() - 1 - BUSIEST_OVER_S));
  }

  synchronized List<Usage> usages() {
    return List.copyOf(usages.values());
  }

  synchronized void sample(int second) {
    Map<String, Long> pids = refresh();
    cpuSecondsByPid.forEach(
        (node, processes) -> {
          Usage usage =
              usages.computeIfAbsent(
                  node,
                  _ -> new Usage(node, new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
          while (usage.cpuSeconds().size() < second) {
            repeatLast(usage.cpuSeconds());
            repeatLast(usage.jitSeconds());
            usage.residentBytes().add(0L);
          }
          usage.cpuSeconds().add(processes.values().stream().mapToDouble(it -> it).sum());
          long pid = pids.getOrDefault(node, 0L);
          CompilerThreads jit = compilers.computeIfAbsent(node, _ -> new CompilerThreads(0));
          jit.read(pid);
          usage.jitSeconds().add(jit.cpuSeconds());
          usage.residentBytes().add(procBytes(Path.of("/proc/" + pid + "/status"), "VmRSS:"));
        });
  }

  private static void repeatLast(List<Double> sums) {
    sums.add(sums.isEmpty() ? 0.0 : sums.getLast());
  }

  /** A size from a file in /proc, or 0 if there is no such file or line. */
  static long procBytes(Path file, String label) {
    try {
      return Files.readAllLines(file).stream()
          .filter(it -> it.startsWith(label))
          .mapToLong(it -> Long.parseLong(it.replaceAll("[^0-9]", "")) * 1024)
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }
}
