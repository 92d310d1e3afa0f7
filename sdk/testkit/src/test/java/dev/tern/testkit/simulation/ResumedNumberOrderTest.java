package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.caller.UpdateStream;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pooled update is left in doubt on one socket, and repeated on another. Both keep order. */
final class ResumedNumberOrderTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final SimClient gateway = scenario.inEast;
  private final UpdateStream oldSocket = gateway.caller().newStream();
  private final UpdateStream newSocket = gateway.caller().newStream();
  private long lastTag;

  ResumedNumberOrderTest() {
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("lobby", 100, 0));
    scenario.settled(gateway, MultiProbeRef.Requests.append("lobby", 101, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3000})
  void theNewSocketCannotRestOnWhatTheOldOneJournaled(int secondAfterMs) {
    Request doubted = leaveInDoubt((_, to) -> to == gateway.process());
    Request first = refusedAtTheDoor(newSocket);

    gateway.caller().call(doubted, newSocket, _ -> {});
    scenario.world.runForMs(secondAfterMs);

    assertThat(send(next(), newSocket)).isInstanceOf(Answer.Confirmed.class);
    assertThat(send(first, newSocket)).isEqualTo(VerdictRun.LOST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norTheOldSocketOnWhatTheNewOneJournaled(boolean secondIsMadeBeforeTheRepeat) {
    Request first = refusedAtTheDoor(oldSocket);
    Request doubted = leaveInDoubt((from, _) -> from == gateway.process());
    Request second = secondIsMadeBeforeTheRepeat ? refusedAtTheDoor(oldSocket) : next();

    gateway.caller().call(doubted, newSocket, _ -> {});
    scenario.world.runForMs(3000);

    assertThat(send(second, oldSocket)).isInstanceOf(Answer.Confirmed.class);
    assertThat(send(first, oldSocket)).isEqualTo(VerdictRun.LOST);
  }

  private Request leaveInDoubt(SimLinks.Cut cut) {
    Request update = next();
    scenario.cluster.links().add(cut);
    assertThat(send(update, oldSocket)).isInstanceOf(Answer.InDoubt.class);
    scenario.cluster.links().remove(cut);
    scenario.world.runForMs(1000);
    return update;
  }

  private Request refusedAtTheDoor(UpdateStream socket) {
    Request update = next();
    socket.reserve(update);
    return update;
  }

  private Answer send(Request update, UpdateStream socket) {
    List<Answer> heard = new ArrayList<>();
    gateway.callFresh(update, socket, heard::add);
    scenario.world.runForMs(3000);
    return heard.getLast();
  }

  private Request next() {
    return MultiProbeRef.Requests.append("lobby", ++lastTag, 0)
        .withIdempotencyKey(gateway.keyOfPlayer(1, lastTag).text());
  }
}
