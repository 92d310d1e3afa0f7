package dev.tern.testkit.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.HostThresholds;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/** An arena whose sequencer is at home, and a second region that uses it. Each has one node. */
final class ArenaCluster {
  static final int SCORE_BYTES = 4000;
  private static final Request SCORE = ArenaRef.Requests.score("a", new byte[SCORE_BYTES]);

  final World world = new World(1);
  final SimCluster cluster =
      new SimCluster(world, new Catalog(List.of(ArenaType.INSTANCE)), Wiring.DIRECT);
  final SimRegion home;
  final SimRegion away;
  final SimClient atHome;
  final SimClient abroad;
  private final List<Answer> verdicts = new ArrayList<>();
  private int submitted;

  ArenaCluster(long memoryBytes, HostThresholds thresholds) {
    cluster.useThresholds(thresholds);
    home = cluster.start(new RegionShape("home", 1, 1, 1, memoryBytes));
    away = cluster.start(new RegionShape("away", 1, 1, 1, 1L << 30));
    atHome = home.connect(CallerSettings.defaults());
    abroad = away.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(20_000)).isTrue();
    for (SimClient client : List.of(atHome, abroad)) {
      world.runForMs(3000);
      score(client);
    }
    world.runForMs(3000);
  }

  void score(SimClient client) {
    submit(client, SCORE);
  }

  void scoreUnderKey(SimClient client) {
    submit(client, SCORE.withIdempotencyKey("key-" + submitted));
  }

  private void submit(SimClient client, Request score) {
    submitted++;
    client
        .caller()
        .call(
            score,
            answer -> {
              if (!(answer instanceof Answer.Tentative)) {
                verdicts.add(answer);
              }
            });
  }

  /** The other region scores once a millisecond. */
  void playAbroad(int ms) {
    for (int i = 0; i < ms; i++) {
      score(abroad);
      world.runForMs(1);
    }
  }

  long count(HostStats.Event event) {
    return cluster.count(event);
  }

  static void restart(SimRegion region) {
    region.nodes().forEach(SimNode::crash);
    region.nodes().forEach(SimNode::start);
  }

  /**
   * Each score must be confirmed once, with the result of its version, and leave nothing behind.
   */
  void assertAllHaveTheirResults() {
    world.runUntil(() -> verdicts.size() == submitted, 60_000);
    BitSet versions = new BitSet();
    for (Answer verdict : verdicts) {
      assertThat(verdict).isInstanceOf(Answer.Confirmed.class);
      Answer.Confirmed confirmed = (Answer.Confirmed) verdict;
      byte[] expected = new byte[SCORE_BYTES];
      new SplittableRandom(confirmed.version()).nextBytes(expected);
      assertThat(confirmed.result())
          .as("the result of version %d", confirmed.version())
          .endsWith(expected);
      versions.set((int) confirmed.version());
    }
    assertThat(versions.cardinality()).isEqualTo(submitted).isEqualTo(versions.length() - 1);

    world.runForMs(10_000);
    int shard = ActorId.of(ArenaType.INSTANCE.id(), "a").shard();
    assertThat(cluster.regions())
        .allSatisfy(it -> assertThat(it.store().keys(shard, StoreKeys.outboxes())).isEmpty());
    assertThat(count(HostStats.Event.SHARD_CRASHED)).isZero();
  }
}
