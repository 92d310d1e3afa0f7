package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;

import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.CallMessage;
import dev.tern.core.port.Address;
import dev.tern.core.port.Network;
import dev.tern.core.port.Protocol;
import java.util.ArrayList;
import java.util.List;

/** A client in the east that sends what no {@link dev.tern.core.caller.Caller} would. */
final class Rogue {
  final List<CallMessage> heard = new ArrayList<>();
  private final Scenario scenario;
  private final Network network;

  Rogue(Scenario scenario, VerifiedToken pass) {
    Address address = new Address("east", "rogue-" + pass.identity().subject(), 0, 0);
    var end = scenario.cluster.internet().bind(scenario.inEast.process(), address);
    end.present(pass);
    end.listen(Protocol.CALL, (_, message) -> heard.add(CallMessage.read(message)));
    this.scenario = scenario;
    this.network = end;
  }

  void send(CallMessage.Ask ask) {
    network.peer(requireNonNull(scenario.inEast.routes().owner(ask.actor().shard()))).send(ask);
  }
}
