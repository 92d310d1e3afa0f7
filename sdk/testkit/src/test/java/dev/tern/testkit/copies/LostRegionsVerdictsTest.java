package dev.tern.testkit.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.ActorId;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.HostThresholds;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Verdicts that a lost region never took are deleted, which may be more than one commit holds. */
final class LostRegionsVerdictsTest {
  private static final int ACTORS = 40;
  private static final int UPDATES_EACH = 2000;

  private final TickerCluster ticker = new TickerCluster(1, 1);
  private final World world = ticker.world;
  private final SimRegion far = ticker.farClient.region();

  @Test
  void manyBacklogsOfOneShardDoNotOverflowItsCommit() {
    leaveVerdictsUntaken();

    Topology.Region lost = ticker.near.entry().orElseThrow().with(Topology.Standing.LOST, 0);
    ticker.near.destroy();
    ticker.cluster.directory().install(ticker.cluster.directory().topology().with(lost));
    world.runForMs(30_000);

    assertThat(ticker.cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
    assertThat(keyBytes()).isLessThan(1 << 20);
  }

  /** The leaver is paused, so it hears all at once that its heir has them. */
  @Test
  void norDoTheirHandovers() {
    leaveWithAPause();

    assertThat(ticker.cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
    assertThat(keyBytes()).isLessThan(1 << 20);
  }

  @Test
  void aCommitThatOverflowsAsItIsSealedFailsOnlyItsShard() {
    leaveWithAPause();
    world.runForMs(30_000);

    assertThat(keyBytes()).isLessThan(1 << 20);
  }

  private void leaveWithAPause() {
    ticker.cluster.start(new RegionShape("heir", 1, 1, 1, 1 << 30));
    leaveVerdictsUntaken();
    far.store().slowDown(400);
    boolean[] taken = {false};
    ticker
        .cluster
        .internet()
        .onSend(
            (_, message) ->
                taken[0] |=
                    message instanceof ShardEnvelope it && it.body() instanceof ShardMessage.Taken);
    SimNode leaver = far.nodes().getFirst();

    leaver.requestLeave("heir");
    assertThat(world.runUntil(() -> taken[0], 10_000)).isTrue();
    leaver.process().pause(1500);
    world.runForMs(15_000);
  }

  private void leaveVerdictsUntaken() {
    // Each verdict has a page of its own, as it does if its update comes alone.
    ticker.cluster.useThresholds(new HostThresholds(4 << 20, 16, 60 << 10, 1 << 30, 128 << 10));
    ticker.cluster.nodes().forEach(SimNode::crash);
    ticker.cluster.nodes().forEach(SimNode::start);
    world.runForMs(10_000);
    List<String> keys =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "k".repeat(990) + i)
            .filter(key -> ActorId.of(TickerType.INSTANCE.id(), key).shard() == 0)
            .limit(ACTORS)
            .toList();
    keys.forEach(key -> ticker.call(ticker.farClient, TickerRef.Requests.publish(key, 0)));
    world.runForMs(2000);
    keys.forEach(key -> ticker.call(ticker.client, TickerRef.Requests.ticks(key)));
    world.runForMs(2000);
    SimLinks.Cut partition = ticker.cut((from, to) -> !from.region().equals(to.region()));
    for (int i = 1; i <= UPDATES_EACH; i++) {
      for (String key : keys) {
        ticker.submit(TickerRef.Requests.publish(key, i));
      }
      world.runForMs(60);
    }
    ticker.cluster.links().remove(partition);
    ticker.cutOff(ticker.near.store().process());
    world.runForMs(30_000);
    assertThat(keyBytes()).as("bytes of keys to delete").isGreaterThan(64 << 20);
  }

  private long keyBytes() {
    return far
        .store()
        .keys(0, new byte[] {StoreKeys.outbox(StoreKeys.Role.HOME, ActorId.of(1, "any"))[0]})
        .stream()
        .mapToLong(it -> it.length)
        .sum();
  }
}
