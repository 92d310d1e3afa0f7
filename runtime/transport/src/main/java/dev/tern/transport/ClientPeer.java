package dev.tern.transport;

import dev.tern.api.Identity;
import dev.tern.api.Invalid;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.access.AuthorizedConnection;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.ClientUpkeep;
import dev.tern.core.call.Role;
import dev.tern.core.port.CutNumber;
import dev.tern.core.port.Protocol;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** A client that connected to this endpoint. Unlike a node, it is trusted with nothing. */
final class ClientPeer extends PackingPeer implements Connection.Owner {
  /** Room for a full frame that ends in a call with the largest arguments. */
  private static final int LARGEST_FRAME_BYTES =
      Limits.ARGUMENT_BYTES + 2 * FrameWriter.FULL_FRAME_BYTES;

  /** For this long after its token lapses, a client is told so, and may renew it. */
  private static final long GRACE_MS = 10_000;

  private static final long TRIM_AFTER_MS = 1000;

  /** A client that sends this often gathers nothing, and may be waiting for each answer. */
  private static final int EAGER_READS = 6;

  private static final long EAGER_WITHIN_NANOS = 4_000_000;

  private final String name;
  private final ClientAuthenticator doorman;
  private final AuthorizedConnection visit;
  private final Connection connection;
  private final SlowClientBuffers.Share share;
  private final Identity caller;
  private final @Nullable ClientThrottle throttle;
  private final Runnable pace;
  private boolean toldOfLimits;
  private long lapsedMs;
  private long countingSinceNanos = System.nanoTime();
  private int reads;

  ClientPeer(
      Endpoint endpoint,
      Channel channel,
      String region,
      ClientAuthenticator doorman,
      VerifiedToken pass) {
    // A number of its own, so that no client can make the store pin views.
    super(endpoint, endpoint.transport().settings().isFar(region), new CutNumber());
    this.name = "client " + channel.remoteAddress();
    this.doorman = doorman;
    this.caller = pass.identity();
    this.throttle = endpoint.transport().throttleFor(channel);
    this.pace = () -> channel.config().setAutoRead(throttle == null || !throttle.paused());
    if (throttle != null) {
      throttle.proved(caller);
    }
    this.visit =
        new AuthorizedConnection(endpoint, doorman.policy(), endpoint.allowances(), pass, this);
    // Traffic is counted by region, and a client could make up names.
    String counted = endpoint.transport().settings().region();
    this.connection = Connection.open(endpoint, channel, this, counted);
    this.share =
        endpoint.hoard().join(channel, () -> connection.bufferBytes() + frames.bufferBytes());
    share.identify(ConnectionLimiter.Client.servedAs(pass.identity().subject(), channel));
    // Whoever owes this client a verdict may remember it for long after it has gone.
    channel
        .closeFuture()
        .addListener(
            _ -> {
              frames.clear();
              frames.trim();
            });
  }

  @Override
  public int largestFrameBytes() {
    return LARGEST_FRAME_BYTES;
  }

  @Override
  public void receive(Endpoint receiver, Protocol protocol, Input sent) {
    Input message =
        throttle == null || Role.SERVICE.isHeldBy(caller)
            ? sent
            : paidFor(throttle, protocol, sent);
    if (message == null) {
      return;
    }
    if (protocol == Protocol.TOKEN) {
      renew(message.readString());
    } else if (visit.screen(protocol, message) instanceof Input screened) {
      receiver.deliver(visit, protocol, screened);
    }
  }

  /** Charges for a message, and returns as much of it as came before the client was dropped. */
  private @Nullable Input paidFor(ClientThrottle by, Protocol protocol, Input sent) {
    if (!connection.isOpen()) {
      return null;
    }
    if (!toldOfLimits) {
      toldOfLimits = send(new CallMessage.Limited());
    }
    CallMessage read =
        protocol == Protocol.CALL
            ? CallMessage.read(new Input(sent.array(), sent.position(), sent.remaining()))
            : null;
    if (read instanceof CallMessage.Run run) {
      return paidPartOf(by, run, sent);
    }
    ClientUpkeep kind =
        switch (read) {
          case CallMessage.Inquiry _, CallMessage.Track _ -> ClientUpkeep.QUESTIONS;
          case CallMessage.Await _, CallMessage.Unwatch _, CallMessage.Renew _ ->
              ClientUpkeep.RENEWALS;
          case null, default -> protocol == Protocol.CLUSTER ? ClientUpkeep.QUESTIONS : null;
        };
    boolean paid =
        (kind != null && by.isUpkeep(caller, kind, sent.remaining()))
            || by.spend(caller, 1, 0, pace);
    return paid ? sent : null;
  }

  private @Nullable Input paidPartOf(ClientThrottle by, CallMessage.Run run, Input whole) {
    int paid = 0;
    while (paid < run.calls().size() && by.spend(caller, 1, 0, pace)) {
      paid++;
    }
    if (paid == 0 || paid == run.calls().size()) {
      return paid == 0 ? null : whole;
    }
    Output part = new Output();
    new CallMessage.Run(run.calls().subList(0, paid)).write(part);
    return new Input(part.toBytes());
  }

  private void renew(String token) {
    try {
      visit.renew(doorman.admit(token));
    } catch (Invalid e) {
      throw new Malformed("its new token is refused: " + e.getMessage());
    }
  }

  @Override
  public void readEnded(int bytes) {
    noticeEagerness();
    if (throttle != null) {
      throttle.spend(caller, 0, bytes, pace);
    }
    share.grew();
  }

  private void noticeEagerness() {
    long nowNanos = System.nanoTime();
    if (nowNanos - countingSinceNanos > EAGER_WITHIN_NANOS) {
      countingSinceNanos = nowNanos;
      reads = 0;
    }
    if (++reads == EAGER_READS) {
      endpoint.poller().stayAlert();
    }
  }

  @Override
  public boolean disconnected() {
    return !connection.isOpen();
  }

  @Override
  void arrangeFlush() {
    if (far) {
      super.arrangeFlush();
    } else {
      endpoint.sendWithAnswers(this);
    }
  }

  @Override
  long roomBytes() {
    // Large answers do not wait for the turn to end, because only then are they counted.
    if (frames.size() >= FrameWriter.FULL_FRAME_BYTES) {
      passOn();
    }
    return connection.roomBytes();
  }

  @Override
  void passOn() {
    connection.write(frames);
    share.grew();
  }

  @Override
  public void swept(Connection swept) {
    lapsedMs = visit.lapsed() ? lapsedMs + Connection.SWEEP_MS : 0;
    if (lapsedMs > GRACE_MS || swept.abandoned(endpoint.transport().settings())) {
      swept.close();
      return;
    }
    if (swept.idleMs() >= TRIM_AFTER_MS) {
      swept.trim();
      frames.trim();
    }
    swept.acknowledge();
  }

  @Override
  public String toString() {
    return name;
  }
}
