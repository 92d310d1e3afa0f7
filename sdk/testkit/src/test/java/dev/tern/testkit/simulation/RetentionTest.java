package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.call.CallDates;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Address;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What takes many minutes to happen, and so lies beyond the half minute of a seed. */
final class RetentionTest {
  private static final long MINUTE_MS = 60_000;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void anIdempotencyKeyHoldsForFifteenMinutesAcrossAMoveAndACrashAndIsThenForgotten() {
    Request once = SingleProbeRef.Requests.append("s", 1, 0).withIdempotencyKey("once");
    assertThat(version(scenario.call(scenario.inWest, once))).isEqualTo(1);
    scenario.world.runForMs(7 * MINUTE_MS);
    scenario.call(scenario.inEast, SingleProbeRef.Requests.append("s", 2, 0).withMoveHere());
    restart(scenario.east.nodes().getFirst());
    scenario.world.runForMs(8 * MINUTE_MS);
    assertThat(version(scenario.call(scenario.inWest, once))).isEqualTo(1);

    scenario.world.runForMs(30 * MINUTE_MS);
    assertThat(version(scenario.call(scenario.inWest, once))).isEqualTo(3);
  }

  /** The task's first step is confirmed during the pause, and its host hears of that on waking. */
  @Test
  void aTaskThatWakesAfterItsRetryIsForgottenMakesNoUpdate() {
    scenario.deploy(new Catalog(List.of(TreasuryType.INSTANCE)));
    SimRegion north = scenario.cluster.start(new RegionShape("north", 3, 1, 1, 1 << 20));
    SimClient client = north.connect(CallerSettings.defaults().withRetries(1500, 8, 100, false));
    assertThat(scenario.cluster.awaitReady(20_000)).isTrue();
    scenario.world.runForMs(15_000);
    SimNode sleeper = north.nodes().getLast();
    String crown = keyHostedBy(client, sleeper);
    String payer = keyHostedBy(client, north.nodes().getFirst());
    scenario.call(client, TreasuryRef.Requests.change(crown, 0));
    List<Answer> answers = new ArrayList<>();
    long commits = scenario.cluster.count(HostStats.Event.COMMIT);
    Request once = TreasuryRef.Requests.levy(crown, List.of(payer)).withIdempotencyKey("once");
    client.caller().call(once, answers::add);
    scenario.world.runUntil(() -> scenario.cluster.count(HostStats.Event.COMMIT) > commits, 1000);
    sleeper.process().pause(40 * MINUTE_MS);

    scenario.world.runForMs(41 * MINUTE_MS);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Confirmed.class);
    assertThat(scenario.cluster.count(HostStats.Event.TASK_RESUMED)).isEqualTo(1);
    assertThat(version(scenario.call(client, TreasuryRef.Requests.balance(payer)))).isEqualTo(1);
  }

  @Test
  void aHostThatWakesWithItsShardsDoesNotPassOnACallWhoseRetryIsForgotten() {
    String key = scenario.inEast.caller().mintKey();
    Request look = SingleProbeRef.Requests.look(key);
    Request once = SingleProbeRef.Requests.append(key, 1, 0).withIdempotencyKey("once");
    scenario.call(scenario.inEast, look.withMoveHere());
    scenario.call(scenario.inWest, look);
    scenario.west.nodes().getFirst().process().pause(40 * MINUTE_MS);
    // The east's pings are ahead of the call, so on waking it seems within reach.
    scenario.world.runForMs(300);
    scenario.call(scenario.inWest, once);
    assertThat(version(scenario.call(scenario.inEast, once))).isEqualTo(1);

    scenario.world.runForMs(41 * MINUTE_MS);

    assertThat(version(scenario.call(scenario.inWest, look))).isEqualTo(1);
  }

  @Test
  void updatesOutlastAPartitionOfAnHourAndTheirReceiptsAnswerForFifteenMinutesMore() {
    useInBothRegions();
    scenario.partition();
    List<Answer> numbered = scenario.call(scenario.inEast, append(2));
    List<Answer> named = scenario.call(scenario.inEast, append(3).withIdempotencyKey("named"));
    List<Answer> doomed = scenario.call(scenario.inEast, append(4).withIfVersion(0));
    scenario.world.runForMs(30 * MINUTE_MS);
    restart(scenario.east.nodes().getFirst());
    scenario.world.runForMs(30 * MINUTE_MS);
    scenario.heal();
    scenario.world.runForMs(15 * MINUTE_MS);

    assertVerdict(numbered, Answer.Confirmed.class);
    assertVerdict(named, Answer.Confirmed.class);
    assertVerdict(doomed, Answer.Rejected.class);
  }

  @Test
  void aSequencerKeepsAKeyThroughAPartitionAndACrashAndThenForgetsIt() {
    useInBothRegions();
    Request once = append(2).withIdempotencyKey("once");
    scenario.partition();
    scenario.settled(scenario.inWest, once);
    List<Answer> repeat = scenario.call(scenario.inEast, once);
    scenario.world.runForMs(45 * MINUTE_MS);
    restart(scenario.west.nodes().getFirst());
    scenario.world.runForMs(25 * MINUTE_MS);
    scenario.heal();
    scenario.world.runForMs(10_000);
    assertThat(repeat.getLast()).isInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L);

    scenario.world.runForMs(25 * MINUTE_MS);
    scenario.settled(scenario.inWest, once);

    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L, 2L);
  }

  /** A key counts from its first use, and a receipt from its verdict. */
  @Test
  void aKeyWhoseVerdictCameAfterALongCutIsNotAppliedAgainAndItsReceiptTells() {
    useInBothRegions();
    scenario.settled(scenario.inWest, append(2).withIdempotencyKey("forgotten"));
    Request once = append(3).withIdempotencyKey("once");
    Request dated = once.withBornMs(scenario.inEast.dateMs());
    scenario.partition();
    List<Answer> first = scenario.call(scenario.inEast, dated);
    scenario.world.runForMs(45 * MINUTE_MS);
    scenario.heal();
    scenario.world.runForMs(11 * MINUTE_MS);

    assertThat(scenario.settled(scenario.inWest, dated)).isEqualTo(CallDates.TOO_OLD);
    assertThat(scenario.settled(scenario.inWest, once)).isInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.inquire(scenario.inEast, first)).isInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aCopyThatRestartsInsideAPartitionDoesNotUnderstateHowStaleItIs() {
    useInBothRegions();
    scenario.partition();
    scenario.world.runForMs(30 * MINUTE_MS);
    restart(scenario.east.nodes().getFirst());
    Request look = MultiProbeRef.Requests.look("m").withView(View.CONFIRMED);

    assertThat(staleMs(scenario.call(scenario.inEast, look)))
        .isBetween(30 * MINUTE_MS, 31 * MINUTE_MS);

    scenario.heal();
    scenario.world.runForMs(5000);
    assertThat(staleMs(scenario.call(scenario.inEast, look))).isZero();
  }

  @Test
  void receiptsAnswerForFifteenMinutesAfterALongPartitionThoughTheirClientHasMovedOn() {
    useInBothRegions();
    scenario.partition();
    List<Answer> confirmed = scenario.call(scenario.inEast, append(2));
    List<Answer> doomed = scenario.call(scenario.inEast, append(3).withIfVersion(0));
    scenario.world.runForMs(100);
    SimNode node = scenario.east.nodes().getFirst();
    SimProcess dying = node.process();
    scenario.cluster.links().add((from, to) -> from == dying && to.role() == SimProcess.Role.STORE);
    List<Answer> lost = scenario.call(scenario.inEast, append(4));
    restart(node);
    scenario.world.runForMs(60 * MINUTE_MS);
    scenario.heal();

    for (int minute = 0; minute < 60; minute += 5) {
      scenario.world.runForMs(5 * MINUTE_MS);
      scenario.call(scenario.inEast, append(10 + minute));
      scenario.world.runForMs(2000);
      Class<?> orLater = minute < 15 ? Void.class : Answer.Invalid.class;
      assertThat(scenario.inquire(scenario.inEast, confirmed))
          .isInstanceOfAny(Answer.Confirmed.class, orLater);
      assertThat(scenario.inquire(scenario.inEast, doomed))
          .isInstanceOfAny(Answer.Rejected.class, orLater);
      assertThat(scenario.inquire(scenario.inEast, lost))
          .isInstanceOfAny(Answer.Rejected.class, orLater);
    }
    assertThat(scenario.inquire(scenario.inEast, doomed)).isInstanceOf(Answer.Invalid.class);
  }

  @Test
  void anUpdateLostLateInALongPartitionIsStillRejectedOutright() {
    useInBothRegions();
    scenario.partition();
    List<Answer> journaled = scenario.call(scenario.inEast, append(2));
    for (long tag = 10; tag < 40; tag++) {
      scenario.world.runForMs(MINUTE_MS);
      scenario.call(scenario.inEast, append(tag));
    }
    scenario.world.runForMs(100);
    SimNode node = scenario.east.nodes().getFirst();
    SimProcess doomed = node.process();
    scenario
        .cluster
        .links()
        .add((from, to) -> from == doomed && to.role() == SimProcess.Role.STORE);
    List<Answer> lost = scenario.call(scenario.inEast, append(4));
    restart(node);
    scenario.heal();
    scenario.world.runForMs(10_000);

    assertVerdict(journaled, Answer.Confirmed.class);
    assertVerdict(lost, Answer.Rejected.class);
  }

  @Test
  void aClientThatSleptPastItsVerdictIsNeverToldThatItsUpdateWasLost() {
    useInBothRegions();
    scenario.partition();
    List<Answer> answers = scenario.call(scenario.inEast, append(2));
    scenario.world.runForMs(100);
    SimLinks.Cut asleep =
        (from, to) -> from == scenario.inEast.process() || to == scenario.inEast.process();
    scenario.cluster.links().add(asleep);
    restart(scenario.east.nodes().getFirst());
    scenario.heal();
    scenario.world.runForMs(45 * MINUTE_MS);
    scenario.call(scenario.inWest, append(3));
    scenario.world.runForMs(5000);
    scenario.cluster.links().remove(asleep);
    scenario.world.runForMs(10_000);

    assertThat(answers)
        .hasSize(2)
        .last()
        .isInstanceOfAny(Answer.Confirmed.class, Answer.InDoubt.class);
  }

  @Test
  void aCopyThatStoppedFollowingIsCurrentWhenNextRead() {
    useInBothRegions();
    scenario.world.runForMs(65 * MINUTE_MS);
    for (long tag = 2; tag <= 4; tag++) {
      scenario.call(scenario.inWest, append(tag));
      scenario.world.runForMs(5000);
    }

    assertThat(scenario.cluster.count(HostStats.Event.UNSUBSCRIBED)).isPositive();
    assertThat(version(scenario.call(scenario.inEast, look()))).isEqualTo(4);
  }

  @Test
  void aKeyedUpdateKeepsItsPlaceThoughItsHostDiesOnAnsweringAndTheKeyIsSentAgain() {
    useInBothRegions();
    scenario.partition();
    Request keyed = append(2).withIdempotencyKey("first");
    Answer first = scenario.call(scenario.inEast, keyed).getFirst();
    scenario.inEast.process().kill();
    restart(scenario.east.nodes().getFirst());
    SimClient another = scenario.east.connect(CallerSettings.defaults());
    scenario.world.runForMs(3000);
    scenario.call(another, append(3));
    Answer repeat = scenario.call(another, keyed).getFirst();

    assertThat(((Answer.Tentative) repeat).result()).isEqualTo(((Answer.Tentative) first).result());
  }

  @Test
  void noViewShowsAKeyedUpdateThatItsHostCannotJournal() {
    useInBothRegions();
    SimProcess doomed = scenario.east.nodes().getFirst().process();
    scenario
        .cluster
        .links()
        .add((from, to) -> from == doomed && to.role() == SimProcess.Role.STORE);
    List<Answer> answers = new ArrayList<>();
    Request keyed = append(2).withIdempotencyKey("first");
    scenario.inEast.caller().call(keyed, answers::add);
    scenario.world.runForMs(50);
    scenario.inEast.caller().call(MultiProbeRef.Requests.look(keyed.key()), answers::add);
    scenario.world.runForMs(500);
    assertThat(answers).isEmpty();

    scenario.world.runForMs(1000);
    assertThat(answers).hasSize(2).allMatch(Answer.Tentative.class::isInstance);
  }

  @Test
  void anUpdateLostAfterALongLullNeverReadsAsConfirmed() {
    useInBothRegions();
    scenario.world.runForMs(25 * MINUTE_MS);
    SimNode node = scenario.east.nodes().getFirst();
    SimProcess doomed = node.process();
    scenario
        .cluster
        .links()
        .add((from, to) -> from == doomed && to.role() == SimProcess.Role.STORE);
    List<Answer> lost = scenario.call(scenario.inEast, append(2));
    restart(node);
    scenario.world.runForMs(10_000);
    assertVerdict(lost, Answer.Rejected.class);

    for (long tag = 10; tag < 18; tag++) {
      scenario.call(scenario.inEast, append(tag));
      scenario.world.runForMs(5 * MINUTE_MS);
      assertThat(scenario.inquire(scenario.inEast, lost))
          .isInstanceOfAny(Answer.Rejected.class, Answer.Invalid.class);
    }
  }

  @Test
  void aReceiptIssuedAfterAnIdleHourAnswersOnceItsClientHasMovedOn() {
    useInBothRegions();
    scenario.world.runForMs(60 * MINUTE_MS);
    List<Answer> first = scenario.call(scenario.inEast, append(2));
    scenario.world.runForMs(15 * MINUTE_MS);
    scenario.call(scenario.inEast, append(3));

    assertVerdict(first, Answer.Confirmed.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostThatWakesFromALongPauseDoesNotPassOnACallThatWasSinceApplied(boolean task) {
    SimRegion south = scenario.cluster.start(new RegionShape("south", 3, 1, 1, 1 << 20));
    SimClient inSouth = south.connect(CallerSettings.defaults().withDeadlineMs(10_000));
    scenario.world.runForMs(10_000);
    List<String> keys = IntStream.range(0, 40).mapToObj(i -> "s" + i).toList();
    for (String key : keys) {
      scenario.call(scenario.inWest, SingleProbeRef.Requests.append(key, 1, 0));
      scenario.call(inSouth, SingleProbeRef.Requests.look(key));
    }
    south.nodes().getLast().process().pause(26 * MINUTE_MS);
    // The west's pings are ahead of the calls, so on waking it seems within reach.
    scenario.world.runForMs(300);
    keys.forEach(
        key ->
            inSouth
                .caller()
                .call(
                    task
                        ? SingleProbeRef.Requests.relay(key, 2, "other", "m")
                        : SingleProbeRef.Requests.append(key, 2, 0),
                    _ -> {}));
    scenario.world.runForMs(25 * MINUTE_MS);
    keys.forEach(key -> scenario.call(scenario.inWest, SingleProbeRef.Requests.append(key, 3, 0)));
    scenario.world.runForMs(6 * MINUTE_MS);

    assertThat(keys)
        .map(key -> version(scenario.call(scenario.inWest, SingleProbeRef.Requests.look(key))))
        .containsOnly(3L);
  }

  /** Leaves the sequencer in the west, and a copy in each region. */
  private void useInBothRegions() {
    scenario.call(scenario.inWest, append(1));
    scenario.world.runForMs(2000);
    assertThat(version(scenario.call(scenario.inEast, look()))).isEqualTo(1);
  }

  private static long staleMs(List<Answer> answers) {
    return ((Answer.Confirmed) answers.getLast()).staleMs();
  }

  private void restart(SimNode node) {
    node.crash();
    node.start();
    assertThat(scenario.cluster.awaitReady(10_000)).isTrue();
  }

  private void assertVerdict(List<Answer> answers, Class<? extends Answer> verdict) {
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class, verdict);
    assertThat(scenario.inquire(scenario.inEast, answers)).isExactlyInstanceOf(verdict);
  }

  private static String keyHostedBy(SimClient client, SimNode node) {
    return Stream.generate(client.caller()::mintKey)
        .limit(100)
        .filter(
            key ->
                client.routes().owner(ActorId.of(TreasuryType.INSTANCE.id(), key).shard())
                        instanceof Address owner
                    && owner.host().equals(node.name()))
        .findFirst()
        .orElseThrow();
  }

  private static long version(List<Answer> answers) {
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Confirmed.class);
    return ((Answer.Confirmed) answers.getFirst()).version();
  }

  private static Request append(long tag) {
    return MultiProbeRef.Requests.append("m", tag, 0);
  }

  private static Request look() {
    return MultiProbeRef.Requests.look("m").withView(View.CONFIRMED);
  }
}
