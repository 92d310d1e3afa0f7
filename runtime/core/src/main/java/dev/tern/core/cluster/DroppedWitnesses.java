package dev.tern.core.cluster;

import dev.tern.core.port.Loop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The {@link LocalWitness}es that are told no more marks, and may not yet know it. Until each has
 * come to doubt its word, no actor may leave the region.
 */
final class DroppedWitnesses {
  /** A host looks at its clocks once a heartbeat, and gets as long again. */
  private static final long NOTICED_WITHIN_MS = 2 * MembershipTimeouts.HEARTBEAT_MS;

  private final Loop loop;
  private final Map<LocalWitness, Long> unawareUntilMs = new HashMap<>();

  /** Members that have said that they will never vouch again. */
  private final Set<LocalWitness> retired = new HashSet<>();

  private long toldUntilMs = MembershipTimeouts.NEVER;

  DroppedWitnesses(Loop loop) {
    this.loop = loop;
  }

  /** How long until the last of them knows, or 0. */
  long unawareMs() {
    long untilMs = unawareUntilMs.values().stream().reduce(toldUntilMs, Math::max);
    return Math.max(0, untilMs - loop.millis());
  }

  /** Takes another host's {@link #unawareMs}, since this one may have started after the drop. */
  void told(long unawareMs) {
    toldUntilMs = Math.max(toldUntilMs, loop.millis() + unawareMs);
  }

  void retired(LocalWitness host) {
    retired.add(host);
    unawareUntilMs.remove(host);
  }

  void assigned(List<LocalWitness> before, Assignment latest) {
    // Rivals are enough to keep each other in touch, and can learn only from the store's silence.
    long doubtsInMs =
        latest.rivals().nodes().isEmpty()
            ? MembershipTimeouts.UNLEASED_MS
            : MembershipTimeouts.STORELESS_MS;
    long untilMs = loop.millis() + doubtsInMs + NOTICED_WITHIN_MS;
    for (LocalWitness host : before) {
      if (!host.isIn(latest) && !retired.contains(host)) {
        unawareUntilMs.put(host, untilMs);
      }
    }
    retired.removeIf(it -> !it.isIn(latest));
    unawareUntilMs.values().removeIf(atMs -> atMs <= loop.millis());
    // One that is a witness again is waited for like any other. One that has restarted has no word.
    for (LocalWitness host : LocalWitness.among(latest)) {
      unawareUntilMs.keySet().removeIf(it -> it.address().equals(host.address()));
    }
  }
}
