package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.Caller;
import dev.tern.core.caller.UpdateStream;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A gateway's sockets share one caller, and must not share what each has been told. */
final class SocketVersionsTest {
  private static final Request CONFIRMED =
      MultiProbeRef.Requests.look("m").withView(View.CONFIRMED);

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void onlyTheSocketThatWasToldMoreIsRefusedAnOlderView() {
    scenario.call(scenario.inEast, MultiProbeRef.Requests.append("m", 1, 0));
    scenario.world.runForMs(2000);
    Caller gateway = scenario.inWest.caller();
    UpdateStream told = gateway.newStream();
    UpdateStream other = gateway.newStream();
    assertThat(answer(to -> gateway.call(CONFIRMED.withView(View.LATEST), told, to)))
        .isInstanceOfSatisfying(Answer.Confirmed.class, it -> assertThat(it.version()).isOne());
    scenario.partition();

    assertThat(answer(to -> gateway.call(CONFIRMED, told, to))).isInstanceOf(Answer.Refused.class);
    assertThat(answer(to -> gateway.call(CONFIRMED, other, to)))
        .isInstanceOf(Answer.Confirmed.class);
    assertThat(answer(to -> gateway.callOnce(CONFIRMED, true, to)))
        .isInstanceOf(Answer.Confirmed.class);
  }

  private Answer answer(Consumer<Consumer<Answer>> call) {
    List<Answer> answers = new ArrayList<>();
    call.accept(answers::add);
    scenario.world.runUntil(() -> !answers.isEmpty(), 2000);
    return answers.getFirst();
  }
}
