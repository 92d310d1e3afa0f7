package dev.tern.testkit.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A run of consecutive seeds, each on one of several threads, and the sum of their reports. */
public final class SeedBatch {
  private static final int MAX_FAILURES_KEPT = 1000;

  private final List<SeedReport> failures = new ArrayList<>();
  private final Map<String, Long> seedsReaching = new TreeMap<>();
  private long seeds;
  private long failed;
  private long virtualMs;
  private long turns;

  private SeedBatch() {}

  /** Runs the seeds. {@code progress} gets each report as it is made, one at a time. */
  public static SeedBatch run(
      LongFunction<Simulation> simulations,
      long firstSeed,
      long count,
      int threads,
      Consumer<SeedReport> progress) {
    return runEach(seed -> simulations.apply(seed).run(), firstSeed, count, threads, progress);
  }

  /** The same, for any kind of run that ends in a report. */
  public static SeedBatch runEach(
      LongFunction<SeedReport> runs,
      long firstSeed,
      long count,
      int threads,
      Consumer<SeedReport> progress) {
    SeedBatch campaign = new SeedBatch();
    campaign.extend(runs, firstSeed, count, threads, progress);
    return campaign;
  }

  /**
   * Runs seeds 1 to {@code count}, and then as many again, up to {@code rounds} times in all, while
   * none has failed and a branch is still wanted. Any change to a protocol sends every seed down a
   * new path, so no fixed seeds can be relied on to reach a rare branch.
   */
  public static SeedBatch runUntil(
      LongFunction<SeedReport> runs, long count, int rounds, Predicate<SeedBatch> reachedAll) {
    int threads = Math.min(8, Runtime.getRuntime().availableProcessors());
    SeedBatch campaign = new SeedBatch();
    do {
      campaign.extend(runs, campaign.seeds + 1, count, threads, _ -> {});
    } while (campaign.failed == 0 && campaign.seeds < rounds * count && !reachedAll.test(campaign));
    return campaign;
  }

  private void extend(
      LongFunction<SeedReport> runs,
      long firstSeed,
      long count,
      int threads,
      Consumer<SeedReport> progress) {
    AtomicLong taken = new AtomicLong();
    Runnable work =
        () -> {
          for (long i = taken.getAndIncrement(); i < count; i = taken.getAndIncrement()) {
            add(runs.apply(firstSeed + i), progress);
          }
        };
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      Stream.generate(() -> CompletableFuture.runAsync(work, pool))
          .limit(threads)
          .toList()
          .forEach(CompletableFuture::join);
    }
    failures.sort(Comparator.comparingLong(SeedReport::seed));
  }

  public long seeds() {
    return seeds;
  }

  public long failed() {
    return failed;
  }

  /** The first thousand to fail, by seed. */
  public List<SeedReport> failures() {
    return failures;
  }

  /** For each counter, the number of seeds in which it rose above zero. */
  public Map<String, Long> seedsReaching() {
    return seedsReaching;
  }

  /** The counters that rose above zero in some seed. */
  public Set<String> reached() {
    return seedsReaching.keySet().stream()
        .filter(name -> seedsReaching.get(name) > 0)
        .collect(Collectors.toSet());
  }

  public long virtualMs() {
    return virtualMs;
  }

  public long turns() {
    return turns;
  }

  private synchronized void add(SeedReport report, Consumer<SeedReport> progress) {
    seeds++;
    virtualMs += report.virtualMs();
    turns += report.turns();
    report
        .counters()
        .forEach((name, count) -> seedsReaching.merge(name, Math.min(count, 1), Long::sum));
    if (!report.passed() && failed++ < MAX_FAILURES_KEPT) {
      failures.add(report);
    }
    progress.accept(report);
  }
}
