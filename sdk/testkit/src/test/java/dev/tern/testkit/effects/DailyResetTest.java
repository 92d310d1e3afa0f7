package dev.tern.testkit.effects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resets that are lazy, are spread, or come as a crowd. */
final class DailyResetTest {
  private static final int LAZY = -1;

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(
          world,
          new Catalog(List.of(ChoresType.INSTANCE, SharedChoresType.INSTANCE)),
          Wiring.DIRECT);
  private final SimRegion home = cluster.start(new RegionShape("home", 1, 1, 1, 1 << 30));
  private final SimRegion abroad = cluster.start(new RegionShape("abroad", 1, 1, 1, 1 << 30));
  private final SimClient atHome = home.connect(CallerSettings.defaults());
  private final SimClient fromAbroad = abroad.connect(CallerSettings.defaults());
  private final LocalTime dawn;
  private final long dawnMs;

  DailyResetTest() {
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
    Instant now = ChoresType.NOW.decode(confirm(atHome, ChoresRef.Requests.now("clock")));
    dawn = LocalTime.ofInstant(now.plusSeconds(60), ZoneOffset.UTC).withNano(0);
    dawnMs = world.millis() + 60_000 - now.toEpochMilli() % 1000;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "query",
        "update",
        "letter",
        "move",
        "crash",
        "trade",
        "own trade",
        "trade from abroad"
      })
  void aLazyOneWakesNobodyAndRunsBeforeTheNext(String event) {
    confirm(atHome, ChoresRef.Requests.resetDaily("c", dawn, LAZY));
    confirm(atHome, ChoresRef.Requests.finishOne("c"));
    assertThat(read(ChoresRef.Requests.done("c"))).isOne();
    runUntilAfterDawnMs(30_000);
    assertThat(cluster.count(HostStats.Event.ALARM_RUNG)).isZero();

    switch (event) {
      case "update" -> confirm(atHome, ChoresRef.Requests.finishOne("c"));
      case "letter" -> confirm(atHome, ChoresRef.Requests.tellToFinishOne("sender", "c"));
      case "move" -> confirm(fromAbroad, ChoresRef.Requests.finishOne("c").withMoveHere());
      case "trade" -> confirm(atHome, ChoresRef.Requests.finishOneWith("other", "c"));
      case "own trade" -> confirm(atHome, ChoresRef.Requests.finishOneWith("c", "other"));
      case "trade from abroad" ->
          confirm(fromAbroad, ChoresRef.Requests.finishOneWith("other", "c"));
      case "crash" -> {
        home.nodes().forEach(SimNode::crash);
        home.nodes().forEach(SimNode::start);
      }
      default -> {}
    }
    world.runForMs(10_000);

    assertThat(read(ChoresRef.Requests.done("c"))).isEqualTo(event.matches("query|crash") ? 0 : 1);
    assertThat(read(ChoresRef.Requests.resets("c"))).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {-40_000, 5000})
  void andOnceAtTheHeirOfARegionThatLeaves(int afterDawnMs) {
    confirm(fromAbroad, ChoresRef.Requests.resetDaily("c", dawn, LAZY));
    confirm(fromAbroad, ChoresRef.Requests.finishOne("c"));
    runUntilAfterDawnMs(afterDawnMs);

    abroad.nodes().getFirst().requestLeave("home");
    assertThat(world.runUntil(() -> abroad.is(Topology.Standing.LEFT), 30_000)).isTrue();
    abroad.destroy();
    runUntilAfterDawnMs(40_000);
    confirm(atHome, ChoresRef.Requests.finishOne("c"));

    assertThat(read(ChoresRef.Requests.done("c"))).isOne();
    assertThat(read(ChoresRef.Requests.resets("c"))).isOne();
  }

  @Test
  void oneThatIsMadeLazyKeepsItsTime() {
    confirm(atHome, ChoresRef.Requests.resetDaily("c", dawn, 0));
    confirm(atHome, ChoresRef.Requests.resetDaily("c", dawn, LAZY));
    runUntilAfterDawnMs(5000);
    assertThat(fired()).isZero();

    confirm(atHome, ChoresRef.Requests.resetDaily("c", dawn, LAZY));
    assertThat(read(ChoresRef.Requests.resets("c"))).isOne();
  }

  @Test
  void oneThatAWrongClockDatedGoesOnFromTheRightTime() {
    cluster.nodes().forEach(it -> it.process().stepWallClock(Duration.ofDays(30).toMillis()));
    world.runForMs(80_000);
    confirm(atHome, ChoresRef.Requests.resetDaily("c", dawn.plusMinutes(3), LAZY));
    cluster.nodes().forEach(it -> it.process().stepWallClock(-Duration.ofDays(30).toMillis()));
    world.runForMs(80_000);
    assertThat(read(ChoresRef.Requests.resets("c"))).isZero();

    runUntilAfterDawnMs(190_000);
    assertThat(read(ChoresRef.Requests.resets("c"))).isOne();
  }

  @Test
  void aSharedActorsIsOnTime() {
    confirm(atHome, SharedChoresRef.Requests.resetLazily("s", Duration.ofSeconds(20)));
    confirm(fromAbroad, SharedChoresRef.Requests.finishOne("s"));
    world.runForMs(22_000);

    assertThat(ChoresType.DONE.decode(confirm(fromAbroad, SharedChoresRef.Requests.done("s"))))
        .isZero();
  }

  @Test
  void spreadOnesComeEvenlyAndBeforeTheirActorsCalls() {
    confirm(atHome, ChoresRef.Requests.enrol("all", 200, dawn, 100));
    runUntilAfterDawnMs(50_000);
    assertThat(fired()).isBetween(70L, 130L);

    for (int i = 0; i < 20; i++) {
      assertThat(read(ChoresRef.Requests.resets("p" + i))).isOne();
    }
    runUntilAfterDawnMs(101_000);
    assertThat(fired()).isEqualTo(200);
  }

  @Test
  void aCrowdGivesWayToCallsAndHoldsUpNoOtherReminder() {
    int crowd = 8000;
    confirm(atHome, ChoresRef.Requests.enrol("all", crowd, dawn, 0));
    for (int i = 0; i < 10; i++) {
      confirm(
          atHome,
          ChoresRef.Requests.resetAfter(
              "c" + i, Duration.ofMillis(dawnMs + 500 - world.millis()), 1));
    }
    runUntilAfterDawnMs(-100);
    while (world.millis() < dawnMs + 1500) {
      confirm(atHome, ChoresRef.Requests.finishOne("bystander"));
    }
    assertThat(fired()).isBetween(100L, crowd / 2L);
    assertThat(overdueMs()).isBetween(1400L, 1700L);
    for (int i = 0; i < 10; i++) {
      ActorId other = ActorId.of(ChoresType.INSTANCE.id(), "c" + i);
      assertThat(home.store().keys(other.shard(), Arrays.copyOf(StoreKeys.alarms(0), 1)))
          .noneMatch(
              key ->
                  key.length > StoreKeys.alarms(0).length
                      && StoreKeys.actorOfAlarm(key).equals(other));
    }

    world.runForMs(3000);
    assertThat(fired()).isEqualTo(crowd + 10);
    assertThat(overdueMs()).isZero();
  }

  private long overdueMs() {
    return home.nodes().getFirst().hosts().getFirst().remindersOverdueMs();
  }

  private long fired() {
    return cluster.count(HostStats.Event.REMINDER_FIRED);
  }

  private void runUntilAfterDawnMs(long ms) {
    world.runForMs(dawnMs + ms - world.millis());
  }

  private int read(Request query) {
    return ChoresType.DONE.decode(confirm(atHome, query));
  }

  private byte[] confirm(SimClient client, Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().callOnce(request, true, answers::add);
    world.runUntil(() -> !answers.isEmpty(), 2000);
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Confirmed.class);
    return Objects.requireNonNull(((Answer.Confirmed) answers.getFirst()).result());
  }
}
