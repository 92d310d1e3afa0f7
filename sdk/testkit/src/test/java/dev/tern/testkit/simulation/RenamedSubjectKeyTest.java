package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.api.View;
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
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A subject's idempotency keys had other ids in disk format 3. */
final class RenamedSubjectKeyTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final Loop loop = scenario.inWest.process().newLoop();
  private final List<Message> told = new ArrayList<>();

  @Test
  void oneThatMayBeFromBeforeTheUpgradeIsInDoubtAndReachesNoHost() {
    AuthorizedConnection backend = upgradedAgoMs(0);

    assertThat(backend.screen(Protocol.CALL, callAfter(14, CallId.named("k")))).isNull();
    assertThat(told).containsExactly(new CallMessage.Reply(2, RenamedKeys.DOUBT, 0));
    assertThat(backend.screen(Protocol.CALL, callAfter(16, CallId.named("k")))).isNotNull();
    assertThat(backend.screen(Protocol.CALL, callAfter(0, CallId.numbered(7, 1)))).isNotNull();
  }

  @Test
  void soIsAReceiptUntilAllFromBeforeHaveExpired() {
    Request update = MultiProbeRef.Requests.append("m", 1, 0);
    ActorId actor = ActorId.of(update.method().type().id(), update.key());
    Output inquiry = new Output();
    new CallMessage.Inquiry(
            2, new UpdateReceipt(1, actor, update.method().id(), CallId.named("k"), 0))
        .write(inquiry);

    assertThat(upgradedAgoMs(20 * 60_000).screen(Protocol.CALL, new Input(inquiry.toBytes())))
        .isNull();
    assertThat(told).containsExactly(new CallMessage.Reply(2, RenamedKeys.DOUBT_OF_RECEIPT, 0));
    assertThat(upgradedAgoMs(31 * 60_000).screen(Protocol.CALL, new Input(inquiry.toBytes())))
        .isNotNull();
  }

  private AuthorizedConnection upgradedAgoMs(long agoMs) {
    return new AuthorizedConnection(
        loop,
        new AccessPolicy(Simulation.PROBES, List.of(), new RenamedKeys(loop.wallMs() - agoMs)),
        new SubjectQuotas(),
        VerifiedToken.until(Long.MAX_VALUE, Identity.of("backend", "service")),
        told::add);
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
