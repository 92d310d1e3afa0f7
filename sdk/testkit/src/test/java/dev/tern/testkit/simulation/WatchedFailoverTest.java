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
import dev.tern.testkit.rooms.MultiRoomRef;
import dev.tern.testkit.rooms.MultiRoomType;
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
  private static final int LOBBIES = 60;

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(
          world, new Catalog(List.of(InnType.INSTANCE, MultiRoomType.INSTANCE)), Wiring.DIRECT);
  private final SimRegion west = cluster.start(new RegionShape("west", 3, 1, 1, 1 << 28));
  private final SimRegion east = cluster.start(new RegionShape("east", 1, 1, 1, 1 << 28));
  private final SimClient abroad = east.connect(CallerSettings.defaults());
  private final SimClient gateway = west.connect(CallerSettings.defaults());
  private final long[] gold = new long[PLAYERS];
  private final long[] shown = new long[PLAYERS];

  @Test
  void callsAreServedAndWatchesCatchUp() {
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
    for (int i = 0; i < LOBBIES; i++) {
      abroad.caller().call(MultiRoomRef.Requests.touch("lobby" + i), _ -> {});
    }
    for (int i = 0; i < PLAYERS; i++) {
      join(i);
      world.runForMs(1);
    }
    world.runForMs(5000);
    west.nodes().forEach(it -> it.process().starve(60_000, 130_000));

    List<List<Answer>> underWay = updateLobbies();
    west.nodes().getLast().crash();
    play(20_000);
    assertThat(underWay)
        .filteredOn(it -> !it.isEmpty() && it.getFirst() instanceof Answer.Tentative)
        .isNotEmpty()
        .allMatch(it -> it.size() == 2, "has had its verdict");
    List<Answer> later = play(5000);
    world.runForMs(5000);

    assertThat(later).hasSize(1000).hasOnlyElementsOfType(Answer.Confirmed.class);
    Arrays.setAll(gold, i -> Math.max(0, gold[i] - shown[i]));
    assertThat(gold).as("what no watch has shown").containsOnly(0);
  }

  /** Returns each update's answers, as soon as all have had their first. */
  private List<List<Answer>> updateLobbies() {
    cluster.links().delayByMs(100);
    List<List<Answer>> calls = new ArrayList<>();
    for (int i = 0; i < LOBBIES; i++) {
      List<Answer> answers = new ArrayList<>();
      calls.add(answers);
      gateway
          .caller()
          .call(MultiRoomRef.Requests.touch("lobby" + i).withIdempotencyKey("k" + i), answers::add);
    }
    assertThat(world.runUntil(() -> calls.stream().noneMatch(List::isEmpty), 2000)).isTrue();
    return calls;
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
