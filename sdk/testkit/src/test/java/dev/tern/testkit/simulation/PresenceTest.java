package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.access.AccessPolicy;
import dev.tern.core.access.AccessRule;
import dev.tern.core.access.GuardedCaller;
import dev.tern.core.access.KeyPattern;
import dev.tern.core.access.SubjectQuotas;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.caller.OpenWatch;
import dev.tern.core.port.Loop;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.junit.SimulatedTern;
import dev.tern.testkit.probe.SingleProbeType;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is present at an inn in the west, through faults and beside players who misbehave. */
final class PresenceTest {
  private static final Catalog INNS = new Catalog(List.of(InnType.INSTANCE));
  private static final List<AccessRule> RULES =
      List.of(
          new AccessRule(AccessRule.ANY, "Inn", KeyPattern.parse("*"), Set.of(AccessRule.QUERIES)));

  private interface Device {
    Runnable watch(Request query, Consumer<Answer> listener);
  }

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final SubjectQuotas allowances = new SubjectQuotas();
  private final Loop gatewayLoop = scenario.inWest.process().newLoop();
  private final List<Answer> told = new ArrayList<>();

  PresenceTest() {
    scenario.cluster.secure(RULES, VerifiedToken.OPEN);
    scenario.deploy(INNS);
    scenario.settled(scenario.inWest, InnRef.Requests.add("inn", 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {7000, 8500, 10_000, 11_500, 13_000, 40_000})
  void aWatcherStaysThroughATradesLockAndOneWhoWentLeavesOnce(int lockMs) {
    scenario.settled(scenario.inEast, InnRef.Requests.add("far", 0));
    attend("ana");
    Runnable bo = attend("bo");
    scenario.inEast.caller().call(InnRef.Requests.pay("far", "inn"), _ -> {});
    for (int i = 0; answersAQuery(); i++) {
      assertThat(i).isLessThan(10_000);
    }

    scenario.partition();
    scenario.world.runForMs(lockMs / 2);
    bo.run();
    scenario.world.runForMs(lockMs / 2);
    assertThat(answersAQuery()).isFalse();
    scenario.heal();
    scenario.world.runForMs(12_000);

    assertThat(history()).isEqualTo(List.of("ana came", "bo came", "bo left"));
  }

  @ParameterizedTest
  @ValueSource(ints = {8000, 10_500, 12_000, 30_000})
  void andThroughAPauseOfTheActorsOnlyHost(int pauseMs) {
    scenario.inEast.caller().watch(InnRef.Requests.attend("inn", "ana"), _ -> {});
    scenario.world.runForMs(1000);

    scenario.west.nodes().forEach(it -> it.process().pause(pauseMs));
    scenario.world.runForMs(pauseMs + 15_000);

    assertThat(history()).isEqualTo(List.of("ana came"));
  }

  @ParameterizedTest
  @ValueSource(ints = {7000, 9500, 11_000, 30_000})
  void andThroughItsPowerCut(int downMs) {
    scenario.inEast.caller().watch(InnRef.Requests.attend("inn", "ana"), _ -> {});
    scenario.world.runForMs(1000);

    scenario.cluster.nodes().forEach(SimNode::crash);
    scenario.world.runForMs(downMs);
    scenario.west.nodes().forEach(SimNode::start);
    scenario.world.runForMs(3000);
    scenario.east.nodes().forEach(SimNode::start);
    scenario.world.runForMs(15_000);

    assertThat(history()).isEqualTo(List.of("ana came"));
  }

  /** C9002. */
  @ParameterizedTest
  @ValueSource(ints = {3000, 6000, 20_000})
  void oneWhoIsBackInHisLastSecondsStaysThoughTheInnCannotHearItThen(int lockMs) {
    scenario.settled(scenario.inEast, InnRef.Requests.add("far", 0));
    attend("ana").run();
    attend("bo").run();
    scenario.world.runForMs(9000);
    scenario.inEast.caller().call(InnRef.Requests.pay("far", "inn"), _ -> {});
    for (int i = 0; answersAQuery(); i++) {
      assertThat(i).isLessThan(10_000);
    }

    scenario.partition();
    attend("ana");
    scenario.world.runForMs(lockMs);
    scenario.heal();
    scenario.world.runForMs(12_000);

    assertThat(history()).isEqualTo(List.of("ana came", "bo came", "bo left"));
  }

  @Test
  void heLeavesAfterAFailoverThoughNoUpdateHasEffects() {
    try (SimulatedTern tern = new SimulatedTern(List.of("west"), 1, 1, List.of(InnType.INSTANCE))) {
      InnRef inn = InnRef.of(tern.in("west"), "inn");
      var watch = inn.watching().attend("ana", _ -> {});
      tern.advance(Duration.ofSeconds(1));

      watch.close();
      tern.crash("west");
      tern.restart("west");
      tern.advance(Duration.ofSeconds(10));

      assertThat(inn.history().join()).containsExactly("ana came", "ana left");
    }
  }

  @Test
  void aGatewaysClientLeavesTwelveSecondsAfterItsLastSignOfLifeAndJoinsWithTheNext() {
    OpenWatch watch =
        gateway("ana").watch(InnRef.Requests.attend("inn", "ana"), WatchCursor.START, _ -> {});
    for (int i = 0; i < 6; i++) {
      watch.wasAliveAt(gatewayLoop.millis());
      scenario.world.runForMs(4000);
    }

    scenario.world.runForMs(7500);
    assertThat(history()).isEqualTo(List.of("ana came"));
    scenario.world.runForMs(700);
    assertThat(history()).isEqualTo(List.of("ana came", "ana left"));
    scenario.deploy(INNS);
    scenario.world.runForMs(20_000);
    assertThat(history()).isEqualTo(List.of("ana came", "ana left"));

    watch.wasAliveAt(gatewayLoop.millis());
    scenario.world.runForMs(500);
    assertThat(history()).isEqualTo(List.of("ana came", "ana left", "ana came"));
  }

  @Test
  void aDeviceThatIsFoundSilentTakesNoTimeFromOneThatWasClosedLater() {
    attend("ana").run();
    scenario.world.runForMs(200);
    OpenWatch stale =
        (OpenWatch) scenario.inEast.caller().watch(InnRef.Requests.attend("inn", "ana"), _ -> {});
    stale.wasAliveAt(scenario.inEast.process().newLoop().millis() - 8000);

    scenario.world.runForMs(7000);
    assertThat(history()).isEqualTo(List.of("ana came"));
    scenario.world.runForMs(5000);
    assertThat(history()).isEqualTo(List.of("ana came", "ana left"));
  }

  @Test
  void heLeavesThoughHeWentWhileTheClockWasAnHourAhead() {
    Runnable ana = attend("ana");
    scenario.west.nodes().forEach(it -> it.process().stepWallClock(3_600_000));
    scenario.world.runForMs(90_000);
    ana.run();
    scenario.world.runForMs(500);

    scenario.west.nodes().forEach(it -> it.process().stepWallClock(-3_600_000));
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.west.nodes().forEach(SimNode::start);
    scenario.world.runForMs(90_000);

    assertThat(history()).isEqualTo(List.of("ana came", "ana left"));
  }

  @Test
  void aSilentPlayerLeavesInTimeThoughHisInnMovesJustBeforeThatIsNoticed() {
    fallSilent();
    scenario.call(scenario.inEast, InnRef.Requests.add("inn", 0).withMoveHere());
    scenario.world.runForMs(4500);

    assertThat(history()).isEqualTo(List.of("ana came", "ana left"));
  }

  @Test
  void orThoughHisGatewayDiesThen() {
    fallSilent().process().kill();
    scenario.world.runForMs(4500);

    assertThat(history()).isEqualTo(List.of("ana came", "ana left"));
  }

  @ParameterizedTest
  @CsvSource({"900, true", "3900, true", "5500, true", "3900, false", "7000, false"})
  void whenAGatewayGoesOnlyThoseWhoHadAnsweredHaveSevenSecondsMore(int afterMs, boolean dies) {
    SimClient gateway = scenario.newClientInWest();
    Loop loop = gateway.process().newLoop();
    List<OpenWatch> watches = new ArrayList<>();
    for (String name : List.of("ana", "bo")) {
      watches.add((OpenWatch) gateway.caller().watch(InnRef.Requests.attend("inn", name), _ -> {}));
      watches.getLast().wasAliveAt(loop.millis());
      scenario.world.runForMs(50);
    }
    loop.scheduleMs(3900, () -> watches.getLast().wasAliveAt(loop.millis()));
    scenario.world.runForMs(afterMs);

    if (dies) {
      gateway.process().kill();
    } else {
      watches.forEach(Runnable::run);
    }

    long goneAtMs = scenario.world.millis();
    Map<Object, Long> seenAfterMs = new HashMap<>();
    while (scenario.world.millis() < goneAtMs + 12_200) {
      for (Object it : (List<?>) history()) {
        seenAfterMs.putIfAbsent(it, scenario.world.millis() - goneAtMs);
      }
      scenario.world.runForMs(50);
    }
    assertThat(seenAfterMs.get("ana left")).isLessThan(12_100L - afterMs);
    assertThat(seenAfterMs.get("bo left")).isBetween(7000L, 12_100L);
  }

  /** Returns her gateway, 8 s after her last sign of life. */
  private SimClient fallSilent() {
    SimClient gateway = scenario.newClientInWest();
    OpenWatch watch =
        (OpenWatch) gateway.caller().watch(InnRef.Requests.attend("inn", "ana"), _ -> {});
    watch.wasAliveAt(gateway.process().newLoop().millis());
    scenario.world.runForMs(8000);
    return gateway;
  }

  @Test
  void equalArgumentsArePresentOnceHoweverTheyAreSpelledAndAcrossADeploy() {
    Request tidy = lodge("sir", "a", "b");
    Runnable phone = scenario.inWest.caller().watch(tidy, _ -> {});
    scenario.world.runForMs(1000);
    scenario.deploy(new Catalog(List.of(InnType.INSTANCE, SingleProbeType.INSTANCE)));
    String bytes = new String(lodge("sir_", "b", "a").arguments(), StandardCharsets.ISO_8859_1);
    byte[] untidy = bytes.replace("sir_", "sir ").getBytes(StandardCharsets.ISO_8859_1);
    Runnable laptop =
        scenario.inEast.caller().watch(Request.of(InnType.LODGE, "inn", untidy), _ -> {});
    scenario.world.runForMs(1000);

    phone.run();
    scenario.world.runForMs(20_000);
    assertThat(history()).isEqualTo(List.of("ana came"));

    laptop.run();
    scenario.inWest.caller().watch(lodge("dame", "a", "b"), _ -> {});
    scenario.world.runForMs(12_500);
    assertThat(history()).isEqualTo(List.of("ana came", "ana came", "ana left"));
  }

  @Test
  void soAreThoseOfTwoQueriesWithTheSameUpdates() {
    attend("ana").run();
    scenario.inWest.caller().watch(InnRef.Requests.attendMasked("inn", "ana"), _ -> {});
    scenario.world.runForMs(20_000);

    assertThat(history()).isEqualTo(List.of("ana came"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlayerIsPresentOnlyUnderHisOwnName(boolean atGateway) {
    Device eve = player("eve", atGateway);

    eve.watch(InnRef.Requests.attend("inn", "ana"), told::add);
    eve.watch(InnRef.Requests.play("inn", 1, "ana"), told::add);
    eve.watch(lodge("eve", "eve"), told::add);
    eve.watch(InnRef.Requests.play("inn", 1, "eve"), _ -> {});
    scenario.world.runForMs(1000);
    eve.watch(InnRef.Requests.attendMasked("inn", "zorro"), _ -> {});
    scenario.world.runForMs(1000);
    player("ana", atGateway).watch(lodge("sir"), _ -> {});
    scenario.world.runForMs(1000);

    assertThat(told).hasSize(3).allMatch(PresenceTest::isForbidden);
    assertThat(history()).isEqualTo(List.of("eve came", "zorro came", "ana came"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heWhoWatchesMostGivesWayButNotInWhatOthersWatchToo(boolean atGateway) {
    Device eve = player("eve", atGateway);
    for (int i = 1; i <= 256; i++) {
      eve.watch(InnRef.Requests.goldAbove("inn", i), _ -> {});
      scenario.world.runForMs(5);
    }
    player("bo", atGateway).watch(InnRef.Requests.goldAbove("inn", 256), told::add);
    scenario.world.runForMs(100);

    player("ana", atGateway).watch(InnRef.Requests.attend("inn", "ana"), told::add);
    scenario.world.runForMs(1000);
    eve.watch(InnRef.Requests.goldAbove("inn", 0), _ -> {});
    scenario.world.runForMs(20_000);

    assertThat(told).hasSize(2).hasOnlyElementsOfType(Answer.Confirmed.class);
    assertThat(history()).isEqualTo(List.of("ana came"));
  }

  @Test
  void norCanHeFillTheActorWithLargeArguments() {
    Device ana = player("ana", false);
    for (int bytes = 1 << 18; bytes > 0; bytes /= 2) {
      ana.watch(lodge("x".repeat(bytes)), _ -> {});
      ana.watch(lodge("y".repeat(bytes)), _ -> {});
      scenario.world.runForMs(100);
    }

    player("bo", false).watch(InnRef.Requests.attend("inn", "bo"), _ -> {});
    scenario.world.runForMs(1000);

    assertThat(((List<?>) history()).getLast()).isEqualTo("bo came");
  }

  @Test
  void watchersAbroadTakeNoRoomAtHome() {
    for (int i = 0; i < 256; i++) {
      scenario.inEast.caller().watch(InnRef.Requests.goldAbove("inn", i), _ -> {});
    }
    scenario.world.runForMs(3000);

    for (int i = 100; i < 400; i++) {
      scenario.inWest.caller().watch(InnRef.Requests.goldAbove("inn", i), told::add);
    }
    scenario.world.runForMs(3000);

    assertThat(told).filteredOn(Answer.Confirmed.class::isInstance).hasSize(256);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlayerWhoseJoiningIsStoppedIsBannedThoughHeHasStoppedWatching(boolean atGateway) {
    Device eve = player("eve", atGateway);
    for (int i = 0; i < 40; i++) {
      Runnable stop = eve.watch(InnRef.Requests.play("inn", 1000 + i, "eve"), _ -> {});
      if (atGateway) {
        scenario.world.runForMs(1);
        stop.run();
        scenario.world.runForMs(200);
      }
    }
    scenario.world.runForMs(5000);
    player("ana", atGateway).watch(InnRef.Requests.play("inn", 1, "ana"), _ -> {});
    scenario.world.runForMs(1000);

    assertThat(scenario.cluster.count(HostStats.Event.RUN_CONVICTED)).isEqualTo(3);
    assertThat(history()).isEqualTo(List.of("ana came"));
  }

  private boolean answersAQuery() {
    List<Answer> answers = new ArrayList<>();
    scenario.inWest.caller().call(InnRef.Requests.history("inn"), answers::add);
    return scenario.world.runUntil(() -> !answers.isEmpty(), 15)
        && answers.getFirst() instanceof Answer.Confirmed;
  }

  private Runnable attend(String name) {
    Runnable stop = scenario.inWest.caller().watch(InnRef.Requests.attend("inn", name), _ -> {});
    scenario.world.runForMs(100);
    return stop;
  }

  private static Request lodge(String title, String... badges) {
    return InnRef.Requests.lodge(
        "inn", new Inn.Guest("ana", Optional.of(title), new LinkedHashSet<>(List.of(badges))));
  }

  private Device player(String name, boolean atGateway) {
    if (!atGateway) {
      SimClient client = scenario.west.connect(CallerSettings.defaults(), passOf(name));
      scenario.world.runForMs(1000);
      return client.caller()::watch;
    }
    GuardedCaller gateway = gateway(name);
    return (query, listener) ->
        gateway.watch(query, WatchCursor.START, it -> listener.accept(it.answer()));
  }

  private GuardedCaller gateway(String name) {
    AccessPolicy policy = new AccessPolicy(INNS, RULES);
    return new GuardedCaller(
        scenario.inWest.caller(), gatewayLoop, policy, allowances, passOf(name), 0);
  }

  private static VerifiedToken passOf(String name) {
    return VerifiedToken.until(Long.MAX_VALUE, Identity.of(name));
  }

  private Object history() {
    return scenario.confirmed(scenario.inWest, InnRef.Requests.history("inn"));
  }

  private static boolean isForbidden(Answer answer) {
    return answer instanceof Answer.Invalid it && it.flaw() == Answer.Flaw.FORBIDDEN;
  }
}
