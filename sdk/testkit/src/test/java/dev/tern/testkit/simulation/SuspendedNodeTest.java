package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.PauseDetector;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node's machine wakes. Its steady clock has stood still, so only the wall clock shows it. */
final class SuspendedNodeTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void itPassesOnNoUpdateThatMayHaveLainInItsSockets() {
    Request keyed = SingleProbeRef.Requests.append("a", 2, 0).withIdempotencyKey("k");
    scenario.settled(scenario.inEast, SingleProbeRef.Requests.append("a", 1, 0));
    scenario.settled(scenario.inEast, keyed);
    scenario.world.runForMs(40 * 60_000);

    scenario.west.nodes().forEach(node -> node.process().stepWallClock(40 * 60_000));

    assertThat(scenario.settled(scenario.inWest, keyed)).isEqualTo(PauseDetector.JUST_ENDED);
    assertThat(scenario.settled(scenario.inWest, SingleProbeRef.Requests.append("a", 3, 0)))
        .isInstanceOfSatisfying(
            Answer.Confirmed.class, it -> assertThat(it.version()).isEqualTo(3));
  }

  @Test
  void norIfOnlyTheClockOfAPeerShowsIt() {
    Request keyed = SingleProbeRef.Requests.append("a", 1, 0).withIdempotencyKey("k");
    scenario.settled(scenario.inEast, keyed);
    scenario.world.runForMs(40 * 60_000);

    scenario.west.nodes().forEach(node -> node.process().learnOfSuspension(40 * 60_000));

    assertThat(scenario.settled(scenario.inWest, keyed)).isEqualTo(PauseDetector.JUST_ENDED);
  }

  @Test
  void aTentativeUpdateIsServedThoughTheClockLeaps() {
    assertThat(firstAnswerThroughLeaps(1)).isInstanceOf(Answer.Tentative.class);
  }

  @Test
  @ExpectedToFail("K170")
  void andThoughItKeepsLeaping() {
    assertThat(firstAnswerThroughLeaps(5)).isInstanceOf(Answer.Tentative.class);
  }

  private Answer firstAnswerThroughLeaps(int leaps) {
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.append("m", 1, 0));
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("m", 2, 0));
    List<Answer> answers = new ArrayList<>();
    scenario.inWest.caller().call(MultiProbeRef.Requests.append("m", 3, 0), answers::add);
    for (int i = 0; i < leaps; i++) {
      scenario.west.nodes().forEach(node -> node.process().stepWallClock(2 * 60_000));
      scenario.world.runForMs(400);
    }
    scenario.world.runForMs(2000);
    return answers.getFirst();
  }

  /** It must take the update before it has reached any peer (promise 5). */
  @Test
  @ExpectedToFail("K16")
  void norDoesTheOnlyHostOfARegionJournalOneBeforeItLearnsOfIt() {
    Request keyed = MultiProbeRef.Requests.append("m", 1, 0).withIdempotencyKey("k");
    scenario.settled(scenario.inEast, keyed);
    scenario.world.runForMs(55 * 60_000);

    scenario.partition();
    scenario.settled(scenario.inWest, keyed);
    scenario.west.nodes().forEach(node -> node.process().learnOfSuspension(55 * 60_000));
    scenario.heal();
    scenario.world.runForMs(10_000);

    assertThat(scenario.latestLog("m")).containsExactly(1L);
  }

  /** Its sender has long since gone, so nobody retries it. */
  @Test
  void norDoesItAcceptSuchAnUpdateOfAMultiInstanceActor() {
    Request keyed = MultiProbeRef.Requests.append("m", 1, 0).withIdempotencyKey("k");
    scenario.settled(scenario.inEast, keyed);
    scenario.world.runForMs(55 * 60_000);

    scenario.west.nodes().forEach(node -> node.process().stepWallClock(55 * 60_000));
    scenario.inWest.caller().call(keyed, _ -> {});
    scenario.world.runForMs(100);
    scenario.inWest.process().kill();
    scenario.world.runForMs(3000);

    assertThat(scenario.latestLog("m")).containsExactly(1L);
  }

  /** Its memory has yet to be read from a disk, say. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void evenIfItIsSlowToReadItsSockets(boolean multi) {
    Request keyed =
        (multi
                ? MultiProbeRef.Requests.append("a", 1, 0)
                : SingleProbeRef.Requests.append("a", 1, 0))
            .withIdempotencyKey("k");
    Request look = multi ? MultiProbeRef.Requests.look("a") : SingleProbeRef.Requests.look("a");
    scenario.settled(scenario.inWest, keyed);
    scenario.world.runForMs(55 * 60_000);
    SimProcess node = scenario.west.nodes().getFirst().process();

    node.stepWallClock(55 * 60_000);
    scenario.call(scenario.inWest, SingleProbeRef.Requests.look("a"));
    node.pause(multi ? 600 : 2100);
    scenario.world.runForMs(multi ? 550 : 2050);
    scenario.inWest.caller().callOnce(keyed, false, _ -> {});
    scenario.world.runForMs(150);
    scenario.inWest.process().kill();
    scenario.world.runForMs(5000);

    assertVersion(look, 1);
  }

  /**
   * The node has yet to find the actor. To it no time passes, so the retry is made beforehand here,
   * and forgotten.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesItPassOnOrRunAnUpdateThatItHadAlreadyAdmitted(boolean bringsActor) {
    Request keyed = SingleProbeRef.Requests.append("a", 1, 0).withIdempotencyKey("k");
    scenario.settled(scenario.inEast, keyed);
    scenario.world.runForMs(40 * 60_000);
    SimProcess node = scenario.west.nodes().getFirst().process();
    SimLinks.Cut stall = (from, to) -> from == node && to.role() == SimProcess.Role.STORE;
    scenario.cluster.links().add(stall);
    scenario.inWest.caller().callOnce(bringsActor ? keyed.withMoveHere() : keyed, false, _ -> {});
    scenario.world.runForMs(50);
    scenario.inWest.process().kill();

    node.stepWallClock(40 * 60_000);
    scenario.cluster.links().remove(stall);
    scenario.world.runForMs(5000);

    assertVersion(SingleProbeRef.Requests.look("a"), 1);
  }

  @Test
  void itGoesOnTakingTentativeUpdatesSinceItsClockMayOnlyHaveBeenSet() {
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("m", 1, 0));

    scenario.west.nodes().forEach(node -> node.process().stepWallClock(40 * 60_000));

    assertThat(scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("m", 2, 0)))
        .isInstanceOf(Answer.Confirmed.class);
  }

  private void assertVersion(Request look, long version) {
    assertThat(scenario.settled(scenario.inEast, look.withView(View.LATEST)))
        .isInstanceOfSatisfying(
            Answer.Confirmed.class, it -> assertThat(it.version()).isEqualTo(version));
  }
}
