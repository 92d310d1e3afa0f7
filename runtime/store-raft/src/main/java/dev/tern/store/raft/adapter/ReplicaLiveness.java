package dev.tern.store.raft.adapter;

import dev.tern.core.port.Address;
import dev.tern.core.port.Peer;
import dev.tern.store.raft.wire.StoreMessage.Status;
import dev.tern.store.raft.wire.StoreMessage.Where;

/**
 * A node that holds, or may hold, a replica of a group, and how well it has been answering.
 *
 * <p>Silence is counted in ticks rather than by the clock, so a pause of this process does not look
 * like one of every other.
 */
final class ReplicaLiveness {
  /**
   * After how many silent ticks a node is asked whether it lives, and after how many it is lost.
   */
  private record Patience(int probeTicks, int lostTicks) {}

  private static final Patience IN_REGION = new Patience(2, 8);
  private static final Patience FAR = new Patience(8, 40);
  private static final long SUSPECT_AFTER_MS = 1000;
  private static final long HUNG_FOR_MS = 60_000;
  private static final long NOT_ASKED = Long.MAX_VALUE;
  private static final int LEAST_BYTES_A_TICK = 2 << 20;

  /** About what one more read adds to the wait at a replica, whose readers share it. */
  private static final long READ_MICROS = 30;

  /** What it costs to ask another process at all, however near. */
  private static final long MESSAGE_MICROS = 1000;

  private final Address address;
  private final Peer peer;
  private final boolean sameProcess;
  private final boolean sameRegion;
  private final Patience patience;

  private boolean serves;
  private boolean knowsLeader;
  private long usualRoundTripMicros;
  private long unansweredSinceMs = NOT_ASKED;
  private long hungUntilMs = Long.MIN_VALUE;
  private int owed;
  private int silentTicks;
  private int sendingTicks;

  ReplicaLiveness(Address address, Peer peer, Address self) {
    this.address = address;
    this.peer = peer;
    sameProcess = address.equals(self.withEndpoint(address.endpoint()));
    sameRegion = address.region().equals(self.region());
    patience = sameRegion ? IN_REGION : FAR;
  }

  Address address() {
    return address;
  }

  Peer peer() {
    return peer;
  }

  boolean inProcess() {
    return sameProcess;
  }

  boolean inRegion() {
    return sameRegion;
  }

  boolean serves() {
    return serves;
  }

  boolean idle() {
    return owed == 0;
  }

  void probe(int group, long nowMs) {
    unansweredSinceMs = Math.min(unansweredSinceMs, nowMs);
    peer.send(new Where(group, nowMs));
  }

  void heard(Status status, long nowMs) {
    serves = status.serves();
    knowsLeader = status.view().leader() != null;
    long roundTripMicros = 1000 * Math.max(0, nowMs - status.askedAtMs());
    usualRoundTripMicros =
        usualRoundTripMicros == 0
            ? roundTripMicros
            : (3 * usualRoundTripMicros + roundTripMicros) / 4;
    unansweredSinceMs = NOT_ASKED;
    silentTicks = 0;
  }

  /** Notes that it owes one more reply. */
  void asked() {
    if (owed++ == 0) {
      silentTicks = 0;
    }
  }

  /** A probe queues behind a large request, so the time to send one does not count as silence. */
  void sending(int bytes) {
    sendingTicks += bytes / LEAST_BYTES_A_TICK;
  }

  void replied() {
    owed--;
    silentTicks = 0;
    sendingTicks = owed == 0 ? 0 : sendingTicks;
  }

  /** Notes that a reply is no longer awaited. */
  void excused() {
    owed--;
  }

  /** Its loop answers probes even while its disk hangs, so they do not clear this. */
  void leftAReadUnanswered(long nowMs) {
    hungUntilMs = nowMs + HUNG_FOR_MS;
  }

  /** Until it says otherwise, nothing more is read from it. */
  void shun() {
    serves = false;
  }

  /** Counts a tick of silence if it owes a reply, and returns whether to ask if it lives. */
  boolean tick() {
    if (sendingTicks > 0) {
      sendingTicks--;
      return false;
    }
    return owed > 0 && ++silentTicks % patience.probeTicks() == 0;
  }

  /** Whether it has let a probe go unanswered while it owes a reply. */
  boolean worrying() {
    return owed > 0 && silentTicks >= 2 * patience.probeTicks();
  }

  boolean lost() {
    return owed > 0 && silentTicks >= patience.lostTicks();
  }

  boolean suspect(long nowMs) {
    return nowMs - SUSPECT_AFTER_MS > unansweredSinceMs;
  }

  /**
   * Lower is better to read from: one that answers, then one that keeps up, then one in this
   * region, and then the one that would answer first. So the heirs of a lost node, whose actors are
   * all cold, use every replica that is left.
   */
  long rank(long nowMs) {
    long trouble =
        (suspect(nowMs) ? 4L : 0L) + (nowMs < hungUntilMs ? 2 : 0) + (knowsLeader ? 0 : 1);
    long waitMicros =
        (sameProcess ? 0 : MESSAGE_MICROS + usualRoundTripMicros) + owed * READ_MICROS;
    return ((2 * trouble + (sameRegion ? 0 : 1)) << Integer.SIZE)
        + Math.min(waitMicros, Integer.MAX_VALUE);
  }
}
