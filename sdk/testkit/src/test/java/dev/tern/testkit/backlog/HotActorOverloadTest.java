package dev.tern.testkit.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.LackOfTime;
import dev.tern.core.caller.Caller;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.host.HostSettings;
import dev.tern.core.port.Loop;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats.Event;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One actor, whose updates take a millisecond each, is sent far more than it can run. */
final class HotActorOverloadTest {
  private static final Request SHARED = SharedKilnRef.Requests.fire("hot", 1);
  private static final Request SINGLE = KilnRef.Requests.fire("hot", 1);
  private static final int CALM = 300;
  private static final int SURGE = 3000;

  /** The first answers to some calls. */
  private static final class Tally {
    final List<Answer> answers = new ArrayList<>();

    Consumer<Answer> listener() {
      boolean[] answered = {false};
      return answer -> {
        if (!answered[0]) {
          answered[0] = true;
          answers.add(answer);
        }
      };
    }

    long served() {
      return count(Answer.Tentative.class) + count(Answer.Confirmed.class);
    }

    long count(Class<? extends Answer> kind) {
      return answers.stream().filter(kind::isInstance).count();
    }
  }

  private long workBytes;
  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(
          world,
          new Catalog(List.of(KilnType.INSTANCE, SharedKilnType.INSTANCE)),
          new Wiring() {
            @Override
            public HostSettings settings(HostSettings defaults) {
              return workBytes == 0 ? defaults : defaults.withWorkBytes(workBytes);
            }

            @Override
            public Store store(Store store, Loop loop) {
              Effort.LOOPS.add(loop);
              return store;
            }
          });
  private final SimRegion region = cluster.start(new RegionShape("home", 3, 1, 1, 3L << 30));
  private final SimClient gateway = region.connect(CallerSettings.withinHost());
  private long players;

  @BeforeEach
  void runsTakeTime() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(5000);
    gateway.caller().call(SHARED, _ -> {});
    gateway.caller().call(SINGLE, _ -> {});
    world.runForMs(2000);
    cluster.nodes().forEach(node -> node.process().starve(600_000, Effort.READING_NANOS));
  }

  @AfterEach
  void forgetTheLoops() {
    Effort.LOOPS.clear();
  }

  /** They come in runs, which a copy serves in slices. */
  @Test
  void aCopyRefusesWhatItCannotRunInTimeAndServesTheRestPromptly() {
    long shardsOpened = cluster.count(Event.SHARD_OPENED);
    offer(SURGE, 2, to -> gateway.caller().call(SHARED, gateway.caller().newStream(), to));
    List<Long> waitsMs = new ArrayList<>();

    Tally surge =
        offer(
            SURGE,
            5,
            to -> {
              long madeMs = world.millis();
              gateway
                  .caller()
                  .call(
                      SHARED,
                      gateway.caller().newStream(),
                      to.andThen(
                          answer -> {
                            if (answer instanceof Answer.Tentative) {
                              waitsMs.add(world.millis() - madeMs);
                            }
                          }));
            });
    world.runForMs(2000);

    assertThat(surge.served()).isGreaterThan(5 * CALM * 8 / 10);
    assertThat(surge.count(Answer.InDoubt.class)).isZero();
    assertThat(waitsMs.stream().sorted().toList().get(waitsMs.size() / 2)).isLessThan(500);
    assertThat(cluster.count(Event.SHARD_OPENED)).isEqualTo(shardsOpened);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGatewayPassesOnLittleMoreThanIsFinishedAndAllIsWellSoonAfter(boolean shared) {
    gateway.caller().boundOverloadedActors();
    Consumer<Consumer<Answer>> call =
        to -> gateway.caller().call(shared ? SHARED : SINGLE, gateway.caller().newStream(), to);
    offer(SURGE, 2, call);
    long attemptsBefore = cluster.count(Event.CALL);

    Tally surge = offer(SURGE, 10, call);
    long attempts = cluster.count(Event.CALL) - attemptsBefore;
    offer(CALM, 1, call);
    Tally after = offer(CALM, 3, call);
    world.runForMs(2000);

    assertThat(surge.served()).isGreaterThan(10 * CALM);
    assertThat(surge.count(Answer.InDoubt.class)).isZero();
    assertThat(attempts).isLessThan(2 * surge.served());
    assertThat(after.served()).isEqualTo(3 * CALM);
  }

  /** So do cheap calls with all the memory that a host ever gives them. */
  @ParameterizedTest
  @ValueSource(ints = {192, 256, 384})
  void alsoWhereTheLineFillsTheMemoryForCallsBeforeAnyIsLate(int workKib) {
    workBytes = 1024L * workKib;
    var before = List.copyOf(Effort.LOOPS);
    for (SimNode node : region.nodes()) {
      node.crash();
      node.start();
    }
    Effort.LOOPS.removeIf(before::contains);
    runsTakeTime();
    gateway.caller().boundOverloadedActors();
    Consumer<Consumer<Answer>> call =
        to -> gateway.caller().call(SHARED, gateway.caller().newStream(), to);
    offer(SURGE, 2, call);
    long attemptsBefore = cluster.count(Event.CALL);

    Tally surge = offer(SURGE, 10, call);
    long attempts = cluster.count(Event.CALL) - attemptsBefore;
    world.runForMs(2000);

    assertThat(surge.served()).isGreaterThan(10 * CALM);
    assertThat(attempts).isLessThan(2 * surge.served());
    assertThat(surge.answers).contains(LackOfTime.OF_ACTOR);
  }

  @Test
  void andSparesThePlayersOfAnActorThatOneCallerFloods() {
    Caller ofNode = region.nodes().getFirst().hosts().getFirst().caller();
    Consumer<Consumer<Answer>> flood =
        to -> ofNode.call(SHARED.withCaller("flood"), ofNode.newStream(), to);
    offer(SURGE, 3, flood);
    Tally others = new Tally();

    for (int second = 0; second < 5; second++) {
      for (int i = 0; i < 20; i++) {
        Request own = SHARED.withCaller("player-" + ++players);
        world.after(
            50L * i * World.MS, () -> ofNode.call(own, ofNode.newStream(), others.listener()));
      }
      offer(SURGE, 1, flood);
    }
    world.runForMs(2000);

    assertThat(others.served()).isEqualTo(100);
  }

  @Test
  void butRefusesNoBurstThatCanBeRunInTime() {
    gateway.caller().boundOverloadedActors();
    Tally burst = new Tally();

    for (int i = 0; i < 4000; i++) {
      gateway.caller().call(SharedKilnRef.Requests.fire("hot", 0), burst.listener());
    }
    world.runForMs(2000);

    assertThat(burst.served()).isEqualTo(4000);
  }

  /** One read of the store ends the waits of them all. */
  @Test
  void repeatsThatWaitedForAPageDoNotHoldTheLoop() {
    Request first = keyed();
    gateway.callFresh(first, gateway.caller().newStream(), _ -> {});
    List<Request> repeats = new ArrayList<>();
    while (repeats.size() < 400) {
      repeats.add(keyed());
    }
    world.runForMs(1000);
    Tally tally = new Tally();
    List<Long> waitsMs = new ArrayList<>();

    region.store().slowDown(400);
    gateway.caller().call(SHARED, _ -> {});
    repeats.forEach(
        it -> gateway.caller().call(it, gateway.caller().newStream(), tally.listener()));
    for (int i = 0; i < 30; i++) {
      world.runForMs(50);
      long madeMs = world.millis();
      Request look = SharedKilnRef.Requests.inspect("hot", 0).withView(View.CONFIRMED);
      gateway.caller().call(look, _ -> waitsMs.add(world.millis() - madeMs));
    }
    world.runForMs(2000);

    assertThat(cluster.count(Event.UPDATE_AWAITED_TURN)).isEqualTo(repeats.size());
    assertThat(tally.served()).isGreaterThan(repeats.size() / 4);
    assertThat(waitsMs).hasSize(30).allMatch(it -> it < 200);
  }

  private Request keyed() {
    return SHARED.withIdempotencyKey(gateway.keyOfPlayer(++players, 1).text());
  }

  private Tally offer(int aSecond, int seconds, Consumer<Consumer<Answer>> call) {
    Tally tally = new Tally();
    for (int step = 0; step < 50 * seconds; step++) {
      for (int i = 0; i < aSecond / 50; i++) {
        call.accept(tally.listener());
      }
      world.runForMs(20);
    }
    return tally;
  }
}
