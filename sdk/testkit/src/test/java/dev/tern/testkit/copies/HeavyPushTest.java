package dev.tern.testkit.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HeavyPushTest {
  private static final int SECONDS = 3;
  private static final int UPDATES_A_MS = 4;

  @Test
  void aStateThatKeepsChangingIsNotPushedFarMoreOftenThanItIsShown() {
    World world = new World(1);
    SimCluster cluster =
        new SimCluster(world, new Catalog(List.of(ScoreboardType.INSTANCE)), Wiring.DIRECT);
    SimClient client =
        cluster.start(new RegionShape("west", 1, 1, 1, 1 << 20)).connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);

    List<Answer> answers = new ArrayList<>();
    int updates = 0;
    for (int ms = 0; ms < SECONDS * 1000; ms++) {
      for (int i = 0; i < UPDATES_A_MS; i++) {
        client.caller().call(ScoreboardRef.Requests.post("final", updates++), answers::add);
      }
      world.runForMs(1);
    }
    world.runForMs(2000);

    assertThat(answers).filteredOn(Answer.Confirmed.class::isInstance).hasSize(updates);
    assertThat(cluster.count(HostStats.Event.PUSH_HEAVY)).isBetween(4L * SECONDS, 10L * SECONDS);
  }
}
