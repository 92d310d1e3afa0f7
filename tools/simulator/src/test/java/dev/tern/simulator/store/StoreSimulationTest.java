package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.store.StoreEpisodes.Episode;
import dev.tern.testkit.simulation.SeedBatch;
import dev.tern.testkit.simulation.SeedReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StoreSimulationTest {
  private static final int SEEDS = 500;

  /** A few seeds in a thousand reach these, or fewer. */
  private static final List<String> RAREST =
      List.of(
          "store: a replica that knew no member was reopened",
          "store: a snapshot was ahead of its log");

  /** Beside the branches that the store logs, and the episodes and faults themselves. */
  private static final List<String> RARE =
      List.of(
          "disk: a crash between two changes",
          "disk: unsynced writes met a power cut",
          "disk: became FULL",
          "disk: became READ_ONLY",
          "disk: became DEAD",
          "disk: came back from an earlier life of the region",
          "raft: a follower's entries were overwritten",
          "raft: a handover timed out",
          "raft: a leader lost its majority",
          "raft: a leader removed itself",
          "raft: a new leader resumed a change of members",
          "raft: a newcomer failed to catch up",
          "raft: a snapshot was installed",
          "raft: fetching a snapshot was cut short",
          "store episode: ALL_DISKS_BAD",
          "store: a failing node was relieved of its replicas",
          "store: a fault just after a delicate step",
          "store: a founder lost its disk during the founding",
          "store: a node refused its disk or its settings",
          "store: an operator backed up the disks that were left",
          "store: mended itself with every disk bad",
          "store: one founder grew to three",
          "store: waited for an operator, though nothing was lost");

  @Test
  void theFirstSeedsKeepEveryPromiseAndReachEveryBranch() {
    SeedBatch campaign =
        SeedBatch.runUntil(
            seed -> StoreSimulation.run(seed, null), SEEDS, 4, it -> missed(it).isEmpty());

    assertThat(campaign.failures())
        .extracting(it -> "./tern sim --kind store --seed " + it.seed() + " shows " + it.failure())
        .isEmpty();
    assertThat(missed(campaign)).isEmpty();
  }

  private static Set<String> missed(SeedBatch campaign) {
    Set<String> missed = new TreeSet<>(RARE);
    StoreLog.BRANCHES.values().stream().filter(it -> !RAREST.contains(it)).forEach(missed::add);
    Stream.of(Episode.values()).forEach(it -> missed.add("store episode: " + it));
    Stream.of(StoreNemesis.Kind.values()).forEach(it -> missed.add("store fault: " + it));
    missed.removeAll(campaign.reached());
    return missed;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void aSeedReplaysExactlyWhetherTracedOrNot(long seed) {
    List<String> trace = new ArrayList<>();
    SeedReport traced = StoreSimulation.run(seed, trace::add);

    assertThat(trace).isNotEmpty();
    assertThat(StoreSimulation.run(seed, null)).isEqualTo(traced);
    assertThat(StoreSimulation.run(seed + 1, null).digest()).isNotEqualTo(traced.digest());
  }
}
