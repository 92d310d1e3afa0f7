package dev.tern.testkit.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.Catalog;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.Thresholds;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.Links;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One arena, whose sequencer is in the first region. */
final class LongBacklogTest {
  private static final Request SCORE = ArenaRef.Requests.score("a", new byte[4500]);
  private static final Links.Cut HOME_CUT_OFF =
      (from, to) -> from.region().equals("r0") != to.region().equals("r0");

  private final World world = new World(1);
  private final List<SimClient> clients = new ArrayList<>();
  private int withoutVerdict;
  private int playersServed;
  private int playersFailed;

  /** {@code lobby.toml} on five sites, with a tenth of its bytes. The store just keeps up. */
  @Test
  @ExpectedToFail("L4")
  void aPartitionsBacklogDrainsWhileTheCallsGoOn() {
    SimCluster cluster = start(5, 1, (store, loop) -> new NarrowStore(store, loop, 4_800_000));
    play(150, 10);
    assertThat(withoutVerdict).isLessThan(750);

    cluster.links().add(HOME_CUT_OFF);
    play(150, 15);
    cluster.links().remove(HOME_CUT_OFF);
    play(150, 120);

    assertThat(withoutVerdict).as("3 s of updates at most, 2 minutes later").isLessThan(3 * 750);
  }

  /** Here the store has a third to spare. */
  @Test
  @ExpectedToFail("L5")
  void theHomeRegionsPlayersAreServedWhileABacklogDrains() {
    SimCluster cluster = start(5, 1, (store, loop) -> new NarrowStore(store, loop, 4_800_000));
    play(100, 5);
    cluster.links().add(HOME_CUT_OFF);
    play(100, 30);
    assertThat(playersFailed).isZero();

    cluster.links().remove(HOME_CUT_OFF);
    play(100, 30);

    assertThat(playersFailed).as("failed, where %d were served", playersServed).isZero();
  }

  @Test
  void aLongJournalIsConfirmedAfterItsHostCrashed() {
    Effort.LOOPS.clear();
    SimCluster cluster =
        start(
            2,
            3,
            (store, loop) -> {
              Effort.LOOPS.add(loop);
              return store;
            });
    SimClient client = clients.getLast();
    SimRegion away = cluster.regions().getLast();
    cluster.links().add(HOME_CUT_OFF);
    for (int ms = 0; ms < 60_000; ms += 10) {
      for (int i = 0; i < 100; i++) {
        submit(client, ArenaRef.Requests.rank("a"));
      }
      world.runForMs(10);
    }
    world.runForMs(1000);
    assertThat(withoutVerdict).isEqualTo(600_000);

    int shard = ActorId.of(ArenaType.INSTANCE.id(), "a").shard();
    String owner = Objects.requireNonNull(client.routes().owner(shard)).host();
    SimNode host = away.nodes().stream().filter(it -> it.name().equals(owner)).findAny().get();
    host.crash();
    host.start();
    away.nodes().forEach(node -> node.process().starve(600_000, Effort.READING_NANOS));
    world.runForMs(5000);
    cluster.links().remove(HOME_CUT_OFF);
    world.runUntil(() -> withoutVerdict == 0, 300_000);

    assertThat(withoutVerdict).as("updates with no verdict, 5 minutes after healing").isZero();
  }

  private SimCluster start(int regions, int nodes, BiFunction<Store, Loop, Store> stores) {
    Wiring wiring =
        new Wiring() {
          @Override
          public Store store(Store store, Loop loop) {
            return stores.apply(store, loop);
          }
        };
    Catalog catalog = new Catalog(List.of(ArenaType.INSTANCE, SingleProbeType.INSTANCE));
    SimCluster cluster = new SimCluster(world, catalog, wiring);
    // Nothing is ordered beside the loop, where the simulator takes up to 100 ms for each batch.
    cluster.useThresholds(new Thresholds(4 << 20, 32 << 10, 60 << 10, 1 << 30, 128 << 10));
    for (int i = 0; i < regions; i++) {
      RegionShape shape = new RegionShape("r" + i, nodes, 1, 1, 3L << 30);
      clients.add(cluster.start(shape).connect(CallerSettings.defaults()));
    }
    assertThat(cluster.awaitReady(20_000)).isTrue();
    for (SimClient client : clients) {
      world.runForMs(3000);
      submit(client, SCORE);
    }
    world.runForMs(3000);
    return cluster;
  }

  /** Each region scores at the rate, and the first also updates ten players a second. */
  private void play(int scoresASecond, int seconds) {
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      Request update = SingleProbeRef.Requests.append("player-" + tenth % 20, tenth, 0);
      clients.getFirst().caller().call(update, this::playerAnswered);
      for (int step = 0; step < 5; step++) {
        for (int i = 0; i < scoresASecond / 50; i++) {
          clients.forEach(client -> submit(client, SCORE));
        }
        world.runForMs(20);
      }
    }
  }

  private void playerAnswered(Answer answer) {
    playersServed += answer instanceof Answer.Confirmed ? 1 : 0;
    playersFailed += answer instanceof Answer.Confirmed ? 0 : 1;
  }

  private void submit(SimClient client, Request update) {
    boolean[] tentative = {false};
    client
        .caller()
        .call(
            update,
            answer -> {
              withoutVerdict += answer instanceof Answer.Tentative ? 1 : tentative[0] ? -1 : 0;
              tentative[0] = answer instanceof Answer.Tentative;
            });
  }
}
