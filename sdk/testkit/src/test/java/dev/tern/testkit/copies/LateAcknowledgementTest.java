package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.ActorId;
import dev.tern.core.shard.HostThresholds;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import org.junit.jupiter.api.Test;

/** An acknowledgement can delete many megabytes of keys, so it must not join a full batch. */
final class LateAcknowledgementTest {
  private static final ActorId ID = ActorId.of(TickerType.INSTANCE.id(), KEY);

  private final TickerCluster ticker = new TickerCluster(1, 1);
  private final World world = ticker.world;
  private final SimRegion far = ticker.farClient.region();

  @Test
  void oneThatFindsTheBatchFullIsDroppedAndComesAgain() {
    // A batch of the usual size would be sealed though the store is stalled, and so never fill.
    ticker.cluster.useThresholds(new HostThresholds(1 << 30, 32 << 10, 60 << 10, 512, 128 << 10));
    far.nodes().forEach(SimNode::crash);
    far.nodes().forEach(SimNode::start);
    world.runForMs(10_000);
    ticker.call(ticker.client, ticker.tick(false));
    SimLinks.Cut unsaved = ticker.cutOff(ticker.near.store().process());
    world.runForMs(1000);
    assertThat(verdictIsKept()).isTrue();

    SimLinks.Cut stall = ticker.cutOff(far.store().process());
    for (int i = 0; i < 40; i++) {
      ticker.farClient.caller().call(TickerRef.Requests.tick(KEY, 0, new byte[1_000_000]), _ -> {});
      world.runForMs(100);
    }
    ticker.cluster.links().remove(unsaved);
    world.runForMs(3000);
    SimLinks.Cut partition = ticker.cut((from, to) -> !from.region().equals(to.region()));
    ticker.cluster.links().remove(stall);
    world.runForMs(5000);
    assertThat(verdictIsKept()).isTrue();

    ticker.cluster.links().remove(partition);
    world.runForMs(10_000);
    assertThat(verdictIsKept()).isFalse();
  }

  private boolean verdictIsKept() {
    int near = ticker.near.nodes().getFirst().status().region();
    return far.store()
        .peek(ID.shard(), StoreKeys.outbox(StoreKeys.Role.HOME, ID, near, 1))
        .isPresent();
  }
}
