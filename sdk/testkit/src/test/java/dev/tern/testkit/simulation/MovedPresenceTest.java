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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** C9401: a shard that its host hands over has had no outage, so presence keeps its times. */
final class MovedPresenceTest {
  private static final int INNS = 120;
  private static final long GAP_MS = 125;

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(world, new Catalog(List.of(InnType.INSTANCE)), Wiring.DIRECT);
  private final SimRegion west = cluster.start(new RegionShape("west", 3, 1, 1, 1 << 20));
  private final SimClient client = west.connect(CallerSettings.defaults());
  private final Map<String, Long> leftAtMs = new HashMap<>();

  @Test
  void thoseWhoGoAroundAHandoverLeaveOnTimeAndTheOthersStay() {
    assertThat(cluster.awaitReady(10_000)).isTrue();
    List<Runnable> stops = new ArrayList<>();
    for (int i = 0; i < INNS; i++) {
      String inn = "inn" + i;
      stops.add(client.caller().watch(InnRef.Requests.attend(inn, "ana"), _ -> {}));
      client.caller().watch(InnRef.Requests.attend(inn, "bo"), _ -> {});
      client.caller().watch(InnRef.Requests.history(inn), it -> noteLeaves(inn, it));
    }
    world.runForMs(30_000);

    long firstMs = world.millis();
    for (int i = 0; i < INNS; i++) {
      stops.get(i).run();
      if (i * GAP_MS == 13_000) {
        west.nodes().getLast().stop();
      }
      world.runForMs(GAP_MS);
    }
    world.runForMs(30_000);

    assertThat(leftAtMs).hasSize(INNS);
    for (int i = 0; i < INNS; i++) {
      assertThat(leftAtMs.get("inn" + i + ": ana left") - firstMs - i * GAP_MS)
          .isBetween(7000L, 12_000L);
    }
  }

  private void noteLeaves(String inn, Answer value) {
    byte[] history = Objects.requireNonNull(((Answer.Confirmed) value).result());
    InnType.HISTORY.decode(history).stream()
        .filter(it -> it.endsWith("left"))
        .forEach(it -> leftAtMs.putIfAbsent(inn + ": " + it, world.millis()));
  }
}
