package dev.tern.testkit.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.shard.Stats;
import dev.tern.core.shard.Thresholds;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.Links;
import dev.tern.testkit.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A partition of eight minutes at 200 updates a second, each of which is a batch of the journal.
 */
final class OversizedTrimTest {
  private static final String KEY = "k".repeat(1000);

  private final TickerCluster ticker = new TickerCluster(1, 1);
  private final World world = ticker.world;

  @Test
  @ExpectedToFail("M3")
  void aStoreThatStallsWhileTheBacklogDrainsDoesNotCostTheShardForGood() {
    // The simulator's stints take up to 100 ms for each batch, and real ones microseconds.
    ticker.cluster.useThresholds(new Thresholds(4 << 20, 32 << 10, 60 << 10, 1 << 30, 128 << 10));
    restartAll();
    ticker.call(ticker.farClient, TickerRef.Requests.publish(KEY, 0));
    world.runForMs(2000);
    ticker.call(ticker.client, TickerRef.Requests.ticks(KEY));
    Links.Cut partition = ticker.cut((from, to) -> !from.region().equals(to.region()));
    List<Answer> first = ticker.submit(TickerRef.Requests.publish(KEY, 1));
    for (int i = 2; i <= 100_000; i++) {
      ticker.submit(TickerRef.Requests.publish(KEY, i));
      world.runForMs(5);
    }

    ticker.cluster.links().remove(partition);
    world.runUntil(() -> first.size() == 2, 10_000);
    Links.Cut stall = ticker.cut((_, to) -> to == ticker.near.store().process());
    world.runForMs(3000);
    ticker.cluster.links().remove(stall);
    world.runForMs(30_000);
    long before = ticker.cluster.count(Stats.Event.SHARD_CRASHED);
    restartAll();
    world.runForMs(30_000);

    assertThat(ticker.cluster.count(Stats.Event.SHARD_CRASHED))
        .as("epochs that failed, %s of them before all nodes were restarted", before)
        .isZero();
    assertThat(ticker.latest(TickerRef.Requests.headline(KEY))).isEqualTo(100_000);
  }

  private void restartAll() {
    ticker.cluster.nodes().forEach(SimNode::crash);
    ticker.cluster.nodes().forEach(SimNode::start);
    world.runForMs(10_000);
  }
}
