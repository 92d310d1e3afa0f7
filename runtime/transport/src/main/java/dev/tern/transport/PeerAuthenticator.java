package dev.tern.transport;

import dev.tern.api.Invalid;
import dev.tern.api.spi.Malformed;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.Role;
import dev.tern.transport.Handshake.Hello;
import io.netty.channel.Channel;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the nodes among those who dial a port from the clients, and both from everyone else. */
final class PeerAuthenticator {
  private static final Logger LOG = LoggerFactory.getLogger(PeerAuthenticator.class);
  private static final long REPORT_EVERY_NANOS = 1_000_000_000;

  /** A client has a connection to each loop, so this is a few devices on a large node. */
  private static final int MOST_OF_A_PLAYER = 256;

  private final TransportSettings settings;
  private final @Nullable ClientAuthenticator doorman;
  private final @Nullable RateLimiter limiter;
  private final ConnectionLimiter crowd;

  private long reportedNanos = System.nanoTime() - REPORT_EVERY_NANOS;

  /** With no doorman, everyone is taken for a node. */
  PeerAuthenticator(
      TransportSettings settings,
      @Nullable ClientAuthenticator doorman,
      @Nullable RateLimiter limiter) {
    this.limiter = limiter;
    this.settings = settings;
    this.doorman = doorman;
    this.crowd =
        ConnectionLimiter.ofAtMost(
            (doorman == null ? OpenFiles.HERE : doorman.openFiles()).ternPort());
  }

  void arrived(Channel channel) {
    crowd.enter(channel);
  }

  /**
   * @param subject is empty unless the caller has shown a token
   * @param attach makes the channel a peer of an endpoint, and is to be run on that endpoint
   */
  record Admission(String subject, Consumer<Endpoint> attach) {}

  /**
   * Judges a caller by its certificate or its token.
   *
   * @throws Malformed with why the caller may not come in
   */
  Admission admit(Channel channel, Hello hello) {
    if (doorman == null || hello.node()) {
      if (settings.tls() != null && !Tls.reachesNodeOf(settings.cluster(), channel)) {
        throw new Malformed(
            "the caller has no certificate of this cluster; make it one with `tern certs`");
      }
      crowd.exempt(channel);
      if (limiter != null) {
        limiter.exemptNode(channel);
      }
      return new Admission("", endpoint -> new InboundPeer(endpoint, channel, hello.region()));
    }
    VerifiedToken pass = verify(doorman, hello.token());
    ConnectionLimiter.Client client =
        ConnectionLimiter.Client.servedAs(pass.identity().subject(), channel);
    if (!Role.SERVICE.isHeldBy(pass.identity())
        && crowd.connectionsOf(client) >= MOST_OF_A_PLAYER) {
      throw new Malformed("this subject has too many connections here; close some");
    }
    crowd.identify(channel, client);
    return new Admission(
        pass.identity().subject(),
        endpoint -> new ClientPeer(endpoint, channel, hello.region(), doorman, pass));
  }

  /** Logs a refusal, but not so often that a stranger could fill the disk. */
  void report(Channel channel, String reason) {
    if (System.nanoTime() - reportedNanos >= REPORT_EVERY_NANOS) {
      reportedNanos = System.nanoTime();
      LOG.warn("Turning away {}: {}", channel.remoteAddress(), reason);
    }
  }

  private static VerifiedToken verify(ClientAuthenticator doorman, String token) {
    try {
      return doorman.admit(token.isEmpty() ? null : token);
    } catch (Invalid e) {
      throw new Malformed(String.valueOf(e.getMessage()));
    }
  }
}
