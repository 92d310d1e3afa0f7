package dev.tern.testkit.world;

import dev.tern.api.spi.Answer;
import dev.tern.core.call.CallMessage;
import dev.tern.core.port.Address;
import dev.tern.core.port.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the calls that the network delivered twice and that two epochs each accepted. Those were
 * sent twice as far as the cluster could tell, although their client knows of one attempt.
 */
final class DuplicatedCalls {
  private record Ticket(Address client, long number) {}

  private record Twin(CallMessage.Call call, Set<Long> acceptedIn) {}

  private final Map<Ticket, Twin> twins = new HashMap<>();

  void duplicated(Address client, CallMessage.Call call) {
    twins.putIfAbsent(new Ticket(client, call.ticket()), new Twin(call, new HashSet<>()));
  }

  void sent(Address to, Message message) {
    if (message instanceof CallMessage.Reply reply
        && reply.answer() instanceof Answer.Tentative accepted
        && accepted.position() > 0
        && twins.get(new Ticket(to, reply.ticket())) instanceof Twin twin) {
      twin.acceptedIn().add(accepted.epoch());
    }
  }

  List<CallMessage.Call> calls() {
    return twins.values().stream()
        .filter(it -> it.acceptedIn().size() > 1)
        .map(Twin::call)
        .toList();
  }
}
