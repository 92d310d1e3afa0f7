package dev.tern.cli;

import dev.tern.simulator.SeedKind;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.simulation.IdleTraffic;
import dev.tern.testkit.simulation.SeedBatch;
import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.simulation.Simulation;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code tern sim}. */
@Command(
    name = "sim",
    description = "Runs the deterministic simulation. Exits 0 only if no promise broke.")
final class SimCommand implements Callable<Integer> {
  private static final int DEFAULT_SEEDS = 200;
  private static final int FAILURES_SHOWN = 20;
  private static final long PROGRESS_EVERY_NANOS = Duration.ofSeconds(10).toNanos();

  @Spec private CommandSpec spec;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The first seed. Default: a random one.")
  private @Nullable Long seed;

  @Option(
      names = "--seeds",
      paramLabel = "COUNT",
      description =
          "How many seeds to run. Default: 1 with --seed, otherwise " + DEFAULT_SEEDS + ".")
  private @Nullable Long seeds;

  @Option(
      names = "--kind",
      converter = KindInAnyCase.class,
      description =
          "Runs every seed as one of: ${COMPLETION-CANDIDATES}. Default: as its number says.")
  private @Nullable SeedKind kind;

  @Option(names = "--threads", description = "How many seeds run at once. Default: one a core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--trace",
      description = "Prints every message, store request, fault, call and answer of one seed.")
  private boolean trace;

  @Option(
      names = "--counters",
      description = "Prints how many seeds reached each fault and branch.")
  private boolean counters;

  @Option(
      names = "--nodes",
      paramLabel = "COUNT",
      description =
          "Runs each seed on so many nodes in five regions. Default: the few that it draws.")
  private int nodes;

  @Option(
      names = "--idle-nodes",
      paramLabel = "COUNT",
      description = "Instead, measures what so many idle nodes in five regions send.")
  private int idleNodes;

  static final class KindInAnyCase implements ITypeConverter<SeedKind> {
    @Override
    public SeedKind convert(String name) {
      return SeedKind.valueOf(name.toUpperCase(Locale.ROOT));
    }
  }

  private long done;
  private long failed;
  private long progressNanos = System.nanoTime();

  @Override
  public Integer call() {
    long first = seed != null ? seed : ThreadLocalRandom.current().nextLong(1L << 40);
    long count = seeds != null ? seeds : seed != null ? 1 : DEFAULT_SEEDS;
    if (count < 1 || threads < 1 || (trace && count > 1)) {
      throw new ParameterException(
          spec.commandLine(),
          "give at least one seed and one thread, and with --trace just one --seed");
    }
    if (LoggerFactory.getLogger("dev.tern.core") instanceof ch.qos.logback.classic.Logger hosts) {
      hosts.setLevel(
          count == 1 ? ch.qos.logback.classic.Level.ERROR : ch.qos.logback.classic.Level.OFF);
    }
    if (idleNodes > 0) {
      out().println(IdleTraffic.measure(first, Math.ceilDiv(idleNodes, 5)));
      return 0;
    }
    return (trace ? traceOne(first) : runMany(first, count)) ? 0 : 1;
  }

  private SeedReport run(long ofSeed) {
    Consumer<String> sink = trace ? out()::println : null;
    if (nodes == 0) {
      return kindOf(ofSeed).run(ofSeed, sink);
    }
    Simulation grown = Simulation.ofNodes(ofSeed, nodes);
    return (sink == null ? grown : grown.traceTo(sink)).run();
  }

  private SeedKind kindOf(long ofSeed) {
    return kind != null ? kind : SeedKind.of(ofSeed);
  }

  private boolean traceOne(long only) {
    SeedReport report = run(only);
    describe(report);
    return report.passed();
  }

  private boolean runMany(long first, long count) {
    out().printf("Running seeds %d to %d.%n", first, first + count - 1);
    long startNanos = System.nanoTime();
    SeedBatch campaign =
        SeedBatch.runEach(this::run, first, count, threads, report -> progress(report, count));
    if (counters) {
      campaign.seedsReaching().forEach((name, reached) -> out().printf("%9d  %s%n", reached, name));
    }
    out()
        .printf(
            "%d of %d seeds passed: %,d s of cluster time and %,d turns, in %.1f s.%n",
            count - campaign.failed(),
            count,
            campaign.virtualMs() / 1000,
            campaign.turns(),
            (System.nanoTime() - startNanos) / 1e9);
    return campaign.failed() == 0;
  }

  private void progress(SeedReport report, long count) {
    done++;
    if (count == 1 || (!report.passed() && failed < FAILURES_SHOWN)) {
      describe(report);
    }
    failed += report.passed() ? 0 : 1;
    if (System.nanoTime() - progressNanos > PROGRESS_EVERY_NANOS) {
      progressNanos = System.nanoTime();
      out().printf("%d of %d done, %d failed%n", done, count, failed);
    }
  }

  private void describe(SeedReport report) {
    Throwable failure = report.failure();
    out()
        .printf(
            "Seed %d %s, with digest %016x.%n",
            report.seed(), report.passed() ? "passed" : "FAILED", report.digest());
    if (failure != null) {
      if (failure instanceof Violation) {
        out().println("  " + failure.getMessage());
      } else {
        failure.printStackTrace(out());
      }
      out()
          .printf(
              "  Replay it with: ./tern sim --seed %d%s --trace%n",
              report.seed(),
              nodes > 0
                  ? " --nodes " + nodes
                  : " --kind " + kindOf(report.seed()).name().toLowerCase(Locale.ROOT));
    }
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
