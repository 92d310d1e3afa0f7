package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.access.KeyPattern;
import dev.tern.core.access.Pass;
import dev.tern.core.access.Rule;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Address;
import dev.tern.core.port.Peer;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A secured cluster, in which every player may update the lobby. */
final class CrowdedCopyTest {
  private static final ActorId LOBBY = ActorId.of(MultiProbeType.INSTANCE.id(), "lobby");

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  @ExpectedToFail("M5")
  void twoPlayersCannotUseUpTheAccountsOfALobby() {
    scenario.cluster.secure(
        List.of(new Rule(Rule.ANY, "MultiProbe", KeyPattern.parse("lobby"), Set.of(Rule.ANY))),
        Pass.OPEN);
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

  private static Pass passOf(String name) {
    return Pass.until(Long.MAX_VALUE, Identity.of(name));
  }

  private static Request append(long tag) {
    return MultiProbeRef.Requests.append("lobby", tag, 0);
  }
}
