package dev.tern.transport;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An endpoint of another process, dialled when there is something to send.
 *
 * <p>Silence cannot tell a cut link from a busy peer, so it never closes a connection by itself. It
 * starts fresh dials beside the old connection, and the first that gets through takes over. A busy
 * peer loses nothing that way, and a healed link does not wait out TCP's backoff. {@link
 * DialBackoff} and {@link RedialTurns} keep those dials from adding much to a busy peer's work.
 *
 * <p>A node also dials a silent peer in another region through a node of a third, and likewise one
 * whose link a {@link RefusalCheck} has found to refuse connections. It goes back to the direct way
 * once {@link RegionRoutes} finds that sound.
 */
final class RemotePeer extends PackingPeer
    implements Connection.Owner, ConnectAttempt.Listener, RedialTurns.Waiter {
  private static final Logger LOG = LoggerFactory.getLogger(RemotePeer.class);

  /** An acknowledgement takes up to two sweeps and a round trip. */
  private static final long SUSPECT_AFTER_MS = 1000;

  /** Dials overlap, because one whose first packet was lost waits a second to send it again. */
  private static final long REDIAL_EVERY_MS = 400;

  /** Dialling ends when nothing new has been sent for this long. */
  private static final long GIVE_UP_AFTER_MS = 5000;

  /** How long a replaced connection is still read, in case its peer was only slow. */
  private static final long RETIRE_AFTER_MS = 2000;

  /** A relayed connection that is given up still works, so its last answers get longer. */
  private static final long RETIRE_RELAYED_AFTER_MS = 20_000;

  private final Address address;
  private final List<ConnectAttempt> dials = new ArrayList<>();
  private final RegionRoutes routes;
  private final boolean mayDetour;
  private final RefusalCheck refusalCheck;
  private final DialBackoff backoff;
  private final RedialTurns turns;
  private @Nullable Connection connection;

  /** The node that carries the connection, unless that is direct. */
  private @Nullable Address relayedBy;

  private boolean triedRelay;
  private Loop.@Nullable Timer redial;
  private boolean backingOff;

  /** The latest direct dial since one was welcomed or declined, and how long it is waited for. */
  private @Nullable ConnectAttempt latest;

  private long latestGapMs;
  private long firstDialMs;
  private long lastWantedMs;
  private long lostThroughMs = Long.MIN_VALUE;

  private String lastRefusal = "";
  private String tokenShown = "";

  RemotePeer(Endpoint endpoint, Address address) {
    super(endpoint, endpoint.transport().settings().isFar(address.region()));
    this.address = address;
    TransportSettings settings = endpoint.transport().settings();
    routes = endpoint.transport().routes;
    mayDetour = settings.node() && settings.isFar(address.region());
    backoff = new DialBackoff(endpoint.random());
    turns = endpoint.transport().redials;
    refusalCheck = new RefusalCheck(endpoint, address, this::goRound);
  }

  @Override
  long roomBytes() {
    if (connection != null) {
      return connection.roomBytes();
    }
    return backingOff ? 0 : endpoint.transport().settings().queueBytes();
  }

  @Override
  void passOn() {
    if (connection != null) {
      connection.write(frames);
    } else {
      lastWantedMs = endpoint.millis();
      dial();
    }
  }

  @Override
  public void swept(Connection swept) {
    if (swept != connection) {
      return;
    }
    if (swept.idleMs() > endpoint.transport().settings().idleMs()) {
      connection = null;
      swept.close();
    } else if (isSuspect(swept)) {
      if (swept.idleMs() < GIVE_UP_AFTER_MS || swept.roomBytes() == 0) {
        dial();
      } else {
        connection = null;
        giveUp(swept, endpoint.millis());
      }
    } else if (relayedBy != null) {
      routes.worksThrough(relayedBy, address, endpoint.millis());
      if (wantsDirectDial()) {
        dials.add(ConnectAttempt.start(endpoint, address, null, this));
      }
    }
  }

  private boolean wantsDirectDial() {
    long nowMs = endpoint.millis();
    return routes.takeProbe(address, nowMs) || (dials.isEmpty() && routes.isSound(address, nowMs));
  }

  private static boolean isSuspect(Connection connection) {
    return connection.unansweredMs() >= SUSPECT_AFTER_MS;
  }

  private void dial() {
    if (redial != null || backingOff) {
      return;
    }
    redial = endpoint.scheduleMs(REDIAL_EVERY_MS, this::redial);
    if (latest == null) {
      firstDialMs = endpoint.millis();
      dialDirectly();
    } else if (!awaitsBusyPeer()
        && turns.take(address, this, latest.connected(), endpoint.millis())) {
      dialDirectly();
    }
    if (mayDetour && chooseRelay() instanceof Address relay) {
      triedRelay = true;
      dials.add(ConnectAttempt.start(endpoint, address, relay, this));
    }
  }

  private void dialDirectly() {
    latestGapMs = backoff.nextGapMs(latest != null && latest.connected());
    latest = ConnectAttempt.start(endpoint, address, null, this);
    dials.add(latest);
  }

  @Override
  public void dialNow() {
    endpoint.execute(
        () -> {
          if (redial != null && needsConnection() && !awaitsBusyPeer()) {
            dialDirectly();
          }
        });
  }

  private boolean awaitsBusyPeer() {
    return latest != null
        && dials.contains(latest)
        && ((latest.connected() && latest.ageMs() < latestGapMs)
            || dials.stream()
                .anyMatch(
                    it ->
                        it.relay() == null
                            && it.answered()
                            && it.ageMs() < ConnectAttempt.TIMEOUT_MS));
  }

  /** Every peer tries one relay at once. After that they take turns, until one finds a way. */
  private @Nullable Address chooseRelay() {
    Address proven = routes.relayTo(address, endpoint.millis());
    if (proven != null && dials.stream().noneMatch(it -> proven.equals(it.relay()))) {
      return proven;
    }
    if (connection == null && endpoint.millis() - firstDialMs < SUSPECT_AFTER_MS) {
      return null;
    }
    return triedRelay
        ? routes.nextRelayTo(address, endpoint.millis())
        : routes.nearestRelayTo(address, endpoint.millis());
  }

  private void redial() {
    redial = null;
    if (needsConnection()) {
      dial();
    } else {
      turns.giveUp(address, this);
      forgetEndedDial();
    }
  }

  private boolean needsConnection() {
    return connection == null
        ? frames.size() > 0 || endpoint.millis() - lastWantedMs < GIVE_UP_AFTER_MS
        : isSuspect(connection);
  }

  /** Once dialling has stopped, a later silence begins afresh. */
  private void forgetEndedDial() {
    if (redial == null && !dials.contains(latest)) {
      latest = null;
    }
  }

  private void noteAnswer(ConnectAttempt dial) {
    turns.giveUp(address, this);
    if (dial.relay() == null) {
      turns.answered(address);
    }
  }

  @Override
  public void welcomed(ConnectAttempt dial, Channel channel) {
    noteAnswer(dial);
    dials.remove(dial);
    triedRelay = false;
    if (dial.relay() == null && mayDetour) {
      routes.reachedDirectly(address, dial.ageMs(), endpoint.millis());
    }
    Connection old = connection;
    boolean goesBack =
        relayedBy != null && dial.relay() == null && routes.isSound(address, endpoint.millis());
    if (old != null && !isSuspect(old) && !goesBack) {
      channel.close();
      if (relayedBy == null) {
        cancelDials(); // Probes overlap on a long link, and each must be heard.
      }
      return;
    }
    cancelDials();
    if (old != null && goesBack) {
      retire(old, RETIRE_RELAYED_AFTER_MS);
    } else if (old != null) {
      LOG.info("Replacing the silent connection to {}", address);
      retire(old, RETIRE_AFTER_MS);
    }
    relayedBy = dial.relay();
    if (relayedBy != null) {
      routes.reachedThrough(relayedBy, address, endpoint.millis());
    }
    Connection fresh = Connection.open(endpoint, channel, this, address.region());
    endpoint.wakeFor(channel, address.region());
    connection = fresh;
    backoff.welcomed();
    lastRefusal = "";
    channel.closeFuture().addListener(_ -> endpoint.execute(() -> closed(fresh)));
    tokenShown = dial.token();
    renewToken();
    flush();
  }

  private void retire(Connection old, long afterMs) {
    long replacedAtMs = endpoint.millis();
    endpoint.scheduleMs(afterMs, () -> giveUp(old, replacedAtMs));
  }

  private void giveUp(Connection old, long usedThroughMs) {
    lostThroughMs = Math.max(lostThroughMs, usedThroughMs);
    old.abort();
  }

  @Override
  public long lostThroughMs() {
    return lostThroughMs;
  }

  /** It goes ahead of what is queued, and past a full queue, or the old token would run out. */
  void renewToken() {
    String token = endpoint.transport().token();
    if (connection != null && !token.equals(tokenShown)) {
      tokenShown = token;
      FrameWriter renewal = new FrameWriter();
      renewal.add(new TokenRenewal(token));
      connection.write(renewal);
    }
  }

  private void goRound(Address relay) {
    if (connection == null) {
      routes.refusesAllBut(relay, address, endpoint.millis());
      backingOff = false;
      dial();
    }
  }

  private boolean isGoingRound() {
    return dials.stream().anyMatch(it -> it.relay() != null)
        && routes.relayTo(address, endpoint.millis()) != null;
  }

  @Override
  public void declined(ConnectAttempt dial, @Nullable String refusal) {
    if (dial.foundNoNode() && isGoingRound()) {
      dials.remove(dial); // The relay will say whether the node is down.
      return;
    }
    noteAnswer(dial);
    if (refusal != null && !refusal.equals(lastRefusal)) {
      lastRefusal = refusal;
      LOG.warn("{} declined the connection: {}", address, refusal);
      endpoint.transport().refused(address, refusal);
    }
    cancelDials();
    if (connection != null && !isSuspect(connection)) {
      return;
    }
    if (connection != null) {
      connection.abort();
      connection = null;
    }
    frames.clear();
    backingOff = true;
    endpoint.scheduleMs(backoff.nextRestMs(dial.answered()), () -> backingOff = false);
    if (mayDetour && dial.foundNoNode()) {
      refusalCheck.startIfDue();
    }
    endpoint.disconnected(address);
  }

  @Override
  public void unanswered(ConnectAttempt dial) {
    dials.remove(dial);
    forgetEndedDial();
    if (dial.relay() instanceof Address relay) {
      routes.failedThrough(relay);
    } else if (connection == null) {
      // What has waited this long has been sent again or given up on, and would only be in the way.
      frames.clear();
    }
  }

  private void closed(Connection closed) {
    if (closed == connection) {
      connection = null;
      endpoint.disconnected(address);
    }
  }

  private void cancelDials() {
    dials.forEach(ConnectAttempt::cancel);
    dials.clear();
    latest = null;
    if (redial != null) {
      redial.cancel();
      redial = null;
    }
  }

  @Override
  public String toString() {
    return address.toString();
  }
}
