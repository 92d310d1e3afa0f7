package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.cluster.RegionClock;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats.Event;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.market.ArchiveType;
import dev.tern.testkit.market.Books.Plan;
import dev.tern.testkit.market.Market;
import dev.tern.testkit.market.MayflyRef;
import dev.tern.testkit.market.MayflyType;
import dev.tern.testkit.market.SingleTraderRef;
import dev.tern.testkit.market.SingleTraderType;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AlarmsTest {
  /** Several pages of alarms. */
  private static final int DUE_SOON = 150;

  private static final int DUE_TOMORROW = 300;
  private static final long MINUTE_MS = 60_000;
  private static final long DAY_MS = 86_400_000;
  private static final ActorType<?> ARCHIVE = ArchiveType.INSTANCE;

  @Test
  void aNewOwnerLoadsOnlyTheActorsWhoseRemindersComeDue() {
    Scenario scenario = new Scenario(Wiring.DIRECT);
    Catalog build = new Catalog(Market.TYPES);
    scenario.deploy(build);
    String[] keys =
        Stream.generate(scenario.inWest.caller()::mintKey)
            .filter(key -> ActorId.of(SingleTraderType.INSTANCE.id(), key).shard() == 7)
            .limit(DUE_SOON + DUE_TOMORROW)
            .toArray(String[]::new);
    IntStream.range(0, keys.length)
        .mapToObj(
            i ->
                SingleTraderRef.Requests.plan(
                    keys[i], new Plan(i, "wake", i < DUE_SOON ? 60_000 : 86_400_000, true)))
        .forEach(
            request ->
                assertThat(scenario.call(scenario.inWest, request))
                    .hasExactlyElementsOfTypes(Answer.Confirmed.class));
    long loadedBefore = scenario.cluster.count(Event.ACTOR_LOADED);

    scenario.deploy(build);
    assertThat(scenario.cluster.count(Event.ACTOR_LOADED)).isEqualTo(loadedBefore);
    scenario.world.runForMs(60_000);

    assertThat(scenario.cluster.count(Event.REMINDER_FIRED)).isEqualTo(DUE_SOON);
    assertThat(scenario.cluster.count(Event.ACTOR_LOADED)).isEqualTo(loadedBefore + DUE_SOON);
  }

  @ParameterizedTest
  @CsvSource({"2000, true, true", "60000, false, true", "0, false, false"})
  void anActorExpiresByTheTermOfTheBuildThatIsRunning(long termMs, boolean soon, boolean later) {
    Scenario scenario = new Scenario(Wiring.DIRECT);
    scenario.deploy(new Catalog(Market.TYPES));
    String key = scenario.inWest.caller().mintKey();
    scenario.call(scenario.inWest, MayflyRef.Requests.touch(key));
    BooleanSupplier deleted =
        () ->
            scenario.call(scenario.inWest, MayflyRef.Requests.books(key)).getFirst()
                instanceof Answer.Rejected;

    scenario.deploy(new Catalog(List.of(mayflyOf(termMs))));

    scenario.world.runForMs(10_000);
    assertThat(deleted.getAsBoolean()).isEqualTo(soon);
    scenario.world.runForMs(60_000);
    assertThat(deleted.getAsBoolean()).isEqualTo(later);
  }

  @ParameterizedTest
  @CsvSource({"0, 5000, false", "0, 30000, true", "100000, 5000, false", "100000, 30000, true"})
  void aShorterTermDoesNotUndoALongerOneThatTheActorSleptThrough(
      long secondMs, long thirdMs, boolean moves) {
    Scenario scenario = new Scenario(Wiring.DIRECT);
    scenario.deploy(new Catalog(List.of(mayflyOf(30_000), ARCHIVE)));
    scenario.call(scenario.inWest, MayflyRef.Requests.touch("asleep"));
    scenario.call(scenario.inWest, MayflyRef.Requests.touch("awake"));

    scenario.deploy(new Catalog(List.of(mayflyOf(secondMs), ARCHIVE)));
    scenario.deploy(new Catalog(List.of(mayflyOf(thirdMs), ARCHIVE)));
    scenario.call(scenario.inWest, MayflyRef.Requests.touch("awake"));
    for (String key : moves ? List.of("asleep", "awake") : List.<String>of()) {
      scenario.call(scenario.inEast, MayflyRef.Requests.books(key).withMoveHere());
    }

    scenario.world.runForMs(70_000);
    assertThat(scenario.cluster.count(Event.ACTOR_DELETED)).isOne();
    assertThat(scenario.call(scenario.inWest, MayflyRef.Requests.books("asleep")))
        .hasExactlyElementsOfTypes(Answer.Confirmed.class);
    scenario.world.runForMs(70_000);
    assertThat(scenario.cluster.count(Event.ACTOR_DELETED)).isEqualTo(secondMs == 0 ? 1 : 2);
  }

  /** As after an upgrade, the shard knows of no build but this one. */
  @Test
  void aTermOfDiskFormat6CountsOnlyFromTheNextUpdate() {
    World world = new World(1);
    SimCluster cluster =
        new SimCluster(world, new Catalog(List.of(mayflyOf(30_000), ARCHIVE)), Wiring.DIRECT);
    SimRegion west = cluster.start(new RegionShape("west", 1, 1, 1, 1 << 20));
    SimClient client = west.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
    client.caller().call(MayflyRef.Requests.touch("asleep"), _ -> {});
    world.runForMs(2000);
    west.nodes().forEach(SimNode::crash);
    takeOutChanges(west.store(), ActorId.of(MayflyType.INSTANCE.id(), "asleep").shard());
    west.nodes().forEach(SimNode::start);

    world.runForMs(120_000);
    assertThat(cluster.count(Event.ACTOR_DELETED)).isZero();
    client.caller().call(MayflyRef.Requests.touch("asleep"), _ -> {});
    world.runForMs(70_000);
    assertThat(cluster.count(Event.ACTOR_DELETED)).isOne();
  }

  /** Spells the version after a term of 30 s in two bytes, and so leaves out what followed it. */
  private static void takeOutChanges(SimStore store, int shard) {
    int changed = 0;
    for (byte[] key : store.keys(shard, StoreKeys.images(StoreKeys.Role.HOME))) {
      String row = HexFormat.of().formatHex(store.peek(shard, key).orElseThrow());
      String old = row.replaceAll("b0ea01010.", "b0ea018100");
      changed += old.equals(row) ? 0 : 1;
      store.poke(shard, key, HexFormat.of().parseHex(old));
    }
    assertThat(changed).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void aClockThatStepsAheadDeletesNothingEarlyHereOrAfterAMove(boolean byExpiry, boolean believed) {
    long settleMs = believed ? RegionClock.SETTLES_MS : 0;
    long termMs = MINUTE_MS + settleMs;
    Scenario scenario = new Scenario(Wiring.DIRECT);
    Catalog build = new Catalog(List.of(mayflyOf(termMs), SingleTraderType.INSTANCE, ARCHIVE));
    scenario.deploy(build);
    // The two shards' clocks are now minutes apart.
    scenario.world.runForMs(3 * MINUTE_MS);
    scenario.west.nodes().getFirst().crash();
    scenario.west.nodes().getFirst().start();
    scenario.world.runForMs(5000);
    String key = scenario.inWest.caller().mintKey();
    scenario.call(
        scenario.inWest,
        byExpiry ? MayflyRef.Requests.touch(key) : SingleTraderRef.Requests.close(key, termMs));
    Request look = byExpiry ? MayflyRef.Requests.books(key) : SingleTraderRef.Requests.books(key);

    scenario.west.nodes().getFirst().process().stepWallClock(DAY_MS);
    scenario.east.nodes().getFirst().process().stepWallClock(2 * DAY_MS);
    scenario.world.runForMs(settleMs + 20_000);
    assertThat(scenario.call(scenario.inEast, look.withMoveHere()))
        .hasExactlyElementsOfTypes(Answer.Confirmed.class);
    scenario.world.runForMs(38_000);
    assertThat(scenario.cluster.count(Event.ACTOR_DELETED)).isZero();

    scenario.world.runForMs(10_000);
    assertThat(scenario.cluster.count(Event.ACTOR_DELETED)).isEqualTo(1);
  }

  @Test
  void anIdleShardThatKeepsRestartingStillLetsAnActorExpire() {
    Scenario scenario = new Scenario(Wiring.DIRECT);
    Catalog build = new Catalog(List.of(mayflyOf(20 * MINUTE_MS), ARCHIVE));
    scenario.deploy(build);
    scenario.call(scenario.inWest, MayflyRef.Requests.touch("m"));

    for (int restart = 0; restart < 5; restart++) {
      scenario.world.runForMs(6 * MINUTE_MS);
      scenario.deploy(build);
    }

    assertThat(scenario.cluster.count(Event.ACTOR_DELETED)).isEqualTo(1);
  }

  @Test
  void anUpdateUnderABuildWithoutExpiryVoidsTheTermThatAnEarlierOneBegan() {
    Scenario scenario = new Scenario(Wiring.DIRECT);
    Catalog mortal = new Catalog(List.of(mayflyOf(MINUTE_MS), ARCHIVE));
    scenario.deploy(mortal);
    scenario.call(scenario.inWest, MayflyRef.Requests.touch("m"));
    scenario.deploy(new Catalog(List.of(mayflyOf(0), ARCHIVE)));
    scenario.world.runForMs(40_000);
    scenario.call(scenario.inWest, MayflyRef.Requests.touch("m"));

    scenario.deploy(mortal);
    scenario.world.runForMs(45_000);

    assertThat(scenario.cluster.count(Event.ACTOR_DELETED)).isZero();
  }

  @Test
  void aReminderForAMethodThatTheBuildLacksWaitsForOneThatHasIt() {
    Scenario scenario = new Scenario(Wiring.DIRECT);
    scenario.deploy(new Catalog(Market.TYPES));
    String key = scenario.inWest.caller().mintKey();
    scenario.call(
        scenario.inWest, SingleTraderRef.Requests.plan(key, new Plan(1, "a", 9000, true)));
    LongSupplier version =
        () ->
            ((Answer.Confirmed)
                    scenario.call(scenario.inWest, SingleTraderRef.Requests.books(key)).getFirst())
                .version();
    ActorType<?> older =
        altered(
            SingleTraderType.INSTANCE,
            "method",
            id ->
                id[0].equals(SingleTraderType.CARRY_OUT.id())
                    ? null
                    : SingleTraderType.INSTANCE.method((int) id[0]));

    scenario.deploy(new Catalog(List.of(older)));
    scenario.world.runForMs(15_000);
    assertThat(version.getAsLong()).isEqualTo(1);

    // The older build has put it off by a random time, of 5 s at most.
    long dueByMs = scenario.world.millis() + 5000;
    scenario.deploy(new Catalog(Market.TYPES));
    scenario.world.runForMs(Math.max(0, dueByMs - scenario.world.millis()));
    assertThat(version.getAsLong()).isEqualTo(2);
  }

  private static ActorType<?> mayflyOf(long termMs) {
    return altered(MayflyType.INSTANCE, "expiryMs", _ -> termMs);
  }

  /** Another build of a type, which differs in the answer to one question. */
  private static ActorType<?> altered(
      ActorType<?> type, String question, Function<Object[], @Nullable Object> answer) {
    InvocationHandler build =
        (self, method, arguments) -> {
          if (method.getName().equals(question)) {
            return answer.apply(arguments);
          }
          return method.getName().equals("with") ? self : method.invoke(type, arguments);
        };
    return (ActorType<?>)
        Proxy.newProxyInstance(
            ActorType.class.getClassLoader(), new Class<?>[] {ActorType.class}, build);
  }
}
