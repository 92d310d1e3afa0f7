package dev.tern.testkit.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.HostThresholds;
import dev.tern.testkit.world.SimLinks;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy region stores its own results, and its sequencer logs only their ranges. */
final class StoredResultsTest {
  /** With pages smaller than usual, it does so even with no backlog. */
  private final ArenaCluster arena =
      new ArenaCluster(1L << 30, new HostThresholds(4 << 20, 31 << 10, 60 << 10, 16, 128 << 10));

  @Test
  void mostResultsAreNeverInTheSequencersLog() {
    arena.playAbroad(4000);
    arena.assertAllHaveTheirResults();

    assertThat(arena.count(HostStats.Event.RESULTS_STORED_AHEAD)).isGreaterThan(3500);
    assertThat(arena.count(HostStats.Event.RESULTS_LOGGED_LATE)).isZero();
  }

  @Test
  void resultsThatAreTakenInTimeAreNotArchived() {
    arena.playAbroad(2000);
    long archived = arena.count(HostStats.Event.VERDICTS_ARCHIVED);
    arena.playAbroad(2000);

    assertThat(arena.count(HostStats.Event.VERDICTS_ARCHIVED)).isEqualTo(archived);
    arena.assertAllHaveTheirResults();
  }

  /** The pages are still kept after the shorter wait, and gone after the longer. */
  @ParameterizedTest
  @ValueSource(ints = {1500, 15_000})
  void resultsThatAClientHasNotHeardOutliveItsHost(int laterMs) {
    long kept = arena.count(HostStats.Event.RESULTS_KEPT);
    arena.world.runForMs(30);
    SimLinks.Cut deaf = (_, to) -> to == arena.abroad.process();
    arena.cluster.links().add(deaf);
    arena.world.runForMs(laterMs);
    assertThat(arena.count(HostStats.Event.RESULTS_KEPT)).isGreaterThan(kept);
    ArenaCluster.restart(arena.away);
    arena.world.runForMs(5000);
    arena.cluster.links().remove(deaf);

    arena.assertAllHaveTheirResults();
  }

  /** A burst starts it, and from then on each save waits a round trip and gathers as much. */
  @BeforeEach
  void theOtherRegionIsBusy() {
    for (int i = 0; i < 500; i++) {
      arena.score(arena.abroad);
    }
    arena.playAbroad(1000);
    assertThat(arena.count(HostStats.Event.RESULTS_STORED_AHEAD)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 130, 220, 310, 400, 550})
  void everyResultOutlivesACrashOfBothHosts(int laterMs) {
    arena.world.runForMs(laterMs);
    ArenaCluster.restart(arena.home);
    ArenaCluster.restart(arena.away);

    arena.assertAllHaveTheirResults();
  }

  /**
   * The home region's scores shift the versions, so a page from before the crash would be wrong.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 70, 140})
  void resultsThatACrashedSequencerSentAreNotTakenForItsSuccessors(int laterMs) {
    arena.playAbroad(laterMs);
    arena.score(arena.atHome);
    arena.playAbroad(50);
    ArenaCluster.restart(arena.home);
    arena.playAbroad(4000);

    arena.assertAllHaveTheirResults();
  }

  @Test
  void resultsThatDoNotReachTheirRegionAreLoggedAfterAll() {
    SimLinks.Cut outwards =
        (from, to) -> from.region().equals("home") && to.region().equals("away");
    arena.cluster.links().add(outwards);
    arena.playAbroad(3000);
    assertThat(arena.count(HostStats.Event.RESULTS_LOGGED_LATE)).isPositive();
    ArenaCluster.restart(arena.home);
    arena.cluster.links().remove(outwards);

    arena.assertAllHaveTheirResults();
  }

  @Test
  void aRegionWithASlowStoreDeclinesThem() {
    arena.away.store().slowDown(600);
    arena.playAbroad(4000);

    assertThat(arena.count(HostStats.Event.RESULTS_LOGGED_LATE)).isPositive();
    arena.assertAllHaveTheirResults();
  }

  /** The verdicts of its keys must not move with a state that lacks their updates. */
  @Test
  void aCheckpointThatAHandoverCutsShortLeavesNoKeyDecided() {
    for (int ms = 0; ms < 5000; ms++) {
      if (ms == 1000) {
        arena.home.nodes().getFirst().requestLeave("away");
      }
      arena.scoreUnderKey(arena.abroad);
      arena.playAbroad(1);
    }

    assertThat(arena.count(HostStats.Event.HANDOVER_STARTED)).isOne();
    arena.assertAllHaveTheirResults();
  }

  @Test
  void theyOutliveAHandover() {
    arena.home.nodes().getFirst().requestLeave("away");
    arena.playAbroad(4000);

    assertThat(arena.count(HostStats.Event.HANDOVER_STARTED)).isOne();
    arena.assertAllHaveTheirResults();
  }
}
