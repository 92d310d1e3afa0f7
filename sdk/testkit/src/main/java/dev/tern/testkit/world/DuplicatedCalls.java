package dev.tern.testkit.world;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.core.call.CallMessage;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Address;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import dev.tern.core.standby.EarlyMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The calls that the network delivers twice. A refusal speaks for the one attempt that was sent, so
 * a twin follows only an attempt that was answered otherwise.
 *
 * <p>It also finds those that two epochs each accepted. They were sent twice as far as the cluster
 * could tell, although their client knows of one attempt.
 */
final class DuplicatedCalls {
  private record Ticket(Address client, long number) {}

  /**
   * @param unanswered the tickets of its message, which is delivered again once there is none
   */
  private record Twin(
      CallMessage.Call call, Set<Long> acceptedIn, Set<Long> unanswered, Runnable deliver) {}

  private final Map<Ticket, Twin> twins = new HashMap<>();

  /** Has a message delivered again, as soon as that can make no refusal untrue. */
  void duplicate(Address from, Protocol protocol, byte[] message, Runnable deliver) {
    Input in = new Input(message);
    switch (protocol) {
      case CALL -> duplicate(from, CallMessage.read(in), deliver);
      case SHARD -> {
        ShardMessage body = ShardEnvelope.read(in).body();
        if (!(body instanceof ShardMessage.Forward || body instanceof ShardMessage.Relay)) {
          deliver.run();
        }
      }
      case EARLY -> {
        EarlyMessage early = EarlyMessage.read(in);
        if (!(early instanceof EarlyMessage.Sent || early instanceof EarlyMessage.Unread)) {
          deliver.run();
        }
      }
      default -> deliver.run();
    }
  }

  private void duplicate(Address client, CallMessage message, Runnable deliver) {
    Set<Long> unanswered = new HashSet<>();
    for (CallMessage each : message.unpacked()) {
      if (each instanceof CallMessage.Call call) {
        unanswered.add(call.ticket());
        twins.putIfAbsent(
            new Ticket(client, call.ticket()),
            new Twin(call, new HashSet<>(), unanswered, deliver));
      }
    }
    if (unanswered.isEmpty()) {
      deliver.run();
    }
  }

  void sent(Address to, Message message) {
    if (message instanceof CallMessage.Reply reply
        && !(reply.answer() instanceof Answer.Refused)
        && twins.get(new Ticket(to, reply.ticket())) instanceof Twin twin) {
      if (reply.answer() instanceof Answer.Tentative accepted && accepted.position() > 0) {
        twin.acceptedIn().add(accepted.epoch());
      }
      if (twin.unanswered().remove(reply.ticket()) && twin.unanswered().isEmpty()) {
        twin.deliver().run();
      }
    }
  }

  List<CallMessage.Call> calls() {
    return twins.values().stream()
        .filter(it -> it.acceptedIn().size() > 1)
        .map(Twin::call)
        .toList();
  }
}
