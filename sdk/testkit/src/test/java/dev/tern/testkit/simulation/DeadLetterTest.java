package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.directory.Topology;
import dev.tern.core.effects.DeadLetter;
import dev.tern.core.effects.DeadLetterOrder;
import dev.tern.core.effects.DeadLetterOrder.Action;
import dev.tern.core.effects.DeadLetterOrder.Report;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Letters that fail and have no fallback. */
final class DeadLetterTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private String ana = "";
  private String bo = "";

  @BeforeEach
  void deploy() {
    scenario.deploy(new Catalog(List.of(MailerType.INSTANCE)));
    ana = scenario.inWest.caller().mintKey();
    bo = scenario.inEast.caller().mintKey();
  }

  @Test
  void everyFailureIsKeptButNoDecisionIsAndLaterLettersPass() {
    for (String how : List.of("throw", "decline", "stop", "grow", "take")) {
      confirm(MailerRef.Requests.send(ana, bo, how, 0));
    }
    confirm(MailerRef.Requests.send(ana, "~57~nobody", "take", 0));
    confirm(MailerRef.Requests.remind(ana, "throw"));
    confirm(MailerRef.Requests.remind(ana, "decline"));

    assertThat(list())
        .extracting(DeadLetter::cause)
        .containsExactly(
            DeadLetter.Cause.FAULT,
            DeadLetter.Cause.FAULT,
            DeadLetter.Cause.UNFIT,
            DeadLetter.Cause.NO_REGION,
            DeadLetter.Cause.FAULT);
    assertThat(taken(bo)).isEqualTo(1);
  }

  @Test
  void aRepeatedRetryAppliesALetterOnceAndADroppedOneIsGone() {
    confirm(MailerRef.Requests.send(ana, bo, "throw", 0));
    confirm(MailerRef.Requests.send(ana, bo, "throw", 0));
    long first = list().getFirst().number();
    assertThat(order(Action.RETRY, first, first).matched()).isEqualTo(1);
    assertThat(order(Action.RETRY, first, first).matched()).isZero();
    List<DeadLetter> both = list();
    assertThat(both).hasSize(2);

    confirm(MailerRef.Requests.mend(bo));
    order(Action.DROP, 0, both.getFirst().number());
    order(Action.RETRY, 0, both.getLast().number());
    scenario.deploy(new Catalog(List.of(MailerType.INSTANCE)));
    order(Action.RETRY, 0, both.getLast().number());

    assertThat(list()).isEmpty();
    assertThat(taken(bo)).isEqualTo(1);
    assertThat(counted()).isZero();
  }

  @Test
  void theyAreFoundAgainAfterACrashAndAfterTheirRegionLeaves() {
    confirm(MailerRef.Requests.send(ana, bo, "throw", 0));
    scenario.deploy(new Catalog(List.of(MailerType.INSTANCE)));
    assertThat(counted()).isEqualTo(1);

    scenario.west.nodes().getFirst().requestLeave("east");
    assertThat(scenario.world.runUntil(() -> scenario.west.is(Topology.Standing.LEFT), 120_000))
        .isTrue();
    assertThat(counted()).isEqualTo(1);
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(SimNode::start);
    scenario.world.runForMs(10_000);

    assertThat(scenario.east.nodes().getFirst().deadLetters()).isEqualTo(1);
    assertThat(list()).hasSize(1);
  }

  @Test
  void aLetterThatIsOnlyOutOfReachIsNotListed() {
    scenario.partition();
    scenario.settled(scenario.inWest, MailerRef.Requests.send(ana, bo, "take", 0));
    scenario.world.runForMs(600_000);
    assertThat(counted()).isZero();

    scenario.heal();
    scenario.world.runForMs(10_000);

    assertThat(taken(bo)).isEqualTo(1);
  }

  @Test
  void aFullListHoldsItsSenderBackUntilItIsEmptied() {
    Request heavy = MailerRef.Requests.send(ana, bo, "throw", 300_000);
    for (int i = 0; i < 3; i++) {
      confirm(heavy);
    }
    assertThat(scenario.settled(scenario.inWest, heavy)).isInstanceOf(Answer.Refused.class);

    assertThat(order(Action.DROP, 0, Long.MAX_VALUE).matched()).isEqualTo(3);

    confirm(heavy);
  }

  @Test
  void aFullListHoldsBackOnlyLettersOfTheMethodThatFilledIt() {
    for (int bytes = 1 << 18; bytes > 0; bytes /= 2) {
      Request failing = MailerRef.Requests.send(ana, bo, "throw", bytes);
      for (int i = 0; i < 4; i++) {
        scenario.settled(scenario.inWest, failing);
      }
    }
    assertThat(scenario.settled(scenario.inWest, MailerRef.Requests.send(ana, bo, "take", 0)))
        .isInstanceOf(Answer.Refused.class);

    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      scenario.inWest.caller().call(MailerRef.Requests.sendMend(ana, bo), answers::add);
    }
    scenario.world.runForMs(3000);
    assertThat(answers).hasSize(100).hasOnlyElementsOfType(Answer.Confirmed.class);
  }

  @Test
  void aClientOfASecuredClusterCannotGiveOrders() {
    confirm(MailerRef.Requests.send(ana, bo, "throw", 0));
    var drop = new DeadLetterOrder(Action.DROP, 0, Long.MAX_VALUE);
    scenario.cluster.secure(
        List.of(), VerifiedToken.until(Long.MAX_VALUE, Identity.of("game", "service")));
    scenario.deploy(new Catalog(List.of(MailerType.INSTANCE)));

    assertThat(
            scenario.settled(scenario.newClientInWest(), drop.toRequest(MailerType.INSTANCE, ana)))
        .isInstanceOf(Answer.Refused.class);
    assertThat(list()).hasSize(1);
  }

  private long counted() {
    return scenario.cluster.nodes().stream().mapToLong(SimNode::deadLetters).sum();
  }

  private long taken(String key) {
    return MailerType.TAKEN.decode(confirm(MailerRef.Requests.taken(key)));
  }

  private List<DeadLetter> list() {
    return order(Action.LIST, 0, Long.MAX_VALUE).letters();
  }

  private Report order(Action action, long first, long last) {
    var order = new DeadLetterOrder(action, first, last);
    List<Answer> answers = new ArrayList<>();
    scenario.east.nodes().getFirst().call(order.toRequest(MailerType.INSTANCE, ana), answers::add);
    scenario.world.runForMs(3000);
    return Report.of(resultOf(answers.getLast()));
  }

  private byte[] confirm(Request request) {
    return resultOf(scenario.settled(scenario.inEast, request));
  }

  private static byte[] resultOf(Answer answer) {
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return Objects.requireNonNull(((Answer.Confirmed) answer).result());
  }
}
