package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.CallMessage.Track;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What tracks of updates that never were can make a host hold, send and write. */
final class RogueTracksTest {
  private static final ActorId LOBBY = copy("lobby");
  private static final Request DOOMED =
      MultiProbeRef.Requests.append("lobby", 1, 0).withIfVersion(999);

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final Rogue rogue = new Rogue(scenario, VerifiedToken.OPEN);

  @AfterEach
  void noShardHasCrashed() {
    assertThat(count(HostStats.Event.SHARD_CRASHED)).isZero();
  }

  @Test
  void copiesThatHaveArchivesAreEvictedStayAsleepAtARestartAndAreStillSwept() {
    List<ActorId> copies =
        IntStream.range(0, 2000).mapToObj(i -> copy("k".repeat(1000) + i)).toList();
    for (ActorId copy : copies) {
      rogue.send(track(copy, 7, 0, 100, List.of()));
      scenario.world.runForMs(1);
    }
    scenario.world.runForMs(3000);
    assertThat(count(HostStats.Event.ACTOR_EVICTED)).isGreaterThan(1000);

    restartEast();
    assertThat(count(HostStats.Event.OUTBOX_RESUMED)).isZero();
    assertThat(copies).allMatch(this::hasPage);

    scenario.world.runForMs(25 * 60_000);
    assertThat(copies).noneMatch(this::hasPage);
    long commits = count(HostStats.Event.COMMIT);
    scenario.world.runForMs(10 * 60_000);
    assertThat(count(HostStats.Event.COMMIT)).isEqualTo(commits);
  }

  @Test
  void theSweepLeavesCopiesDormantThatAreCutOffAndSweepsThemAfterHealing() {
    scenario.partition();
    scenario.world.runForMs(2000);
    List<String> keys = IntStream.range(0, 300).mapToObj(scenario.west::mintedKey).toList();
    for (String key : keys) {
      rogue.send(track(copy(key), 7, 0, 100, List.of()));
      scenario.inEast.caller().callOnce(MultiProbeRef.Requests.append(key, 1, 0), false, _ -> {});
      scenario.world.runForMs(10);
    }
    scenario.world.runForMs(30_000);
    long fellDormant = count(HostStats.Event.COPY_FELL_DORMANT);
    assertThat(fellDormant).isGreaterThan(200);

    scenario.world.runForMs(5 * 60_000);
    assertThat(count(HostStats.Event.COPY_FELL_DORMANT)).isEqualTo(fellDormant);

    scenario.heal();
    scenario.world.runForMs(20 * 60_000);
    assertThat(keys).noneMatch(key -> hasPage(copy(key)));
  }

  @Test
  void oneTrackBringsABoundedNumberOfMessages() {
    for (long from = 0; from < 8192; from += 1024) {
      rogue.send(track(LOBBY, 7, from, from + 1023, evens(from, 512)));
      scenario.world.runForMs(100);
      rogue.send(track(LOBBY, 7, from, from + 1023, List.of()));
      scenario.world.runForMs(100);
    }
    rogue.heard.clear();

    rogue.send(track(LOBBY, 7, 0, 8191, List.of()));
    scenario.world.runForMs(2000);

    assertThat(rogue.heard.size()).isBetween(1, 1024);
  }

  @Test
  void tracksAreDroppedWhileTooManyVerdictsWaitAndAnsweredAfterwards() {
    List<Long> evens = evens(0, 1024);
    for (int client = 0; client < 400; client++) {
      rogue.send(track(LOBBY, client, 0, 2047, evens));
    }
    scenario.world.runForMs(3000);
    assertThat(rogue.heard.size()).isBetween(1024, 200 * 1024);
    rogue.heard.clear();

    rogue.send(track(LOBBY, 399, 0, 2047, evens));
    scenario.world.runForMs(1000);

    assertThat(rogue.heard.size()).isEqualTo(1024);
  }

  @Test
  void tracksDoNotHaveALargeHeaderSavedEachTime() {
    scenario.restartEastWithoutPages();
    openManyAccounts();
    long savesBefore = saves();

    trackAsNewClients(100);

    assertThat(rogue.heard).hasSize(100);
    assertThat(saves() - savesBefore).isLessThan(30);
  }

  @Test
  void tracksDoNotHaveTheAccountsPagesWrittenEachTime() {
    openManyAccounts();
    long writesBefore = count(HostStats.Event.RECORD_PAGE_WRITTEN);

    trackAsNewClients(100);

    assertThat(writesBefore).isPositive();
    assertThat(rogue.heard).hasSize(100);
    assertThat(count(HostStats.Event.RECORD_PAGE_WRITTEN) - writesBefore).isLessThan(30);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void aLossIsToldOnlyOnceItIsSavedThoughTheSavePauses(boolean toARepeat, boolean withPages) {
    if (!withPages) {
      scenario.restartEastWithoutPages();
    }
    openManyAccounts();
    rogue.send(track(LOBBY, -1, 1, 1, List.of()));
    scenario.world.runUntil(() -> !rogue.heard.isEmpty(), 1000);
    rogue.heard.clear();

    List<Answer> answers = new ArrayList<>();
    rogue.send(track(LOBBY, -2, 1, 1, List.of()));
    scenario.world.runForMs(toARepeat ? 10 : 0);
    if (toARepeat) {
      scenario.inEast.caller().call(DOOMED, CallId.numbered(-2, 1), 0, answers::add);
    }
    assertThat(scenario.world.runUntil(() -> rogue.heard.size() + answers.size() > 0, 1000))
        .isTrue();
    restartEast();
    answers.clear();
    scenario.inEast.caller().call(DOOMED, CallId.numbered(-2, 1), 0, answers::add);
    scenario.world.runForMs(2000);

    assertThat(answers).containsExactly(VerdictRun.LOST);
  }

  private void trackAsNewClients(int count) {
    for (int i = 0; i < count; i++) {
      rogue.send(track(LOBBY, -1 - i, 1, 1, List.of()));
      scenario.world.runForMs(20);
    }
    scenario.world.runForMs(1000);
  }

  private void openManyAccounts() {
    for (int client = 1; client <= 15_000; client++) {
      scenario.inEast.caller().call(DOOMED, CallId.numbered(client, 1), 0, _ -> {});
      scenario.world.runForMs(client % 1000 == 0 ? 20 : 0);
    }
    scenario.world.runForMs(5000);
  }

  private void restartEast() {
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(SimNode::start);
    scenario.world.runForMs(5000);
  }

  private boolean hasPage(ActorId copy) {
    return scenario
        .east
        .store()
        .peek(copy.shard(), StoreKeys.archive(copy, 7, false, 0))
        .isPresent();
  }

  private long saves() {
    return count(HostStats.Event.DELTA_WRITTEN) + count(HostStats.Event.SNAPSHOT_WRITTEN);
  }

  private long count(HostStats.Event event) {
    return scenario.cluster.count(event);
  }

  private static List<Long> evens(long from, int count) {
    return LongStream.range(0, count).map(i -> from + 2 * i).boxed().toList();
  }

  private static Track track(ActorId copy, long client, long from, long to, List<Long> except) {
    return new Track(0, copy, client, from, to, except, 1L << 40);
  }

  private static ActorId copy(String key) {
    return ActorId.of(MultiProbeType.INSTANCE.id(), key);
  }
}
