package dev.tern.testkit.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Loop;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cut-off region accepts updates of many actors that only their sequencers will have to stop. */
final class PoisonedHallsTest {
  private static final int HALLS = 40;
  private static final int POISONS = 10;

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(world, new Catalog(List.of(HallType.INSTANCE)), Wiring.DIRECT);

  private final List<Answer> answers = new ArrayList<>();
  private long mostInATurn;

  @BeforeEach
  void theCutEnds() {
    Fouls.KIND.remove();
    SimClient atHome = join("home");
    SimClient abroad = join("away");
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
    SimLinks.Cut cut = (from, to) -> !from.region().equals(to.region());
    List<String> halls = new ArrayList<>();
    for (int i = 0; i < HALLS; i++) {
      halls.add(atHome.caller().mintKey());
      abroad.caller().call(HallRef.Requests.enter(halls.getLast(), false), _ -> {});
    }
    world.runForMs(3000);
    cluster.links().add(cut);
    for (String hall : halls) {
      atHome.caller().call(HallRef.Requests.arm(hall, true), _ -> {});
      for (int i = 0; i < POISONS; i++) {
        abroad.caller().call(HallRef.Requests.enter(hall, true), answers::add);
      }
    }
    world.runForMs(3000);
    cluster.links().remove(cut);
  }

  @Test
  void theSequencersOfOneLoopTakeTurnsToBeStopped() {
    long mostInASecond = 0;
    for (int second = 0; second < 30; second++) {
      long before = cluster.count(HostStats.Event.STOPPED_AT_OWNER);
      world.runForMs(1000);
      mostInASecond =
          Math.max(mostInASecond, cluster.count(HostStats.Event.STOPPED_AT_OWNER) - before);
    }

    assertThat(mostInASecond).as("the first of each hall, and twenty").isBetween(1L, HALLS + 20L);
    assertThat(answers).filteredOn(Answer.Rejected.class::isInstance).hasSize(HALLS * POISONS);
  }

  /** A timer with no delay runs once the network has been read, as a heartbeat would. */
  @Test
  void noTurnOfTheirLoopHasTwoStops() {
    SimProcess home = cluster.nodes().getFirst().process();
    home.starve(60_000, 50_000);
    countStopsInEachTurn(home.newLoop(), cluster.count(HostStats.Event.STOPPED_AT_OWNER));

    world.runForMs(3000);

    assertThat(mostInATurn).isEqualTo(1);
  }

  private void countStopsInEachTurn(Loop loop, long before) {
    long stops = cluster.count(HostStats.Event.STOPPED_AT_OWNER);
    mostInATurn = Math.max(mostInATurn, stops - before);
    loop.schedule(0, () -> countStopsInEachTurn(loop, stops));
  }

  private SimClient join(String region) {
    return cluster
        .start(new RegionShape(region, 1, 1, 1, 1 << 30))
        .connect(CallerSettings.defaults());
  }
}
