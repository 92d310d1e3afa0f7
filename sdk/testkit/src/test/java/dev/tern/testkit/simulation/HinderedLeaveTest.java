package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A region with many actors, shared ones too, leaves under load through a crash and a cut. */
final class HinderedLeaveTest {
  private static final int KEYS = 1000;

  private final List<List<Answer>> updates = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1, east", "2, south", "3, east", "4, south"})
  void itSaysWhatItWaitsForAndThenEndsWithNothingLost(long seed, String cutFrom) {
    World world = new World(seed);
    Catalog build = new Catalog(List.of(SingleProbeType.INSTANCE, MultiProbeType.INSTANCE));
    SimCluster cluster = new SimCluster(world, build, Wiring.DIRECT);
    SimRegion west = cluster.start(new RegionShape("west", 3, 1, 1, 1 << 24));
    cluster.start(new RegionShape("east", 1, 1, 1, 1 << 24));
    SimRegion south = cluster.start(new RegionShape("south", 1, 1, 1, 1 << 24));
    SimClient inWest = west.connect(CallerSettings.defaults());
    SimClient inSouth = south.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(8000);
    assertThat(versions(world, inWest, i -> SingleProbeRef.Requests.append("k" + i, 1, 0)))
        .containsOnly(1L);
    assertThat(versions(world, inWest, i -> MultiProbeRef.Requests.append("k" + i, 1, 0)))
        .containsOnly(1L);

    SimNode leaver = west.nodes().getFirst();
    leaver.requestLeave("east");
    SimLinks.Cut cut =
        (from, to) -> List.of(from.region(), to.region()).containsAll(List.of("west", cutFrom));
    updateShared(world, inSouth, KEYS / 4);
    west.nodes().getLast().crash();
    updateShared(world, inSouth, KEYS / 4);
    cluster.links().add(cut);
    updateShared(world, inSouth, KEYS / 2);
    world.runForMs(10_000);
    if (cutFrom.equals("east")) {
      assertThat(west.is(Standing.LEFT)).isFalse();
      assertThat(leaver.status().problem())
          .contains("cannot finish leaving", "heir is within reach");
    }

    cluster.links().remove(cut);
    assertThat(world.runUntil(() -> west.is(Standing.LEFT), 30_000))
        .as(() -> leaver.status().problem())
        .isTrue();
    west.destroy();
    world.runForMs(5000);
    assertThat(updates)
        .allSatisfy(it -> assertThat(it).last().isInstanceOf(Answer.Confirmed.class));
    assertThat(versions(world, inSouth, i -> SingleProbeRef.Requests.append("k" + i, 2, 0)))
        .containsOnly(2L);
    assertThat(versions(world, inSouth, i -> MultiProbeRef.Requests.append("k" + i, 3, 0)))
        .containsOnly(3L);
  }

  /** Updates the next so many shared actors, at 500 a second. */
  private void updateShared(World world, SimClient client, int count) {
    for (int i = 0; i < count; i++) {
      List<Answer> answers = new ArrayList<>();
      client.caller().call(MultiProbeRef.Requests.append("k" + updates.size(), 2, 0), answers::add);
      updates.add(answers);
      world.runForMs(2);
    }
  }

  /** The version that each key's update makes, or 0 if it is not confirmed. */
  private static long[] versions(World world, SimClient client, IntFunction<Request> update) {
    long[] versions = new long[KEYS];
    for (int i = 0; i < KEYS; i++) {
      int key = i;
      client
          .caller()
          .call(
              update.apply(i),
              answer -> versions[key] = answer instanceof Answer.Confirmed it ? it.version() : 0);
      world.runForMs(1);
    }
    world.runForMs(3000);
    return versions;
  }
}
