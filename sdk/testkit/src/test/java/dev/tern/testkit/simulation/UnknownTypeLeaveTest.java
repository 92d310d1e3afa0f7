package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.directory.Topology;
import dev.tern.core.effects.DeadLetter;
import dev.tern.core.effects.DeadLetter.Cause;
import dev.tern.core.effects.DeadLetterOrder;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The west leaves with unfinished business of actors that its build, or the east's, lacks. */
final class UnknownTypeLeaveTest {
  private static final Catalog FULL =
      new Catalog(List.of(MailerType.INSTANCE, MultiProbeType.INSTANCE));
  private static final Catalog LACKING = new Catalog(List.of(SingleProbeType.INSTANCE));

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final SimNode leaver = scenario.west.nodes().getFirst();

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void lettersRemindersAndOutcomesArriveOnce(boolean leaverLacks, boolean heirLacks) {
    scenario.deploy(FULL);
    String ana = scenario.inWest.caller().mintKey();
    String bo = scenario.inEast.caller().mintKey();
    Request send = MailerRef.Requests.send(ana, bo, "take", 0).withIdempotencyKey("once");
    scenario.partition();
    scenario.settled(scenario.inWest, send);
    assertThat(scenario.call(scenario.inWest, MailerRef.Requests.remind(ana, "take")))
        .hasExactlyElementsOfTypes(Answer.Confirmed.class);

    leave(leaverLacks, heirLacks);

    assertThat(scenario.settled(scenario.inEast, send)).isInstanceOf(Answer.Confirmed.class);
    assertThat(List.of(taken(ana), taken(bo))).containsExactly(1L, 1L);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void aDeadLetterGoesAlong(boolean leaverLacks, boolean heirLacks) {
    scenario.deploy(FULL);
    String ana = scenario.inWest.caller().mintKey();
    String bo = scenario.inEast.caller().mintKey();
    scenario.settled(scenario.inWest, MailerRef.Requests.send(ana, bo, "throw", 0));
    scenario.world.runForMs(5000);

    leave(leaverLacks, heirLacks);

    assertThat(deadLettersOf(ana)).extracting(DeadLetter::cause).containsExactly(Cause.FAULT);
  }

  @Test
  void aVerdictThatWasOwedGoesAlong() {
    scenario.deploy(FULL);
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("m", 1, 0));
    scenario.latestLog("m");
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.look("m"));
    SimLinks.Cut answers = (from, to) -> from.region().equals("west") && to.region().equals("east");
    List<Answer> update = scenario.call(scenario.inEast, MultiProbeRef.Requests.append("m", 2, 0));
    scenario.cluster.links().add(answers);
    scenario.world.runForMs(3000);
    scenario.partition();
    scenario.cluster.links().remove(answers);
    assertThat(update).hasExactlyElementsOfTypes(Answer.Tentative.class);

    leave(true, true);

    assertThat(update).last().isInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L);
  }

  @Test
  void aLeaveSaysThatATentativeUpdateNeedsItsTypeAndGoesOnOnceBothHaveIt() {
    beginToLeaveWithATentativeUpdate();
    assertThat(leaver.status().problem()).contains("that this build has their type");
    deploy(scenario.west, FULL);

    assertThat(scenario.west.is(Topology.Standing.LEFT)).isTrue();
    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L);
  }

  @Test
  @ExpectedToFail("K47")
  void aTentativeUpdateDoesNotHoldUpALeaveToAnHeirThatHasItsType() {
    beginToLeaveWithATentativeUpdate();

    assertThat(scenario.west.is(Topology.Standing.LEFT)).as(leaver.status().problem()).isTrue();
    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L);
  }

  private void beginToLeaveWithATentativeUpdate() {
    scenario.deploy(FULL);
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.append("m", 1, 0));
    scenario.partition();
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("m", 2, 0));
    deploy(scenario.west, LACKING);
    scenario.heal();

    leaver.requestLeave("east");
    scenario.world.runForMs(60_000);
  }

  private void leave(boolean leaverLacks, boolean heirLacks) {
    deploy(scenario.west, leaverLacks ? LACKING : FULL);
    deploy(scenario.east, heirLacks ? LACKING : FULL);
    scenario.heal();
    leaver.requestLeave("east");
    scenario.world.runForMs(60_000);
    assertThat(scenario.west.is(Topology.Standing.LEFT)).as(leaver.status().problem()).isTrue();
    deploy(scenario.east, FULL);
  }

  private void deploy(SimRegion region, Catalog build) {
    scenario.cluster.deployUnchecked(build);
    region.nodes().forEach(SimNode::crash);
    region.nodes().forEach(SimNode::start);
    scenario.world.runForMs(15_000);
  }

  private List<DeadLetter> deadLettersOf(String key) {
    var order = new DeadLetterOrder(DeadLetterOrder.Action.LIST, 0, Long.MAX_VALUE);
    List<Answer> answers = new ArrayList<>();
    scenario.east.nodes().getFirst().call(order.toRequest(MailerType.INSTANCE, key), answers::add);
    scenario.world.runForMs(3000);
    byte[] report = requireNonNull(((Answer.Confirmed) answers.getLast()).result());
    return DeadLetterOrder.Report.of(report).letters();
  }

  private long taken(String key) {
    Answer answer = scenario.settled(scenario.inEast, MailerRef.Requests.taken(key));
    return MailerType.TAKEN.decode(requireNonNull(((Answer.Confirmed) answer).result()));
  }
}
