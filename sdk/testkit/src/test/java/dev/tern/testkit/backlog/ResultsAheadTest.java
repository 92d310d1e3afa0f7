package dev.tern.testkit.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.HostThresholds;
import dev.tern.testkit.world.SimLinks;
import org.junit.jupiter.api.Test;

/** Results take the round trip to their region's store only when they are late anyway. */
final class ResultsAheadTest {
  private final ArenaCluster arena = new ArenaCluster(1L << 30, HostThresholds.DEFAULTS);

  @Test
  void aBacklogsResultsGoAheadAndThoseAfterItDoNot() {
    SimLinks.Cut partition = (from, to) -> !from.region().equals(to.region());
    arena.cluster.links().add(partition);
    arena.playAbroad(4000);
    arena.cluster.links().remove(partition);
    arena.playAbroad(6000);
    long ahead = arena.count(HostStats.Event.RESULTS_STORED_AHEAD);
    assertThat(ahead).isGreaterThan(3000);

    arena.playAbroad(2000);

    assertThat(arena.count(HostStats.Event.RESULTS_STORED_AHEAD)).isEqualTo(ahead);
    arena.assertAllHaveTheirResults();
  }

  /** These have nowhere else to go. They come at 12 MB/s, and a save takes 400 ms. */
  @Test
  void aSlowStoreKeepsUpWithItsOwnRegionsResults() {
    arena.home.store().slowDown(400);

    for (int i = 1; i <= 18_000; i++) {
      arena.score(arena.atHome);
      arena.world.runForMs(i % 3 == 0 ? 1 : 0);
    }

    assertThat(arena.count(HostStats.Event.UPDATE_SEQUENCED)).isGreaterThan(15_000);
    arena.assertAllHaveTheirResults();
  }
}
