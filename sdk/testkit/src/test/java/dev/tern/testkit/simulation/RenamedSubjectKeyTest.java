package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.access.AccessPolicy;
import dev.tern.core.access.AuthorizedConnection;
import dev.tern.core.access.RenamedKeys;
import dev.tern.core.access.SubjectQuotas;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A subject's idempotency keys had other ids in disk format 3. */
final class RenamedSubjectKeyTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final Loop loop = scenario.inWest.process().newLoop();

  @Test
  void oneThatMayBeFromBeforeTheUpgradeIsInDoubtAndReachesNoHost() {
    List<Message> told = new ArrayList<>();
    AuthorizedConnection backend =
        new AuthorizedConnection(
            loop,
            new AccessPolicy(Simulation.PROBES, List.of(), new RenamedKeys(loop.wallMs())),
            new SubjectQuotas(),
            VerifiedToken.until(Long.MAX_VALUE, Identity.of("backend", "service")),
            told::add);

    assertThat(backend.screen(Protocol.CALL, callAfter(14, CallId.named("k")))).isNull();
    assertThat(told).containsExactly(new CallMessage.Reply(2, RenamedKeys.DOUBT, 0));
    assertThat(backend.screen(Protocol.CALL, callAfter(16, CallId.named("k")))).isNotNull();
    assertThat(backend.screen(Protocol.CALL, callAfter(0, CallId.numbered(7, 1)))).isNotNull();
  }

  @Test
  @ExpectedToFail("X10")
  void aReceiptFromBeforeTheUpgradeLeadsToItsVerdict() {
    Request update = MultiProbeRef.Requests.append("m", 1, 0);
    CallId picked = CallId.named("k");
    CallId inFormat3 = picked.withClient(CallId.named("backend/" + picked.client()).client());
    List<Answer> answers = new ArrayList<>();
    scenario.call(scenario.inWest, MultiProbeRef.Requests.look("m").withView(View.LATEST));
    scenario.inEast.caller().call(update, inFormat3, 0, answers::add);
    scenario.world.runForMs(5000);
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class);
    Answer.Tentative first = (Answer.Tentative) answers.getFirst();
    UpdateReceipt held = UpdateReceipt.parse(requireNonNull(first.receipt()).token());
    SimClient subject =
        scenario.east.connect(
            CallerSettings.defaults(),
            VerifiedToken.until(Long.MAX_VALUE, Identity.of("backend", "service")));
    scenario.world.runForMs(1000);

    assertThat(scenario.inquire(subject, List.of(first.withReceipt(held.withId(picked)))))
        .isInstanceOf(Answer.Confirmed.class);
  }

  private Input callAfter(int minutes, CallId id) {
    Request update = SingleProbeRef.Requests.append("s", 1, 0);
    ActorId actor = ActorId.of(update.method().type().id(), update.key());
    Output out = new Output();
    new CallMessage.Call(
            2,
            actor,
            update.method().id(),
            id,
            0,
            View.TENTATIVE,
            Request.ANY_VERSION,
            false,
            update.arguments())
        .withBornMs(loop.wallMs() + minutes * 60_000L)
        .write(out);
    return new Input(out.toBytes());
  }
}
