package dev.tern.core.call;

import dev.tern.core.port.Peer;

/** A connection whose other end is a client, so that it knows better than a call who is calling. */
public interface CallerPeer extends Peer {
  /** Whom the call is held against, as {@link CallerNames} writes it. */
  String callerOf(CallMessage.Call call);
}
