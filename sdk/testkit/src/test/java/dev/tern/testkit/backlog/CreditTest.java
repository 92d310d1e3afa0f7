package dev.tern.testkit.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage.Submit;
import dev.tern.core.shard.HostThresholds;
import dev.tern.testkit.world.SimLinks;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A region sends no more than its sequencer has room for, and little of it twice. */
final class CreditTest {
  private final ArenaCluster arena = new ArenaCluster(64 << 20, HostThresholds.DEFAULTS);
  private long sentBytes;

  @BeforeEach
  void countWhatIsSubmitted() {
    arena
        .cluster
        .internet()
        .onSend(
            (_, message) -> {
              if (message instanceof ShardEnvelope it && it.body() instanceof Submit submit) {
                sentBytes += submit.batch().length;
              }
            });
  }

  @Test
  void aBacklogFarLargerThanTheRoomIsSentOnce() {
    SimLinks.Cut partition = (from, to) -> !from.region().equals(to.region());
    arena.cluster.links().add(partition);
    arena.playAbroad(15_000);
    arena.home.store().slowDown(300);
    sentBytes = 0;
    arena.cluster.links().remove(partition);
    arena.assertAllHaveTheirResults();

    assertThat(sentBytes).isLessThan(16_000L * ArenaCluster.SCORE_BYTES);
  }

  @Test
  void whatWaitsForASlowStoreIsNotSentAgain() {
    arena.home.store().slowDown(2000);
    arena.playAbroad(10_000);
    arena.home.store().slowDown(-2000);
    arena.assertAllHaveTheirResults();

    assertThat(sentBytes).isLessThan(11_000L * ArenaCluster.SCORE_BYTES);
  }
}
