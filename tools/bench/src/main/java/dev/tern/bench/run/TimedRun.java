package dev.tern.bench.run;

import dev.tern.bench.check.Checker;
import dev.tern.bench.explain.LatencyCause;
import dev.tern.bench.explain.StallEvidence;
import dev.tern.bench.load.ActorKeys;
import dev.tern.bench.load.ClusterEntry;
import dev.tern.bench.load.Generator;
import dev.tern.bench.load.GeneratorShare;
import dev.tern.bench.load.PlayerCounts;
import dev.tern.bench.load.RunClock;
import dev.tern.bench.score.Tally;
import dev.tern.bench.score.TallyKind;
import dev.tern.bench.workload.Fault;
import dev.tern.bench.workload.Workload;
import dev.tern.bench.world.WorkloadModel;
import dev.tern.server.sight.StallMonitor;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The timed part of a run, which is the same on one machine and on many: the phases, then the
 * drain.
 */
final class TimedRun implements AutoCloseable {
  private static final int CHECKER_THREADS = 4;
  private static final int SLACK_MS = 20_000;
  private static final int REPORT_EVERY_S = 5;
  private static final int DRAIN_POLL_MS = 50;
  private static final int HEAP_BYTES_A_CALL_A_S = 10_000;
  private static final int GARBAGE_BYTES_A_CALL = 2500;

  /** Three times what is live: in every generator's tables, and in the checker that hears of it. */
  private static final int TABLE_HEAP_BYTES_AN_ACTOR = 200;

  private static final int CHECKER_HEAP_BYTES_AN_ACTOR = 400;

  private final WorkloadModel world;
  private final GeneratorShare part;
  private final Checker checker;
  private final Generator generator;
  private final GeneratorHeap heap;
  private final Consumer<String> say;

  TimedRun(
      WorkloadModel world,
      ActorKeys roll,
      GeneratorShare part,
      ClusterEntry site,
      Checker checker,
      Consumer<String> say) {
    this.world = world;
    this.part = part;
    this.checker = checker;
    this.generator = new Generator(world, roll, part, site, checker);
    this.say = say;
    this.heap = new GeneratorHeap(heapBytes(world, part));
  }

  /**
   * A checker that remembers versions for as long as the workload's faults can hold an answer back.
   */
  static Checker checker(Workload workload, ActorKeys roll, boolean seesAll) {
    int longestFaultMs =
        workload.faults().stream()
            .filter(it -> !(it instanceof Fault.RegionChange))
            .mapToInt(it -> it.endMs() - it.startMs())
            .max()
            .orElse(0);
    return new Checker(
        roll,
        CHECKER_THREADS,
        longestFaultMs + workload.client().longestCallMs() + SLACK_MS,
        seesAll);
  }

  /**
   * Returns when every call has ended or the time to drain is up. Its own stalls go to the clues.
   */
  List<Tally> run(RunClock clock, int lanes, StallEvidence clues) throws InterruptedException {
    int region = part.regions().size() == 1 ? part.regions().getFirst() : LatencyCause.EVERYWHERE;
    try (StallMonitor _ =
        StallMonitor.start(
            stalls ->
                clues
                    .suspects()
                    .addAll(
                        stalls.stream()
                            .map(it -> LatencyCause.of(it, "the generator", region, clock))
                            .toList()))) {
      return play(clock, lanes);
    }
  }

  private List<Tally> play(RunClock clock, int lanes) throws InterruptedException {
    generator.start(clock, lanes);
    int seconds = world.timeline().seconds();
    for (int until = REPORT_EVERY_S; until < seconds; until += REPORT_EVERY_S) {
      // A second later, so that most of the calls have had their answers.
      clock.sleepUntil((until + 1) * 1000.0);
      report(until - REPORT_EVERY_S, until);
      heap.follow();
    }
    clock.sleepUntil(world.timeline().endMs());
    double drainedByMs = world.timeline().endMs() + world.workload().pass().drainS() * 1000;
    while (!generator.drained() && clock.nowMs() < drainedByMs) {
      Thread.sleep(DRAIN_POLL_MS);
    }
    say.accept(
        String.format(
            Locale.ROOT,
            "%4.0f s  %s",
            clock.nowMs() / 1000,
            generator.drained()
                ? "every call has ended"
                : "the time to drain is up, and calls are still open"));
    return generator.finish();
  }

  PlayerCounts playerCounts() {
    return generator.playerCounts();
  }

  @Override
  public void close() {
    generator.close();
  }

  /**
   * Room for the actors, for some seconds of garbage, and for this part's share of the longest
   * backlog.
   */
  private static long heapBytes(WorkloadModel world, GeneratorShare part) {
    int regions = world.workload().regions().size();
    double callsPerS = part.regions().stream().mapToDouble(world::peakRate).sum() / part.of();
    double share = (double) part.regions().size() / regions / part.of();
    double needed =
        callsPerS * HEAP_BYTES_A_CALL_A_S
            + world.actors() * (TABLE_HEAP_BYTES_AN_ACTOR + share * CHECKER_HEAP_BYTES_AN_ACTOR)
            + share * ClusterSizing.backlogBytes(world.workload(), world.scale());
    double allGarbage = callsPerS * world.timeline().seconds() * GARBAGE_BYTES_A_CALL;
    return (long) Math.max(needed, Math.min(allGarbage, SoftHeapLimit.LEAST_CLAIM_BYTES));
  }

  private void report(int from, int until) {
    double offered = Math.max(1, sum(TallyKind.OFFERED, from, until));
    say.accept(
        String.format(
            Locale.ROOT,
            "%4d s  %-10s %,9.0f calls/s  %6.2f%% succeeded  %6.2f%% on time  %d violations%s",
            until,
            world.timeline().phaseAt(from * 1000).name(),
            offered / (until - from),
            100 * sum(TallyKind.SUCCEEDED, from, until) / offered,
            100 * sum(TallyKind.ON_TIME, from, until) / offered,
            checker.violationsSoFar(),
            world.workload().sockets() == null
                ? ""
                : "  " + generator.playersWatching() + " sockets"));
  }

  private double sum(TallyKind counter, int from, int until) {
    return (double)
        IntStream.range(from, until).mapToLong(second -> generator.peek(counter, second)).sum();
  }
}
