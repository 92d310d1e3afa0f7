package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.cluster.Wiring;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SimulationTest {
  private static final int SEEDS = 500;
  private static final int RECEIPT_SEEDS = 150;

  /**
   * Alarms, which no sound run raises, and branches that the probes are too small or too quick to
   * reach. Only a restore outdates an outcome or loses a log, so {@code RecoverySimulationTest}
   * asks for those. Only a lost region or a wait of many minutes strands a task, as in {@code
   * TaskReplayTest}. No probe ticks, so their budget is in {@code TickBudgetTest}. Only the log of
   * an older format has work done again.
   */
  private static final List<String> UNREACHED =
      List.of(
          "host: SHARD_CRASHED",
          "host: CHECKSUM_MISMATCH",
          "host: HANDOVER_OF_RESIDENT",
          "host: RESULTS_MISSING",
          "host: OUTCOME_OUTDATED",
          "host: CALL_OLD_BY_CLOCK",
          "host: TICK_PUT_AWAY",
          "host: TASK_WORK_REDONE",
          "host: TASK_STRANDED",
          "host: TASK_MAYBE_FORGOTTEN");

  private static final List<String> EVENTS =
      List.of(
          "region left and was deleted",
          "healthy region cut off",
          "clocks set back after outcomes were forgotten",
          "region left and joined again",
          "key repeated at an heir",
          "key sent to an heir and a namesake",
          "client closed with updates open",
          "client crashed with updates open",
          "jump of over 20 minutes",
          "receipt unknown");

  /** Hardly one ordinary seed in 500 reaches one of these. */
  enum RareBranch {
    CALL_SHED,
    SHARD_REOPENED,
    KEY_TOO_OLD;

    String counter() {
      return "host: " + name();
    }

    Simulation aimedAt(long seed) {
      return switch (this) {
        case CALL_SHED -> new Simulation(seed, Wiring.DIRECT, it -> it.onlyWith(SimFault.STARVE));
        case SHARD_REOPENED ->
            new Simulation(seed, Wiring.DIRECT, it -> it.onlyWith(SimFault.MISS_ASSIGNMENTS));
        // Such a seed holds attempts.
        case KEY_TOO_OLD ->
            new Simulation(
                7 * seed + 5,
                Wiring.DIRECT,
                it -> it.shrunkTo(3).onlyWith(SimFault.RESTART).lasting(3000));
      };
    }
  }

  @Test
  void theFirstSeedsKeepEveryPromiseAndReachEveryBranch() {
    SeedBatch campaign =
        SeedBatch.runUntil(
            seed ->
                makesCalls(seed) ? new Simulation(seed).run() : ReceiptSimulation.run(seed, null),
            SEEDS + RECEIPT_SEEDS,
            4,
            it -> missed(it).isEmpty());

    assertThat(campaign.failures())
        .extracting(
            it ->
                "./tern sim --kind %s --seed %d shows %s"
                    .formatted(
                        makesCalls(it.seed()) ? "calls" : "receipts", it.seed(), it.failure()))
        .isEmpty();
    assertThat(missed(campaign)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void soDoSeedsThatAimAtARareBranch(RareBranch branch) {
    SeedBatch campaign =
        SeedBatch.runUntil(
            seed -> branch.aimedAt(seed).run(),
            16,
            12,
            it -> it.reached().contains(branch.counter()));

    assertThat(campaign.failures()).isEmpty();
    assertThat(campaign.reached()).contains(branch.counter());
  }

  private static boolean makesCalls(long seed) {
    return (seed - 1) % (SEEDS + RECEIPT_SEEDS) < SEEDS;
  }

  private static Set<String> missed(SeedBatch campaign) {
    Set<String> missed = new TreeSet<>(EVENTS);
    missed.addAll(campaign.seedsReaching().keySet());
    missed.removeAll(campaign.reached());
    missed.removeAll(UNREACHED);
    for (RareBranch aimedAt : RareBranch.values()) {
      missed.remove(aimedAt.counter());
    }
    return missed;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void aSeedReplaysExactlyWhetherTracedOrNot(long seed) {
    List<String> trace = new ArrayList<>();
    SeedReport traced = new Simulation(seed).traceTo(trace::add).run();

    assertThat(trace).isNotEmpty();
    assertThat(new Simulation(seed).run()).isEqualTo(traced);
    assertThat(ReceiptSimulation.run(seed, _ -> {})).isEqualTo(ReceiptSimulation.run(seed, null));
    assertThat(new Simulation(seed + 1).run().digest()).isNotEqualTo(traced.digest());
  }

  @Test
  void anIdleNodeAmongAThousandSendsLittleMoreThanOneAmongAHundred() {
    IdleTraffic hundred = IdleTraffic.measure(1, 20);
    IdleTraffic thousand = IdleTraffic.measure(1, 200);
    System.out.println(hundred + "\n" + thousand);

    assertThat(thousand.nodes()).isEqualTo(1000);
    assertThat(thousand.messagesPerS().getAverage())
        .isLessThan(2 * hundred.messagesPerS().getAverage());
    assertThat(thousand.peers().getAverage()).isLessThan(2 * hundred.peers().getAverage());
  }
}
