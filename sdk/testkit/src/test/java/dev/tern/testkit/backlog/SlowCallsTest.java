package dev.tern.testkit.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Loop;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Calls that keep the run limit, and are more than three nodes have time for. */
final class SlowCallsTest {
  private static final int SECONDS = 10;
  private static final int CHEAP_CALLS = 20 * SECONDS;

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(
          world,
          new Catalog(List.of(KilnType.INSTANCE, SharedKilnType.INSTANCE, GazetteerType.INSTANCE)),
          new Wiring() {
            @Override
            public Store store(Store store, Loop loop) {
              Effort.LOOPS.add(loop);
              return store;
            }
          });
  private final SimRegion region = cluster.start(new RegionShape("home", 3, 1, 1, 3L << 30));
  private final SimClient heavy = region.connect(CallerSettings.defaults());
  private final SimClient light = region.connect(CallerSettings.defaults());
  private final List<Long> cheapWaitsMs = new ArrayList<>();
  private long shardsOpened;
  private int sent;
  private int confirmed;

  @BeforeEach
  void runsTakeTime() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(5000);
    cluster.nodes().forEach(node -> node.process().starve(600_000, Effort.READING_NANOS));
    shardsOpened = cluster.count(HostStats.Event.SHARD_OPENED);
  }

  @AfterEach
  void forgetTheLoops() {
    Effort.LOOPS.clear();
  }

  @Test
  void burstsAtOneActorDoNotHoldUpTheSameMethodOfOthers() {
    for (int i = 0; i < 55; i++) {
      keepCalling(_ -> KilnRef.Requests.fire("rogue", 300));
    }

    callCheaply(i -> KilnRef.Requests.fire("player-" + i % 30, 0));

    assertOthersWereServed();
    assertThat(confirmed).isPositive();
  }

  @ParameterizedTest(name = "{0} of {1} ms, on {2} actors")
  @CsvSource({
    "updates, 250, 40",
    "updates, 250, 1000000",
    "updates, 60, 1000000",
    "keyed updates, 250, 40",
    "queries, 250, 40",
    "queries of copies, 250, 40",
    "tasks, 250, 40"
  })
  void aFloodIsServedInPartAndOtherMethodsInFull(String kind, int ms, int actors) {
    for (int i = 0; i < 42; i++) {
      keepCalling(
          n -> {
            Request update = KilnRef.Requests.fire("slow-" + n % actors, ms);
            return switch (kind) {
              case "updates" -> update;
              case "queries" -> KilnRef.Requests.inspect(update.key(), ms);
              case "queries of copies" -> SharedKilnRef.Requests.inspect(update.key(), ms);
              case "tasks" -> KilnRef.Requests.plan(update.key(), ms);
              default -> update.withIdempotencyKey("k" + n);
            };
          });
    }

    callCheaply(i -> KilnRef.Requests.stoke("player-" + i % 30));

    assertOthersWereServed();
    assertThat(confirmed)
        .as("a third of what there is time for")
        .isGreaterThan(SECONDS * 1000 / ms);
  }

  @Test
  void aFloodOfTasksWhoseSecondStepIsSlowLeavesOthersServed() {
    for (int i = 0; i < 42; i++) {
      keepCalling(n -> KilnRef.Requests.planLater("slow-" + n % 40, 390));
    }

    callCheaply(i -> KilnRef.Requests.stoke("player-" + i % 30));

    assertOthersWereServed();
  }

  /** Their sequencers run them again. */
  @Test
  void aFloodOfMultiInstanceUpdatesLeavesOthersServed() {
    for (int i = 0; i < 42; i++) {
      keepCalling(n -> SharedKilnRef.Requests.fire("slow-" + n % 40, 390));
    }

    callCheaply(i -> KilnRef.Requests.stoke("player-" + i % 30));

    assertOthersWereServed();
  }

  @Test
  void aRunThatEndsInAMethodWhichIsSlowElsewhereCostsNoShard() {
    List<Answer> verdicts = new ArrayList<>();

    for (int i = 0; i < 60; i++) {
      heavy.caller().call(SharedKilnRef.Requests.fire("slow-" + i % 20, 60), _ -> {});
      world.runForMs(60 + i);
      for (Request update :
          List.of(
              SharedKilnRef.Requests.stoke("main", 2),
              SharedKilnRef.Requests.stoke("main", 0),
              SharedKilnRef.Requests.fire("main", 0))) {
        light.caller().call(update, verdicts::add);
      }
      world.runForMs(150);
    }
    world.runForMs(5000);

    assertThat(cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
    assertThat(verdicts).filteredOn(Answer.Confirmed.class::isInstance).hasSize(180);
  }

  @Test
  void slowCallsThatComeOneAtATimeAreAllServed() {
    keepCalling(_ -> KilnRef.Requests.fire("patient", 300));

    world.runForMs(SECONDS * 1000);

    assertThat(confirmed).isEqualTo(sent - 1).isGreaterThan(2 * SECONDS);
  }

  @Test
  void aLetterThatLeavesAStateWhoseLoadIsStoppedCostsNoShard() {
    heavy.caller().call(GazetteerRef.Requests.enlargeOther("sender", "receiver"), _ -> {});

    callCheaply(i -> KilnRef.Requests.stoke("player-" + i % 30));

    assertOthersWereServed();
    assertThat(cluster.count(HostStats.Event.RUN_CONVICTED)).isEqualTo(1);
    assertThat(cluster.count(HostStats.Event.STOPPED_AT_OWNER)).isEqualTo(2);
  }

  private void keepCalling(IntFunction<Request> request) {
    heavy
        .caller()
        .call(
            request.apply(sent++),
            answer -> {
              confirmed += answer instanceof Answer.Confirmed ? 1 : 0;
              world.after(10 * World.MS, () -> keepCalling(request));
            });
  }

  private void callCheaply(IntFunction<Request> request) {
    for (int i = 0; i < CHEAP_CALLS; i++) {
      long beganNanos = world.nanos();
      light
          .caller()
          .call(
              request.apply(i),
              answer -> {
                if (answer instanceof Answer.Confirmed) {
                  cheapWaitsMs.add((world.nanos() - beganNanos) / World.MS);
                }
              });
      world.runForMs(50);
    }
    int confirmedInTime = confirmed;
    world.runForMs(2000);
    confirmed = confirmedInTime;
  }

  private void assertOthersWereServed() {
    assertThat(cheapWaitsMs.size()).as("cheap calls confirmed").isEqualTo(CHEAP_CALLS);
    assertThat(cheapWaitsMs.stream().max(Long::compare).orElseThrow()).isLessThan(1500);
    assertThat(cluster.count(HostStats.Event.SHARD_OPENED)).isEqualTo(shardsOpened);
  }
}
