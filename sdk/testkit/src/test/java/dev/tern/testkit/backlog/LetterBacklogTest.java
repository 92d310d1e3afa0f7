package dev.tern.testkit.backlog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Loop;
import dev.tern.core.schema.Catalog;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ten seconds of sound work fall due at once, on three nodes. */
final class LetterBacklogTest {
  private final World world = new World(1);

  @ParameterizedTest(name = "{1} jobs for each of {0} actors, by reminders: {2}")
  @CsvSource({"1, 2000, false", "250, 8, false", "125, 16, true"})
  void allOfItIsDoneAndNoOtherActorWaitsLong(int forges, int jobsEach, boolean later) {
    SimCluster cluster = start();
    SimClient client = cluster.regions().getFirst().connect(CallerSettings.defaults());
    world.runForMs(3000);
    cluster.nodes().forEach(node -> node.process().starve(600_000, Effort.READING_NANOS));

    client.caller().call(ForgeRef.Requests.order("sender", forges, jobsEach, later), _ -> {});
    List<Long> waitsMs = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      long beganNanos = world.nanos();
      client
          .caller()
          .call(
              SingleProbeRef.Requests.append("player-" + i % 30, i, 0),
              answer -> {
                if (answer instanceof Answer.Confirmed) {
                  waitsMs.add((world.nanos() - beganNanos) / World.MS);
                }
              });
      world.runForMs(50);
    }
    List<Answer> counts = new ArrayList<>();
    for (int forge = 0; forge < forges; forge++) {
      client.caller().call(ForgeRef.Requests.jobs("forge-" + forge), counts::add);
      world.runForMs(1);
    }
    world.runForMs(3000);

    assertThat(waitsMs.size()).as("players' updates confirmed").isEqualTo(600);
    assertThat(waitsMs.stream().max(Long::compare).orElseThrow()).isLessThan(600);
    assertThat(counts.stream().map(LetterBacklogTest::jobs))
        .hasSize(forges)
        .containsOnly((long) jobsEach);
  }

  private SimCluster start() {
    Effort.LOOPS.clear();
    Wiring wiring =
        new Wiring() {
          @Override
          public Store store(Store store, Loop loop) {
            Effort.LOOPS.add(loop);
            return store;
          }
        };
    Catalog catalog = new Catalog(List.of(ForgeType.INSTANCE, SingleProbeType.INSTANCE));
    SimCluster cluster = new SimCluster(world, catalog, wiring);
    cluster.start(new RegionShape("home", 3, 1, 1, 3L << 30));
    assertThat(cluster.awaitReady(20_000)).isTrue();
    return cluster;
  }

  private static long jobs(Answer answer) {
    return ForgeType.JOBS.decode(requireNonNull(((Answer.Confirmed) answer).result()));
  }
}
