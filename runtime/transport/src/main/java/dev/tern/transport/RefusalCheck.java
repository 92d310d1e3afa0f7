package dev.tern.transport;

import dev.tern.core.port.Address;
import io.netty.channel.Channel;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a link that refuses connections from a node that is down. The link is to blame only if the
 * node welcomes a relay, and a direct dial that begins after that is refused again. Without that
 * second dial, a node that had just started would be reached by a detour.
 */
final class RefusalCheck implements ConnectAttempt.Listener {
  private final Endpoint endpoint;
  private final Address target;
  private final Consumer<Address> onLinkRefuses;

  /** Null unless a check is under way. */
  private @Nullable Address relay;

  /** The listener is told a relay that gets through. */
  RefusalCheck(Endpoint endpoint, Address target, Consumer<Address> onLinkRefuses) {
    this.endpoint = endpoint;
    this.target = target;
    this.onLinkRefuses = onLinkRefuses;
  }

  /** The peers of a process take turns, so a region that is down costs a few dials a second. */
  void startIfDue() {
    if (relay != null) {
      return;
    }
    relay = endpoint.transport().routes.nextRelayTo(target, endpoint.millis());
    if (relay != null) {
      ConnectAttempt.start(endpoint, target, relay, this);
    }
  }

  @Override
  public void welcomed(ConnectAttempt dial, Channel channel) {
    channel.close();
    if (dial.relay() == null) {
      relay = null;
    } else {
      ConnectAttempt.start(endpoint, target, null, this);
    }
  }

  @Override
  public void declined(ConnectAttempt dial, @Nullable String refusal) {
    Address tried = relay;
    relay = null;
    if (tried != null && dial.relay() == null && dial.foundNoNode()) {
      onLinkRefuses.accept(tried);
    }
  }

  @Override
  public void unanswered(ConnectAttempt dial) {
    relay = null;
    if (dial.relay() instanceof Address failed) {
      endpoint.transport().routes.failedThrough(failed);
    }
  }
}
