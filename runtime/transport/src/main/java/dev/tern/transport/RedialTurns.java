package dev.tern.transport;

import dev.tern.core.port.Address;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Has all the loops of a process, and of its guests, take turns at dialling a silent process again.
 * So what that one is sent grows with the number of processes, and not with their loops times its
 * own. When it answers any of them, the others dial at once. Any thread may call this.
 *
 * <p>A process that is behind soon has a full queue of connections, and most dials then get no
 * answer at all, as in a cut. So one dial that was taken and left unanswered slows them all.
 */
final class RedialTurns {
  /** Just under a peer's own pace, so that one peer in a cut never misses a turn. */
  private static final long LEAST_GAP_MS = 350;

  /** So that a process that was paused finds a live dial when it wakes. */
  private static final long MOST_GAP_MS = ConnectAttempt.TIMEOUT_MS;

  /** For this long after it has left a dial unanswered, a process is taken to be behind. */
  private static final long BEHIND_FOR_MS = 15_000;

  /** One that has been denied a turn. */
  interface Waiter {
    /** Says, on any thread, that the process has answered another's dial. */
    void dialNow();
  }

  private record Port(String host, int number) {
    Port(Address address) {
      this(address.host(), address.port());
    }
  }

  private static final class Silence {
    final Set<Waiter> waiters = new LinkedHashSet<>();
    long gapMs = LEAST_GAP_MS;
    long nextTurnMs = Long.MIN_VALUE;
    long behindUntilMs = Long.MIN_VALUE;
  }

  private final Map<Port, Silence> silences = new HashMap<>();

  /**
   * Whether a peer whose last dial has brought nothing may make another now.
   *
   * @param lastConnected whether the other machine took that dial
   */
  synchronized boolean take(Address to, Waiter peer, boolean lastConnected, long nowMs) {
    Silence silence = silences.computeIfAbsent(new Port(to), _ -> new Silence());
    if (lastConnected && !silence.waiters.contains(peer)) {
      silence.behindUntilMs = nowMs + BEHIND_FOR_MS;
    }
    if (nowMs < silence.nextTurnMs) {
      silence.waiters.add(peer);
      return false;
    }
    silence.waiters.remove(peer);
    if (nowMs < silence.behindUntilMs) {
      silence.gapMs = Math.min(2 * silence.gapMs, MOST_GAP_MS);
      // A turn is taken only at a peer's next look, which must still come before its dial ends.
      long mostMs = silence.gapMs - LEAST_GAP_MS;
      silence.nextTurnMs = nowMs + ThreadLocalRandom.current().nextLong(mostMs / 2, mostMs + 1);
    } else {
      silence.gapMs = LEAST_GAP_MS;
      silence.nextTurnMs = nowMs + LEAST_GAP_MS;
    }
    return true;
  }

  /** Says that the process, or its machine, has welcomed or declined a dial. */
  synchronized void answered(Address by) {
    if (silences.remove(new Port(by)) instanceof Silence ended) {
      ended.waiters.forEach(Waiter::dialNow);
    }
  }

  synchronized void giveUp(Address to, Waiter peer) {
    if (silences.get(new Port(to)) instanceof Silence silence) {
      silence.waiters.remove(peer);
    }
  }
}
