package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.api.Reading;
import dev.tern.api.spi.Answer;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.CallMessage.Await;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.EconomyWorkload;
import dev.tern.testkit.economy.NoticeBoardRef;
import dev.tern.testkit.rooms.GuestWorkload;
import dev.tern.testkit.rooms.MultiRoomRef;
import dev.tern.testkit.rooms.SingleRoomRef;
import dev.tern.testkit.world.SimLinks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What quiet watches cost, and that nothing is missed for want of renewals. */
final class WatchLeasesTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final SimClient west = scenario.inWest;
  private final SimClient east = scenario.inEast;

  WatchLeasesTest() {
    scenario.deploy(GuestWorkload.beside(EconomyWorkload.TYPES));
    scenario.cluster.links().loseBehindCuts();
    note(1);
  }

  @Test
  void idlePlayersCostNoEvaluationNoWriteAndNoMessageOfTheirOwn() {
    scenario.settled(west, SingleRoomRef.Requests.touch("room"));
    attend(0, 1);
    long ofOne = messagesInAMinute();
    attend(1, 100);
    long evaluated = count(HostStats.Event.WATCH_EVALUATED);
    long calls = count(HostStats.Event.CALL);

    assertThat(messagesInAMinute()).isLessThan(ofOne + 30);
    assertThat(count(HostStats.Event.WATCH_EVALUATED)).isEqualTo(evaluated);
    assertThat(count(HostStats.Event.CALL)).isEqualTo(calls);
    assertThat(SingleRoomRef.Requests.happenings("room", 0))
        .extracting(it -> scenario.call(west, it).getFirst())
        .matches(it -> it instanceof Answer.Confirmed now && now.version() == 101);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeThatIsLostOnItsWayIsMadeUpFor(boolean betweenRegions) {
    List<Reading<List<Integer>>> seen = new ArrayList<>();
    CoinJarRef.of(east.caller(), "jar").watching().tags(seen::add);
    scenario.world.runForMs(20_000);
    SimLinks.Cut cut =
        (from, to) ->
            betweenRegions ? !from.region().equals(to.region()) : to.equals(east.process());

    scenario.cluster.links().add(cut);
    scenario.call(west, CoinJarRef.Requests.note("jar", 2));
    scenario.world.runForMs(200);
    scenario.cluster.links().remove(cut);
    assertThat(seen).hasSize(1);
    scenario.world.runForMs(Await.RENEW_MS + 500);

    assertThat(seen.getLast().result()).containsExactly(1, 2);
  }

  @Test
  void aWatcherAbroadIsGivenEveryFrame() {
    scenario.cluster.links().delayByMs(100);
    List<Reading<List<Integer>>> seen = new ArrayList<>();
    CoinJarRef.of(east.caller(), "jar").watching().tags(seen::add);
    scenario.world.runForMs(3000);

    for (int tag = 2; tag <= 200; tag++) {
      west.caller().call(CoinJarRef.Requests.note("jar", tag), _ -> {});
      scenario.world.runForMs(50);
    }
    scenario.world.runForMs(1000);

    assertThat(seen).hasSize(200);
  }

  @Test
  void oneWhoAsksForARateIsGivenFewerAndThenTheLatestWhileOthersGetAll() {
    List<Reading<List<Integer>>> few = new ArrayList<>();
    List<Reading<List<Integer>>> all = new ArrayList<>();
    CoinJarRef jar = CoinJarRef.of(west.caller(), "jar");
    jar.watching(Duration.ofSeconds(1)).tags(few::add);
    jar.watching().tags(all::add);
    scenario.world.runForMs(1520);

    for (int tag = 2; tag <= 26; tag++) {
      west.caller().call(CoinJarRef.Requests.note("jar", tag), _ -> {});
      scenario.world.runForMs(90);
    }
    scenario.world.runForMs(1000);

    assertThat(all).hasSize(26);
    assertThat(few).extracting(Reading::version).containsExactly(1L, 2L, 13L, 24L, 26L);
  }

  @Test
  void everyWatchOfACopyLearnsThatItIsOutOfTouchThoughOnlyOneLooks() {
    scenario.settled(west, MultiRoomRef.Requests.touch("hall"));
    List<List<Reading<?>>> seen = List.of(new ArrayList<>(), new ArrayList<>());
    MultiRoomRef hall = MultiRoomRef.of(east.caller(), "hall");
    hall.watching().happenings(0, seen.getFirst()::add);
    hall.watching().happenings(1, seen.getLast()::add);
    scenario.world.runForMs(10_000);

    scenario.partition();
    scenario.world.runForMs(60_000);
    assertThat(seen).allMatch(it -> it.getLast().staleMs() > 0);

    scenario.heal();
    scenario.world.runForMs(15_000);
    assertThat(seen).allMatch(it -> it.getLast().staleMs() == 0);
  }

  @Test
  void aServicesQuietWatchEndsWithItsToken() {
    boolean[] trusted = {true};
    VerifiedToken pass =
        new VerifiedToken(Identity.of("game", "service"), Long.MAX_VALUE, () -> trusted[0]);
    SimClient service = scenario.west.connect(CallerSettings.defaults(), pass);
    List<Answer> told = new ArrayList<>();
    service.caller().watch(NoticeBoardRef.Requests.tags("board"), told::add);
    scenario.world.runForMs(20_000);
    assertThat(told).hasSize(1);

    trusted[0] = false;
    scenario.world.runForMs(Await.RENEW_MS + 100);

    assertThat(told.getLast()).isInstanceOf(Answer.Invalid.class);
  }

  private void attend(int from, int to) {
    for (int i = from; i < to; i++) {
      for (SimClient client : List.of(west, east)) {
        client.caller().watch(SingleRoomRef.Requests.attend("room", "guest " + i), _ -> {});
      }
    }
    scenario.world.runForMs(20_000);
  }

  private long messagesInAMinute() {
    scenario.cluster.nodes().forEach(SimNode::takeTraffic);
    scenario.world.runForMs(60_000);
    return scenario.cluster.nodes().stream()
        .flatMap(it -> it.takeTraffic().stream())
        .mapToLong(it -> it.messages())
        .sum();
  }

  private void note(int tag) {
    scenario.settled(west, CoinJarRef.Requests.note("jar", tag));
  }

  private long count(HostStats.Event event) {
    return scenario.cluster.count(event);
  }
}
