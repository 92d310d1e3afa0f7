package dev.tern.core.cluster;

/**
 * How soon a node's silence is acted on. No lease rests on it: a successor's copies wait those out,
 * as they do after a kill. So nodes may differ in it, and it can be changed one node at a time.
 *
 * @param deadMs after which the node is replaced
 */
record SilenceLimits(long deadMs) {
  static final SilenceLimits USUAL = new SilenceLimits(MembershipTimeouts.DEAD_MS);

  /** Any loop shows that its node lives, so only the first keeps to shorter limits. */
  static SilenceLimits ofLoop(MembershipSettings settings) {
    boolean first = Member.processOf(settings.self()).equals(settings.self());
    return first ? new SilenceLimits(settings.silenceMs()) : USUAL;
  }

  boolean areShort() {
    return deadMs < USUAL.deadMs;
  }

  long heartbeatMs() {
    return scaled(MembershipTimeouts.HEARTBEAT_MS);
  }

  long suspectMs() {
    return scaled(MembershipTimeouts.SUSPECT_MS);
  }

  private long scaled(long usualMs) {
    return usualMs * deadMs / MembershipTimeouts.DEAD_MS;
  }
}
