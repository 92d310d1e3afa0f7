package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostThresholds;
import dev.tern.core.store.Commit;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Promises 3 and 5 as they are worded, in cases that docs/promises.md once listed as exceptions.
 */
final class ExceptionsAtCopiesTest implements StoppableType.Judge {
  private static final long MINUTE_MS = 60_000;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final World world = scenario.world;
  private int runsToStop;

  @BeforeEach
  void theWestHasTheSequencerAndTheEastACopy() {
    scenario.settled(scenario.inWest, append(0));
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.look("m"));
  }

  /** A refusal would do, or a view with the update. One stop is chance: the machine was busy. */
  @Test
  void anUpdateThatWasStoppedOnceIsEitherRefusedOrInTheView() {
    scenario.deploy(new Catalog(List.of(new StoppableType<>(MultiProbeType.INSTANCE, this))));
    scenario.partition();
    runsToStop = 1;
    Answer first = scenario.settled(scenario.inEast, append(1));
    scenario.settled(scenario.inEast, append(2));

    assertThat(viewInEast())
        .isEqualTo(first instanceof Answer.Tentative ? List.of(0L, 1L, 2L) : List.of(0L, 2L));
  }

  /** The machine is busy as the copy is loaded again. The sequencer then confirms the update. */
  @Test
  void anAcceptedUpdateThatIsStoppedTwiceIsLeftOutOfTheViewUntilItsVerdict() {
    scenario.deploy(new Catalog(List.of(new StoppableType<>(MultiProbeType.INSTANCE, this))));
    scenario.partition();
    List<Answer> answers = scenario.call(scenario.inEast, append(1));
    scenario.settled(scenario.inEast, append(2));

    runsToStop = 2;
    restart(scenario.east);
    assertThat(viewInEast()).containsExactly(0L, 2L);

    scenario.heal();
    world.runForMs(10_000);
    assertThat(answers).last().isInstanceOf(Answer.Confirmed.class);
    assertThat(viewInEast()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void aKeyThatAnotherRegionHasHadConfirmedIsNotShownTwice() {
    Request keyed = append(1).withIdempotencyKey("k");
    scenario.settled(scenario.inWest, keyed);
    world.runForMs(2000);
    scenario.partition();
    scenario.settled(scenario.inEast, keyed);

    assertThat(viewInEast()).containsExactly(0L, 1L);
  }

  @Test
  void theCallsBehindOneThatIsStoppedAreServed() {
    scenario.deploy(new Catalog(List.of(new StoppableType<>(MultiProbeType.INSTANCE, this))));
    scenario.partition();
    scenario.settled(scenario.inEast, append(1));
    List<Answer> answers = new ArrayList<>();
    runsToStop = 1;

    scenario.inEast.caller().callOnce(append(2), false, _ -> {});
    // So many that the caller cannot hide their refusals by retrying.
    for (int tag = 3; tag < 503; tag++) {
      scenario.inEast.caller().callOnce(append(tag), false, answers::add);
    }
    world.runForMs(1000);

    assertThat(answers).hasSize(500).hasOnlyElementsOfType(Answer.Tentative.class);
  }

  @Test
  void aLeavingRegionThatIsCutOffStillTakesTentativeUpdates() {
    join("north");
    SimLinks.Cut noHeir = (from, to) -> from.region().equals("east") && to.region().equals("north");
    scenario.cluster.links().add(noHeir);
    scenario.east.nodes().getFirst().requestLeave("north");
    world.runForMs(3000);
    cutOff("east");
    world.runForMs(MINUTE_MS);

    assertThat(scenario.east.is(Standing.LEAVING)).isTrue();
    assertThat(scenario.settled(scenario.inEast, append(1))).isInstanceOf(Answer.Tentative.class);
  }

  @Test
  @ExpectedToFail("M12")
  void aLeavingRegionTakesTentativeUpdatesUntilItHasLeft() {
    assertThat(firstAnswerLateInALeave()).isInstanceOf(Answer.Tentative.class);
  }

  @Test
  @ExpectedToFail("M12")
  void aLeavingRegionWhoseShardsHaveLatelyMovedRefusesNoUpdate() {
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(SimNode::start);
    world.runForMs(15_000);

    assertThat(firstAnswerLateInALeave()).isNotInstanceOf(Answer.Refused.class);
  }

  private Answer firstAnswerLateInALeave() {
    scenario.east.nodes().getFirst().requestLeave("west");
    assertThat(world.runUntil(() -> scenario.east.is(Standing.LEAVING), MINUTE_MS)).isTrue();
    world.runForMs(500);
    assertThat(scenario.east.is(Standing.LEAVING)).isTrue();
    return scenario.call(scenario.inEast, append(1)).getFirst();
  }

  /** The update has no key of its caller's, so it can be no repeat. */
  @Test
  void aRegionThatHasJoinedAgainTakesTentativeUpdatesWhileItsHeirIsCutOff() {
    SimRegion north = join("north");
    north.nodes().getFirst().requestLeave("west");
    assertThat(world.runUntil(() -> north.is(Standing.LEFT), MINUTE_MS)).isTrue();
    north.destroy();
    world.runForMs(3000);
    cutOff("west");
    SimClient atNamesake = join("north").connect(CallerSettings.defaults());
    world.runForMs(10 * MINUTE_MS);
    assertThat(scenario.settled(atNamesake, append(1))).isInstanceOf(Answer.Tentative.class);

    List<Answer> answers = new ArrayList<>();
    atNamesake.caller().callOnce(append(2), false, answers::add);
    world.runForMs(2000);

    assertThat(answers).singleElement().isInstanceOf(Answer.Tentative.class);
  }

  /** Any word would do: the new value, the old one marked as stale, or the end of the watch. */
  @Test
  void aWatchInARegionThatHasLeftDoesNotFallSilent() {
    List<Answer> pushed = new ArrayList<>();
    scenario.inEast.caller().watch(MultiProbeRef.Requests.look("m"), pushed::add);
    world.runForMs(2000);
    assertThat(pushed).hasSize(1);
    scenario.east.nodes().getFirst().requestLeave("west");
    assertThat(world.runUntil(() -> scenario.east.is(Standing.LEFT), MINUTE_MS)).isTrue();
    world.runForMs(3000);
    assertThat(scenario.settled(scenario.inWest, append(1))).isInstanceOf(Answer.Confirmed.class);
    world.runForMs(5 * MINUTE_MS);

    assertThat(pushed).hasSizeGreaterThan(1);
  }

  /** The store is well, and the client is there to send the update again. */
  @Test
  void anUpdateThatWasAnsweredOutlivesItsHost() {
    List<List<Answer>> calls = new ArrayList<>();
    for (int tag = 1; tag <= 20; tag++) {
      calls.add(scenario.call(scenario.inEast, append(tag)));
    }
    restart(scenario.east);

    assertThat(calls.stream().map(List::getLast).filter(it -> !(it instanceof Answer.Confirmed)))
        .isEmpty();
  }

  @Test
  void aTentativeAnswerDoesNotWaitForADiskThatHasJustBecomeSlow() {
    scenario.east.store().slowDown(900);

    for (int tag = 1; tag <= 20; tag++) {
      long beganMs = world.millis();
      assertThat(scenario.call(scenario.inEast, append(tag)))
          .first()
          .isInstanceOf(Answer.Tentative.class);
      assertThat(world.millis() - beganMs).isLessThan(150);
    }
  }

  @Test
  @ExpectedToFail("L61")
  void norDoesTheFirstCallToACopyThatItsRegionHasNeverUsed() {
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("unused", 0, 0));
    scenario.east.store().slowDown(900);
    long beganMs = world.millis();

    assertThat(scenario.call(scenario.inEast, MultiProbeRef.Requests.append("unused", 1, 0)))
        .first()
        .isInstanceOf(Answer.Tentative.class);

    assertThat(world.millis() - beganMs).as("159 ms on a sound disk").isLessThan(500);
  }

  /** The store is in touch again at once, and would pass a fence check. */
  @Test
  void norForOneToWhichACommitHasToBeSentAgain() {
    scenario.east.store().slowDown(900);
    // By chance, a commit may be known at once to have failed.
    for (int i = 0; i < 24; i++) {
      assertPromptAnswersAfterAHiccup();
      scenario.east.store().slowDown(-900);
      world.runForMs(20_000);
      scenario.call(scenario.inEast, append(0));
      world.runForMs(5000);
      scenario.east.store().slowDown(900);
    }
  }

  private void assertPromptAnswersAfterAHiccup() {
    SimLinks.Cut hiccup = (_, to) -> to == scenario.east.store().process();
    scenario.cluster.links().add(hiccup);
    scenario.inEast.caller().call(append(1), _ -> {});
    world.runForMs(20);
    scenario.cluster.links().remove(hiccup);

    long longestMs = 0;
    for (int tag = 2; tag <= 20; tag++) {
      long beganMs = world.millis();
      assertThat(scenario.call(scenario.inEast, append(tag)))
          .first()
          .isInstanceOf(Answer.Tentative.class);
      longestMs = Math.max(longestMs, world.millis() - beganMs);
    }
    assertThat(longestMs).as("the longest wait, in ms").isLessThan(500);
  }

  @Test
  void anUpdateThatWasAnsweredAheadOfASlowDiskGetsAVerdictThoughItsHostDies() {
    scenario.east.store().slowDown(900);
    List<List<Answer>> calls = new ArrayList<>();
    for (int tag = 1; tag <= 12; tag++) {
      Request update = append(tag);
      calls.add(
          scenario.call(
              scenario.inEast, tag % 2 == 0 ? update : update.withIdempotencyKey("k" + tag)));
    }
    scenario.east.store().slowDown(-900);
    restart(scenario.east);

    List<Long> confirmed = new ArrayList<>(List.of(0L));
    for (int tag = 1; tag <= calls.size(); tag++) {
      Answer verdict = calls.get(tag - 1).getLast();
      if (verdict instanceof Answer.Confirmed) {
        confirmed.add((long) tag);
      } else {
        assertThat(verdict)
            .isInstanceOfSatisfying(Answer.Rejected.class, it -> assertThat(it.lost()).isTrue());
      }
    }
    assertThat(confirmed).as("some were lost").hasSizeLessThanOrEqualTo(calls.size());
    assertThat(viewInEast()).isEqualTo(confirmed);
  }

  /** The calls take most of the host's room for open ones. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUpdateThatWasAnsweredInABurstOutlivesItsHost(boolean clientIsKnown) {
    String key = "k".repeat(Limits.KEY_BYTES);
    SimClient other = scenario.east.connect(CallerSettings.defaults());
    scenario.settled(other, MultiProbeRef.Requests.append(key, 0, 0));
    if (clientIsKnown) {
      // Otherwise its first update writes a note, whose commit takes the burst along.
      scenario.settled(scenario.inEast, MultiProbeRef.Requests.append(key, 2, 0));
    }
    scenario.east.store().slowDown(90);
    List<Answer> heard = new ArrayList<>();
    Request idle = MultiProbeRef.Requests.append(key, 1, 0).withIfVersion(0);
    for (int i = 0; i < 10_000; i++) {
      scenario.inEast.caller().call(idle, heard::add);
      other.caller().call(idle, heard::add);
    }
    assertThat(world.runUntil(() -> heard.size() >= 1000, 2000)).isTrue();
    restart(scenario.east);

    assertThat(heard.stream().filter(it -> it instanceof Answer.Rejected no && no.lost()).count())
        .as("updates that were lost")
        .isZero();
  }

  @Test
  void aReceiptDoesNotSayTentativeOnceItsUpdateWasAcknowledgedAsConfirmed() {
    scenario.partition();
    List<List<Answer>> calls = new ArrayList<>();
    for (int tag = 1; tag <= 100; tag++) {
      calls.add(scenario.call(scenario.inEast, append(tag)));
    }
    scenario.heal();
    world.runUntil(() -> calls.getLast().size() == 2, 10_000);
    assertThat(calls.getLast().getLast()).isInstanceOf(Answer.Confirmed.class);
    scenario.partition();
    restart(scenario.east);

    assertThat(scenario.inquire(scenario.inEast, calls.getLast()))
        .isInstanceOf(Answer.Confirmed.class);
  }

  /** The client is there throughout. In a region that was never an heir, it hears "lost". */
  @Test
  void anUpdateThatAnHeirLosesInALongPartitionIsRejectedOnceThatHeals() {
    SimRegion north = join("north");
    north.nodes().getFirst().requestLeave("east");
    assertThat(world.runUntil(() -> north.is(Standing.LEFT), MINUTE_MS)).isTrue();
    north.destroy();
    world.runForMs(3000);

    scenario.partition();
    List<Answer> answers = loseWithItsHost(false);
    world.runForMs(25 * MINUTE_MS);
    scenario.heal();
    world.runForMs(30_000);

    assertThat(answers.getLast()).isInstanceOf(Answer.Rejected.class);
  }

  /** As a caller over HTTP would, it keeps the receipt, and asks when the partition has healed. */
  @Test
  void aReceiptOfAnUpdateThatWasLostInALongPartitionSaysRejectedOnceThatHeals() {
    scenario.partition();
    List<Answer> answers = loseWithItsHost(true);
    for (int minute = 1; minute <= 25; minute++) {
      scenario.settled(scenario.inEast, append(2 + minute));
      world.runForMs(MINUTE_MS);
    }
    scenario.heal();
    world.runForMs(10_000);

    assertThat(scenario.inquire(scenario.inEast, answers)).isInstanceOf(Answer.Rejected.class);
  }

  @Test
  void soDoesOneWhoseNodeRestartsJustAfterTheHealing() {
    scenario.partition();
    List<Answer> answers = loseWithItsHost(true);
    for (int minute = 1; minute <= 25; minute++) {
      scenario.settled(scenario.inEast, append(2 + minute));
      world.runForMs(MINUTE_MS);
    }
    scenario.heal();
    world.runForMs(10_000);
    restart(scenario.east);

    assertThat(scenario.inquire(scenario.inEast, answers)).isInstanceOf(Answer.Rejected.class);
  }

  @Test
  void thePiecesOfAStateThatWasBeingStagedAreDeletedAfterACrash() {
    scenario.cluster.useThresholds(new HostThresholds(4 << 20, 32 << 10, 60 << 10, 512, 1));
    restart(scenario.west);
    scenario.settled(scenario.inWest, append(1));
    int shard = ActorId.of(MultiProbeType.INSTANCE.id(), "m").shard();
    scenario.inEast.caller().call(append(2), _ -> {});
    assertThat(
            world.runUntil(
                () -> scenario.west.store().peek(shard, Commit.stagingKey()).isPresent(), 2000))
        .isTrue();
    // As if the actor had been deleted, or had shrunk: the shard never stages another state.
    scenario.cluster.useThresholds(HostThresholds.DEFAULTS);
    restart(scenario.west);
    world.runForMs(60 * MINUTE_MS);

    assertThat(scenario.west.store().peek(shard, Commit.stagingKey())).isEmpty();
  }

  @Override
  public boolean stopsMethod(String name, Input arguments) {
    return name.equals("append") && runsToStop-- > 0;
  }

  @Override
  public boolean stopsDecoding() {
    return false;
  }

  @Override
  public boolean stopsSaving() {
    return false;
  }

  /** The east's host answers a keyed update while its store is stalled, and then dies. */
  private List<Answer> loseWithItsHost(boolean once) {
    SimProcess host = scenario.east.nodes().getFirst().process();
    scenario.cluster.links().add((from, to) -> from == host && to.name().equals("east-store"));
    Request keyed = append(2).withIdempotencyKey("k");
    List<Answer> answers = new ArrayList<>();
    if (once) {
      scenario.inEast.caller().callOnce(keyed, false, answers::add);
    } else {
      scenario.inEast.caller().call(keyed, answers::add);
    }
    world.runUntil(() -> !answers.isEmpty(), 2000);
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class);
    restart(scenario.east);
    return answers;
  }

  private List<Long> viewInEast() {
    Answer view = scenario.settled(scenario.inEast, MultiProbeRef.Requests.look("m"));
    return requireNonNull(HistoryRecorder.sight(view)).log();
  }

  private void restart(SimRegion region) {
    region.nodes().forEach(SimNode::crash);
    region.nodes().forEach(SimNode::start);
    world.runForMs(10_000);
  }

  private void cutOff(String region) {
    scenario
        .cluster
        .links()
        .add((from, to) -> from.region().equals(region) != to.region().equals(region));
  }

  private SimRegion join(String name) {
    SimRegion region = scenario.cluster.start(new RegionShape(name, 1, 1, 1, 1 << 20));
    world.runForMs(10_000);
    return region;
  }

  private static Request append(long tag) {
    return MultiProbeRef.Requests.append("m", tag, 0);
  }
}
