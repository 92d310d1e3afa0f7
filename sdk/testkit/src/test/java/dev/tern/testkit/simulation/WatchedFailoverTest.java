package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** C9401: slow hosts that inherit many watches must get over that, and serve again. */
final class WatchedFailoverTest {
  private static final int PLAYERS = 3000;
  private static final int ROOM_SIZE = 50;

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(world, new Catalog(List.of(InnType.INSTANCE)), Wiring.DIRECT);
  private final SimRegion west = cluster.start(new RegionShape("west", 3, 1, 1, 1 << 28));
  private final SimClient gateway = west.connect(CallerSettings.defaults());
  private final long[] gold = new long[PLAYERS];
  private final long[] shown = new long[PLAYERS];

  @Test
  void callsAreServedAndWatchesCatchUp() {
    assertThat(cluster.awaitReady(10_000)).isTrue();
    for (int i = 0; i < PLAYERS; i++) {
      join(i);
      world.runForMs(1);
    }
    world.runForMs(5000);
    west.nodes().forEach(it -> it.process().starve(60_000, 130_000));

    west.nodes().getLast().crash();
    play(20_000);
    List<Answer> later = play(5000);
    world.runForMs(5000);

    assertThat(later).hasSize(1000).hasOnlyElementsOfType(Answer.Confirmed.class);
    Arrays.setAll(gold, i -> Math.max(0, gold[i] - shown[i]));
    assertThat(gold).as("what no watch has shown").containsOnly(0);
  }

  private void join(int player) {
    String name = "p" + player;
    gateway.caller().call(InnRef.Requests.add(name, 0), _ -> {});
    gateway.caller().watch(InnRef.Requests.attend("inn" + player / ROOM_SIZE, name), _ -> {});
    gateway
        .caller()
        .watch(
            InnRef.Requests.goldAbove(name, 0),
            it -> {
              byte[] result = Objects.requireNonNull(((Answer.Confirmed) it).result());
              shown[player] = InnType.GOLD_ABOVE.decode(result);
            });
  }

  private List<Answer> play(int forMs) {
    List<Answer> answers = new ArrayList<>();
    for (int ms = 0; ms < forMs; ms += 5) {
      int player = world.random().nextInt(PLAYERS);
      gateway
          .caller()
          .call(
              InnRef.Requests.add("p" + player, 1),
              it -> {
                answers.add(it);
                gold[player] += it instanceof Answer.Confirmed ? 1 : 0;
              });
      world.runForMs(5);
    }
    return answers;
  }
}
