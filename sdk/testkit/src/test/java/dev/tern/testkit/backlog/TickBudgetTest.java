package dev.tern.testkit.backlog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Actors with ticks, timers and reminders, whose states are twice what three nodes hold. */
final class TickBudgetTest {
  private static final int MEMORY_BYTES = 12 << 20;
  private static final int MAP_BYTES = 100_000;
  private static final int REALMS = 750;

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(world, new Catalog(List.of(RealmType.INSTANCE)), new Wiring() {});
  private final SimRegion region = cluster.start(new RegionShape("home", 3, 1, 1, MEMORY_BYTES));
  private final SimClient client = region.connect(CallerSettings.defaults());
  private long mostAwakeBytes;

  @BeforeEach
  void start() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(5000);
  }

  /** So small a host may pass its memory by the sixteen loads that any host has under way. */
  @AfterEach
  void noNodeHeldMoreAwakeThanFit() {
    assertThat(mostAwakeBytes).isLessThan(MEMORY_BYTES + 16L * 4 * MAP_BYTES);
  }

  @Test
  void ticksBeyondTheBudgetGoOnAndLeaveRoomForASmallOne() {
    callAll(key -> RealmRef.Requests.tickEvery(key, 9000, MAP_BYTES));
    call(RealmRef.Requests.tickEvery("small", 50, 0));

    assertThat(turnsIn(20_000)).allSatisfy(it -> assertThat(it).isBetween(2, 4));
    assertKeepsItsRate("small");
  }

  /** A set of one takes over 150 bytes of heap, and three when it is stored. */
  @Test
  void anActorOfManySmallCollectionsCountsForWhatTheyTake() {
    callAll(key -> RealmRef.Requests.tileAndTick(key, 1000));

    long keptAwake = REALMS - cluster.count(HostStats.Event.TICK_PUT_AWAY);
    assertThat(keptAwake * 1000 * 150).isBetween(MEMORY_BYTES / 3L, (long) MEMORY_BYTES);
  }

  @Test
  void anActorThatGrowsWhileItTicksIsCountedAnew() {
    callAll(key -> RealmRef.Requests.tickEvery(key, 9000, 0));
    callAll(key -> RealmRef.Requests.grow(key, MAP_BYTES));

    assertThat(turnsIn(10_000)).allMatch(it -> it > 0);
  }

  @Test
  void aTickThatWasSlowedHasItsRateAgainOnceThereIsRoom() {
    callAll(key -> RealmRef.Requests.tickEvery(key, 9000, MAP_BYTES));
    call(RealmRef.Requests.tickEvery("last", 50, MAP_BYTES));
    runForMs(5000);
    assertThat(turnsOf("last")).isBetween(4, 6);

    callAll(RealmRef.Requests::stop);

    assertKeepsItsRate("last");
  }

  @ParameterizedTest
  @ValueSource(ints = {9000, 15_000})
  void whatIsOverdueAfterARestartIsWokenAFewAtATime(int periodMs) {
    callAll(key -> RealmRef.Requests.tickEvery(key, periodMs, MAP_BYTES));
    List<Integer> before = turns();

    region.nodes().forEach(SimNode::crash);
    world.runForMs(20_000);
    region.nodes().forEach(SimNode::start);
    runForMs(20_000 + periodMs);

    assertThat(turnsSince(before)).allMatch(it -> it >= 2);
  }

  @Test
  void aHostPutsAwayTheTicksThatItInheritsAndHasNoRoomFor() {
    callAll(key -> RealmRef.Requests.tickEvery(key, 9000, MAP_BYTES));
    SimNode heir = region.nodes().getFirst();
    List<Integer> before = turns();

    region.nodes().stream().skip(1).forEach(SimNode::stop);
    runForMs(30_000);

    assertThat(fewestAwakeBytesInASecond(heir)).isBetween(1L, MEMORY_BYTES / 2L);
    assertThat(turnsSince(before)).allMatch(it -> it >= 3);
  }

  @Test
  void timersBeyondTheBudgetFireOnceAndInTime() {
    callAll(key -> RealmRef.Requests.turnIn(key, 60_000, key.endsWith("0") ? MAP_BYTES : 0));
    callAll(key -> RealmRef.Requests.grow(key, MAP_BYTES));
    assertThat(turns()).containsOnly(0);

    assertThat(turnsIn(60_000)).containsOnly(1);
  }

  private void assertKeepsItsRate(String key) {
    runForMs(1500);
    int before = turnsOf(key);
    runForMs(5000);
    assertThat(turnsOf(key) - before).isBetween(99, 102);
  }

  private long fewestAwakeBytesInASecond(SimNode node) {
    long fewest = Long.MAX_VALUE;
    for (int ms = 0; ms < 1000; ms += 5) {
      runForMs(5);
      fewest = Math.min(fewest, node.awakeBytes());
    }
    return fewest;
  }

  private List<Integer> turnsIn(int ms) {
    List<Integer> before = turns();
    runForMs(ms);
    return turnsSince(before);
  }

  private List<Integer> turnsSince(List<Integer> before) {
    List<Integer> now = turns();
    return IntStream.range(0, REALMS).mapToObj(i -> now.get(i) - before.get(i)).toList();
  }

  private List<Integer> turns() {
    return IntStream.range(0, REALMS).mapToObj(i -> turnsOf("r" + i)).toList();
  }

  private int turnsOf(String key) {
    return new Input(requireNonNull(call(RealmRef.Requests.turns(key)).result())).readInt();
  }

  private void callAll(Function<String, Request> request) {
    IntStream.range(0, REALMS).forEach(i -> call(request.apply("r" + i)));
  }

  private Answer.Confirmed call(Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(request, answers::add);
    while (answers.isEmpty()) {
      runForMs(5);
    }
    assertThat(answers.getFirst()).isInstanceOf(Answer.Confirmed.class);
    return (Answer.Confirmed) answers.getFirst();
  }

  private void runForMs(int ms) {
    for (int i = 0; i < ms; i += 5) {
      world.runForMs(5);
      region.nodes().forEach(it -> mostAwakeBytes = Math.max(mostAwakeBytes, it.awakeBytes()));
    }
  }
}
