package dev.tern.testkit.effects;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.StateReader;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.state.StateRestore;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** No turn of any kind runs before a reminder that was due by its time, and none is starved. */
final class TurnGateTest {
  private static final String KEY = "keeper";

  private final List<String> faults = new ArrayList<>();
  private World world;
  private SimCluster cluster;
  private SimRegion home;
  private SimRegion abroad;
  private SimClient atHome;
  private SimClient fromAbroad;
  private int names;

  /** Of the single-instance keeper and the shared one, the turns that are known to be due. */
  private final int[] promisedTurns = new int[2];

  static LongStream seeds() {
    long first = Long.getLong("tern.gate.seed", 1);
    return LongStream.range(first, first + Long.getLong("tern.gate.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void underDrawnTurnsRemindersAndClocks(long seed) {
    start(seed);
    SplittableRandom random = world.random();
    if (random.nextBoolean()) {
      abroad.nodes().getFirst().process().stepWallClock(random.nextLong(-1900, 1900));
    }
    confirm(atHome, TimekeeperRef.Requests.planLazy(KEY));
    confirm(atHome, SharedTimekeeperRef.Requests.turns(KEY).withView(View.LATEST));
    confirm(fromAbroad, TimekeeperRef.Requests.turn("far", "call"));
    for (int round = 0; round < 8; round++) {
      if (world.chance(0.5)) {
        home.nodes().getFirst().process().starve(1500, random.nextLong(20_000, 400_000));
      }
      plan(random);
      for (int step = random.nextInt(60); step > 0; step--) {
        act(random);
        world.runForMs(random.nextLong(30));
      }
      world.runForMs(random.nextLong(3000));
    }
    world.runForMs(30_000);

    faults.addAll(
        TimekeeperType.FAULTS.decode(confirm(atHome, TimekeeperRef.Requests.faults(KEY))));
    Request ofShared = SharedTimekeeperRef.Requests.faults(KEY).withView(View.LATEST);
    faults.addAll(SharedTimekeeperType.FAULTS.decode(confirm(atHome, ofShared)));
    assertThat(faults).isEmpty();
    assertThat(turnsOfTheSingle()).isGreaterThanOrEqualTo(promisedTurns[0]);
    Request sharedTurns = SharedTimekeeperRef.Requests.turns(KEY).withView(View.LATEST);
    assertThat(SharedTimekeeperType.TURNS.decode(confirm(atHome, sharedTurns)))
        .isGreaterThanOrEqualTo(promisedTurns[1]);
  }

  @Test
  void slowChainsOfRemindersStarveNoKindOfTurn() {
    start(1);
    confirm(atHome, TimekeeperRef.Requests.plan(KEY, "chain", 3, 0, Integer.MAX_VALUE));
    home.nodes().getFirst().process().starve(60_000, 100_000);
    confirm(atHome, TimekeeperRef.Requests.plan(KEY, "more", 200, 0, Integer.MAX_VALUE));
    world.runForMs(500);

    confirm(atHome, TimekeeperRef.Requests.turn(KEY, "call"));
    confirm(atHome, TimekeeperRef.Requests.write("writer", KEY, false, 1));
    confirm(atHome, TimekeeperRef.Requests.startTimer(KEY, "timer", 10));
    confirm(atHome, TimekeeperRef.Requests.trade("broker", KEY, "other"));
    confirm(atHome, TimekeeperRef.Requests.trade("broker", "other", KEY));
    world.runForMs(3000);

    assertThat(turnsOfTheSingle()).isEqualTo(5);
  }

  @Test
  void lettersOfSendersWithOneHashDrawOtherNumbers() {
    start(1);
    Map<Integer, String> byHash = new HashMap<>();
    String first = null;
    String second = "";
    for (int i = 0; first == null; i++) {
      second = "player" + i;
      first = byHash.put(ActorId.of(TimekeeperType.INSTANCE.id(), second).hashCode(), second);
    }
    confirm(atHome, TimekeeperRef.Requests.turn(KEY, "call"));
    for (String sender : List.of(first, second)) {
      confirm(atHome, TimekeeperRef.Requests.turn(sender, "call"));
    }

    for (String sender : List.of(first, second)) {
      atHome.caller().call(TimekeeperRef.Requests.write(sender, KEY, false, 20), _ -> {});
    }
    world.runForMs(2000);

    assertThat(turnsOfTheSingle()).isEqualTo(41);
    assertThat(TimekeeperType.FAULTS.decode(confirm(atHome, TimekeeperRef.Requests.faults(KEY))))
        .isEmpty();
  }

  @Test
  void aLazyReminderKeepsNoAbsentActorFromExpiring() {
    start(1);
    confirm(atHome, LodgerRef.Requests.moveIn("absent"));
    confirm(atHome, LodgerRef.Requests.moveIn("back"));
    world.runForMs(25_000);
    assertThat(LodgerType.RESET.decode(confirm(atHome, LodgerRef.Requests.reset("back"))))
        .isEqualTo(2);

    world.runForMs(20_000);
    assertThat(cluster.count(HostStats.Event.ACTOR_DELETED)).isOne();
    world.runForMs(25_000);
    assertThat(cluster.count(HostStats.Event.ACTOR_DELETED)).isEqualTo(2);
    assertThat(cluster.count(HostStats.Event.REMINDER_FIRED)).isOne();
  }

  @Test
  void aResetThatIsOverdueErasesNoRestoredState() {
    start(1);
    confirm(atHome, ChoresRef.Requests.finishOne(KEY));
    ActorRow earlier = storedChores();
    resetLazilyInASecond();
    world.runForMs(3000);

    assertThat(answerTo(atHome, restoreOf(earlier))).isInstanceOf(Answer.Rejected.class);
    confirm(atHome, restoreOf(earlier));

    assertThat(ChoresType.DONE.decode(confirm(atHome, ChoresRef.Requests.done(KEY)))).isOne();
  }

  @Test
  void aResetThatWasOverdueRunsOnTheStateThatIsPutBack() {
    start(1);
    confirm(atHome, ChoresRef.Requests.finishOne(KEY));
    resetLazilyInASecond();
    world.runForMs(3000);
    ActorRow earlier = storedChores();
    confirm(atHome, ChoresRef.Requests.finishOne(KEY));

    confirm(atHome, restoreOf(earlier));

    assertThat(ChoresType.DONE.decode(confirm(atHome, ChoresRef.Requests.done(KEY)))).isZero();
    assertThat(ChoresType.RESETS.decode(confirm(atHome, ChoresRef.Requests.resets(KEY)))).isOne();
  }

  private void resetLazilyInASecond() {
    Instant now = ChoresType.NOW.decode(confirm(atHome, ChoresRef.Requests.now(KEY)));
    LocalTime soon = LocalTime.ofInstant(now.plusSeconds(2), ZoneOffset.UTC).withNano(0);
    confirm(atHome, ChoresRef.Requests.resetDaily(KEY, soon, -1));
  }

  private Request restoreOf(ActorRow earlier) {
    ActorRow present = storedChores();
    return new StateRestore(ChoresType.INSTANCE).request(present, earlier, present.version());
  }

  private ActorRow storedChores() {
    StateReader reader = new StateReader((query, then) -> atHome.caller().query(query, 0, then));
    CompletableFuture<ActorRow> row = reader.get(ChoresType.INSTANCE, KEY, true);
    assertThat(world.runUntil(row::isDone, 10_000)).isTrue();
    return row.join();
  }

  private void plan(SplittableRandom random) {
    int count = world.chance(0.3) ? random.nextInt(1, 1500) : random.nextInt(1, 40);
    long delayMs = random.nextLong(900);
    int again = count < 40 && world.chance(0.3) ? random.nextInt(40) : 0;
    String name = "r" + ++names + "-";
    atHome.caller().call(TimekeeperRef.Requests.plan(KEY, name, count, delayMs, again), _ -> {});
    anyClient()
        .caller()
        .call(SharedTimekeeperRef.Requests.plan(KEY, name, count, delayMs, again), _ -> {});
  }

  private void act(SplittableRandom random) {
    int letters = random.nextInt(1, 80);
    String other = world.chance(0.5) ? "far" : "near";
    switch (random.nextInt(10)) {
      case 0 -> call(TimekeeperRef.Requests.turn(KEY, "call"), 0, 1);
      case 1, 2 -> call(SharedTimekeeperRef.Requests.turn(KEY, "call"), 1, 1);
      case 3 -> call(TimekeeperRef.Requests.write(other, KEY, false, letters), 0, letters);
      case 4 -> call(TimekeeperRef.Requests.write(other, KEY, true, letters), 1, letters);
      case 5 -> call(TimekeeperRef.Requests.startTimer(KEY, "t" + ++names, 3L * letters), 0, 0);
      case 6 -> call(TimekeeperRef.Requests.trade("broker", KEY, other), 0, 1);
      case 7 -> call(TimekeeperRef.Requests.trade("broker", other, KEY), 0, 1);
      case 8 -> {
        Runnable stop =
            atHome.caller().watch(TimekeeperRef.Requests.attend(KEY, "p" + ++names), _ -> {});
        world.after(letters * 10L * World.MS, stop);
      }
      default ->
          anyClient()
              .caller()
              .call(
                  TimekeeperRef.Requests.faults(KEY),
                  answer -> {
                    if (answer instanceof Answer.Confirmed it) {
                      faults.addAll(TimekeeperType.FAULTS.decode(requireNonNull(it.result())));
                    }
                  });
    }
  }

  private void call(Request request, int keeper, int turns) {
    anyClient()
        .caller()
        .call(request, it -> promisedTurns[keeper] += it instanceof Answer.Confirmed ? turns : 0);
  }

  private SimClient anyClient() {
    return world.chance(0.5) ? atHome : fromAbroad;
  }

  private int turnsOfTheSingle() {
    return TimekeeperType.TURNS.decode(confirm(atHome, TimekeeperRef.Requests.turns(KEY)));
  }

  private void start(long seed) {
    world = new World(seed);
    Catalog build =
        new Catalog(
            List.of(
                TimekeeperType.INSTANCE,
                SharedTimekeeperType.INSTANCE,
                LodgerType.INSTANCE,
                ChoresType.INSTANCE));
    cluster = new SimCluster(world, build, Wiring.DIRECT);
    home = cluster.start(new RegionShape("home", 1, 1, 1, 1 << 30));
    abroad = cluster.start(new RegionShape("abroad", 1, 1, 1, 1 << 30));
    atHome = home.connect(CallerSettings.defaults());
    fromAbroad = abroad.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
  }

  private Answer answerTo(SimClient client, Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().callOnce(request, true, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 3000)).isTrue();
    return answers.getFirst();
  }

  private byte[] confirm(SimClient client, Request request) {
    Answer answer = answerTo(client, request);
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return requireNonNull(((Answer.Confirmed) answer).result());
  }
}
