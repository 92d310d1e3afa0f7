package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.access.AccessRule;
import dev.tern.core.access.KeyPattern;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Address;
import dev.tern.core.port.Peer;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A secured cluster, in which every player may update the lobby. */
final class CrowdedCopyTest {
  private static final ActorId LOBBY = ActorId.of(MultiProbeType.INSTANCE.id(), "lobby");
  private static final List<AccessRule> RULES =
      List.of(
          new AccessRule(
              AccessRule.ANY, "MultiProbe", KeyPattern.parse("lobby"), Set.of(AccessRule.ANY)));

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void twoPlayersCannotUseUpTheAccountsOfALobby() {
    scenario.cluster.secure(RULES, VerifiedToken.OPEN);
    scenario.deploy(Simulation.PROBES);
    SimClient ana = player("ana");
    assertThat(scenario.settled(ana, append(1))).isInstanceOf(Answer.Confirmed.class);

    List<Peer> rogues = List.of(hostFor("eve", ana), hostFor("mal", ana));
    // Each sends 60 messages a second, which is what a subject may by default.
    for (long client = 1; client <= 60 * 14 * 60; client++) {
      for (Peer host : rogues) {
        host.send(CallMessage.Track.ofFloor(0, LOBBY, client, 1));
      }
      if (client % 60 == 0) {
        scenario.world.runForMs(1000);
      }
    }
    scenario.world.runForMs(5 * 60_000);

    assertThat(scenario.settled(player("bo"), append(2))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aPlayerOpensOnlySoManyAccountsInATermWhicheverWayItAsks() {
    scenario.cluster.secure(RULES, VerifiedToken.OPEN);
    scenario.deploy(Simulation.PROBES);
    SimClient eve = player("eve");
    assertThat(scenario.settled(eve, append(1))).isInstanceOf(Answer.Confirmed.class);
    Peer host = hostFor("eve", eve);
    int east = scenario.east.entry().orElseThrow().id();
    List<Answer> answers = new ArrayList<>();

    for (long client = 1; client <= 600; client += 3) {
      host.send(new CallMessage.Track(0, LOBBY, client, 1, 1, List.of(), 1L << 40));
      CallId asked = CallId.numbered(client + 1, 1);
      UpdateReceipt receipt =
          new UpdateReceipt(east, LOBBY, MultiProbeType.APPEND.id(), asked, 1L << 40);
      host.send(new CallMessage.Inquiry(client, receipt));
      eve.caller().call(append(2), CallId.numbered(client + 2, 1), 0, answers::add);
      scenario.world.runForMs(50);
    }
    scenario.world.runForMs(2000);

    long confirmed = answers.stream().filter(Answer.Confirmed.class::isInstance).count();
    assertThat(confirmed + scenario.cluster.count(HostStats.Event.UPDATE_LOST)).isEqualTo(255);
    assertThat(scenario.settled(eve, append(3))).isInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.settled(player("bo"), append(4))).isInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.settled(player("eve"), append(5))).isInstanceOf(Answer.Refused.class);
    scenario.world.runForMs(21 * 60_000);
    assertThat(scenario.settled(player("eve"), append(6))).isInstanceOf(Answer.Confirmed.class);
  }

  private Peer hostFor(String name, SimClient beside) {
    var end = scenario.cluster.internet().bind(beside.process(), new Address("east", name, 0, 0));
    end.present(passOf(name));
    return end.peer(requireNonNull(beside.routes().owner(LOBBY.shard())));
  }

  private SimClient player(String name) {
    SimClient client = scenario.east.connect(CallerSettings.defaults(), passOf(name));
    scenario.world.runForMs(1000);
    return client;
  }

  private static VerifiedToken passOf(String name) {
    return VerifiedToken.until(Long.MAX_VALUE, Identity.of(name));
  }

  private static Request append(long tag) {
    return MultiProbeRef.Requests.append("lobby", tag, 0);
  }
}
