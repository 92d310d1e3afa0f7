package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A western node stops in good order, and drops what is on its way to the shards that it had. */
final class StoppingHostTest {
  private static final int CALLS = 60;

  /** The tasks take up to 540 ms, and what goes unanswered is repeated after 800. */
  private static final CallerSettings NO_TIME_FOR_A_REPEAT =
      CallerSettings.withinHost().withDeadlineMs(1000);

  private World world;
  private SimRegion west;
  private SimRegion east;
  private SimClient inWest;
  private SimClient inEast;

  @BeforeEach
  void settleTheActors() {
    settleTheActors(1);
  }

  private void settleTheActors(long seed) {
    world = new World(seed);
    Catalog build = new Catalog(List.of(TreasuryType.INSTANCE, MultiProbeType.INSTANCE));
    SimCluster cluster = new SimCluster(world, build, Wiring.DIRECT);
    west = cluster.start(new RegionShape("west", 3, 1, 1, 1 << 24));
    east = cluster.start(new RegionShape("east", 1, 1, 1, 1 << 24));
    inWest = west.connect(NO_TIME_FOR_A_REPEAT);
    inEast = east.connect(NO_TIME_FOR_A_REPEAT);
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(8000);
    for (int i = 0; i < CALLS; i++) {
      inWest.caller().call(MultiProbeRef.Requests.append("register" + i, 0, 0), _ -> {});
      inWest.caller().call(TreasuryRef.Requests.change("western" + i, 0), _ -> {});
      inEast.caller().call(TreasuryRef.Requests.change("eastern" + i, 0), _ -> {});
    }
    world.runForMs(3000);
    for (int i = 0; i < CALLS; i++) {
      inEast.caller().call(MultiProbeRef.Requests.append("register" + i, 0, 0), _ -> {});
      inEast.caller().call(TreasuryRef.Requests.balance("western" + i), _ -> {});
      inWest.caller().call(TreasuryRef.Requests.balance("eastern" + i), _ -> {});
    }
    world.runForMs(3000);
  }

  @Test
  void aTaskWhoseUpdateIsOnItsWayToASequencerIsServed() {
    assertServedAsANodeStops(inEast, StoppingHostTest::payWest);
  }

  @Test
  void soIsOneWhoseActorIsOnItsWayToTheNode() {
    assertServedAsANodeStops(
        inWest,
        i ->
            TreasuryRef.Requests.payInTurn(
                    "eastern" + i,
                    "eastern" + (i + 1) % CALLS,
                    "register" + i,
                    "eastern" + (i + 2) % CALLS)
                .withMoveHere());
  }

  @Test
  void aTaskThatNeedsMostOfItsTimeIsServedWhileNoNodeStops() {
    assertServed(hurriedClient(), StoppingHostTest::payWest, () -> {});
  }

  /** All are served under some seeds, and which those are changes with the code. */
  @Test
  @ExpectedToFail("P-13")
  void andAsOneDoes() {
    for (int seed = 1; seed <= 12; seed++) {
      settleTheActors(seed);
      assertServedAsANodeStops(hurriedClient(), StoppingHostTest::payWest);
    }
  }

  @Test
  void andEachEndsAllTheSameThoughNobodyRetriesIt() {
    SimClient client = hurriedClient();
    List<Long> before = balancesInWest();
    for (int i = 0; i < CALLS; i++) {
      client.caller().call(payWest(i), _ -> {});
      if (i == CALLS / 2) {
        east.nodes().getFirst().stop();
      }
      world.runForMs(20);
    }
    world.runForMs(10_000);
    east.nodes().getFirst().start();
    world.runForMs(30_000);

    List<Long> after = balancesInWest();
    assertThat(IntStream.range(0, CALLS).mapToObj(i -> after.get(i) - before.get(i)))
        .contains(2L)
        .isSubsetOf(0L, 2L);
  }

  private List<Long> balancesInWest() {
    Long[] found = new Long[CALLS];
    for (int i = 0; i < CALLS; i++) {
      int at = i;
      inWest
          .caller()
          .call(
              TreasuryRef.Requests.balance("western" + i),
              it ->
                  found[at] =
                      TreasuryType.BALANCE.decode(
                          Objects.requireNonNull(((Answer.Confirmed) it).result())));
    }
    world.runForMs(2000);
    return List.of(found);
  }

  private SimClient hurriedClient() {
    SimClient client = east.connect(CallerSettings.withinHost().withDeadlineMs(650));
    world.runForMs(1000);
    return client;
  }

  private static Request payWest(int i) {
    return TreasuryRef.Requests.payInTurn(
        "eastern" + i, "western" + i, "register" + i, "western" + i);
  }

  private void assertServedAsANodeStops(SimClient client, IntFunction<Request> task) {
    assertServed(client, task, west.nodes().getLast()::stop);
  }

  private void assertServed(SimClient client, IntFunction<Request> task, Runnable halfway) {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < CALLS; i++) {
      client.caller().call(task.apply(i).withIdempotencyKey("once"), answers::add);
      if (i == CALLS / 2) {
        halfway.run();
      }
      world.runForMs(20);
    }
    world.runForMs(2000);

    assertThat(answers)
        .hasSize(CALLS)
        .filteredOn(it -> !(it instanceof Answer.Confirmed))
        .isEmpty();
  }
}
