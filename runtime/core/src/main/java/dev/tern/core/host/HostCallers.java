package dev.tern.core.host;

import dev.tern.core.access.AuthorizedConnection;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.Caller;
import dev.tern.core.port.Peer;
import dev.tern.core.standby.NeedsNetwork;

/**
 * A host's two callers. The calls of actors, and their answers, bear their needs and wait for the
 * standby. Those of clients need do neither.
 */
record HostCallers(Caller ofClients, Caller ofActors, NeedsNetwork network) {
  /** Takes a reply, a verdict or a change. */
  void receive(CallMessage message) {
    if (message instanceof CallMessage.Verdict) {
      ofActors.receive(message); // It bears no ticket.
    }
    (isOfActor(message) ? ofActors : ofClients).receive(message);
  }

  /** Where the answers to a message go. */
  Peer answerTo(Peer from, CallMessage message) {
    return isOfActor(message) && !(from instanceof AuthorizedConnection)
        ? network.bearing(from)
        : from;
  }

  private static boolean isOfActor(CallMessage message) {
    return switch (message) {
      case CallMessage.Call it -> CallMessage.isOfActor(it.ticket());
      case CallMessage.Reply it -> CallMessage.isOfActor(it.ticket());
      case CallMessage.Inquiry it -> CallMessage.isOfActor(it.ticket());
      case CallMessage.Run it -> isOfActor(it.calls().getFirst());
      case CallMessage.Replies it -> !it.replies().isEmpty() && isOfActor(it.replies().getFirst());
      default -> false;
    };
  }
}
