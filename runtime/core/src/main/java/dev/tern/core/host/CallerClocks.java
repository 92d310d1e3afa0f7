package dev.tern.core.host;

import dev.tern.core.call.CallDeadline;
import dev.tern.core.port.Peer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns a caller's deadline into this host's time. The quickest of a connection's recent calls is
 * taken to have come at once, and the others are late by what they took longer. So a deadline errs
 * on the late side, unless the caller's clock has stood still.
 */
final class CallerClocks {
  /** A quick call counts for one to two of these, so that clocks may drift. */
  private static final long PERIOD_MS = 5000;

  /** By how much this host's clock was ahead at the quickest call. */
  private static final class Lead {
    long leastMs;
    long leastOfPeriodMs;

    Lead(long leastMs, long leastOfPeriodMs) {
      this.leastMs = leastMs;
      this.leastOfPeriodMs = leastOfPeriodMs;
    }
  }

  private Map<Peer, Lead> ofPeriod = new HashMap<>();
  private Map<Peer, Lead> ofLastPeriod = Map.of();
  private long periodEndsMs = Long.MIN_VALUE;

  /** Calls come many to a frame. */
  private @Nullable Peer lastPeer;

  private Lead lastLead = new Lead(0, 0);

  /** When the caller gives up on a call that has just been read, or the end of time. */
  long givesUpAtMs(Peer from, long deadline, long nowMs) {
    if (deadline == CallDeadline.NONE) {
      return Long.MAX_VALUE;
    }
    long leadMs = nowMs - CallDeadline.sentMs(deadline);
    Lead lead = leadOf(from, leadMs, nowMs);
    if (CallDeadline.unwrapped(leadMs - lead.leastOfPeriodMs) < 0) {
      lead.leastOfPeriodMs = leadMs;
    }
    long lateMs = CallDeadline.unwrapped(leadMs - lead.leastMs);
    if (lateMs < 0) {
      lead.leastMs = leadMs;
    }
    return nowMs + CallDeadline.leftMs(deadline) - Math.max(0, lateMs);
  }

  private Lead leadOf(Peer from, long leadMs, long nowMs) {
    // However long a pause was, what came before it counts for the calls that waited through it.
    if (nowMs >= periodEndsMs) {
      periodEndsMs = nowMs + PERIOD_MS;
      ofLastPeriod = ofPeriod;
      ofPeriod = new HashMap<>();
      lastPeer = null;
    }
    if (!from.equals(lastPeer)) {
      Lead lead = ofPeriod.get(from);
      if (lead == null) {
        Lead before = ofLastPeriod.get(from);
        lead = new Lead(before == null ? leadMs : before.leastOfPeriodMs, leadMs);
        ofPeriod.put(from, lead);
      }
      lastPeer = from;
      lastLead = lead;
    }
    return lastLead;
  }
}
