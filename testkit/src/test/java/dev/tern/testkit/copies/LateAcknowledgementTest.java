package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.ActorId;
import dev.tern.core.shard.Keys;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.world.Links;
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
    ticker.call(ticker.client, ticker.tick(false));
    Links.Cut unsaved = ticker.cutOff(ticker.near.store().process());
    world.runForMs(1000);
    assertThat(verdictIsKept()).isTrue();

    // The host wakes to a batch's worth of updates, with the acknowledgement just behind them.
    far.nodes().getFirst().process().pause(500);
    for (int i = 0; i < 14; i++) {
      ticker.farClient.caller().call(TickerRef.Requests.tick(KEY, 0, new byte[1_000_000]), _ -> {});
    }
    ticker.cluster.links().remove(unsaved);
    world.runForMs(500);
    Links.Cut partition = ticker.cut((from, to) -> !from.region().equals(to.region()));
    world.runForMs(5000);
    assertThat(verdictIsKept()).isTrue();

    ticker.cluster.links().remove(partition);
    world.runForMs(10_000);
    assertThat(verdictIsKept()).isFalse();
  }

  private boolean verdictIsKept() {
    int near = ticker.near.nodes().getFirst().status().region();
    return far.store().peek(ID.shard(), Keys.outbox(Keys.Role.HOME, ID, near, 1)).isPresent();
  }
}
