package dev.tern.core.cluster;

/**
 * How quickly a host can take on more work, by its own account. It paces only the moves that the
 * coordinator makes by choice: a shard that has no owner is placed at once. Ordinals are on the
 * wire.
 */
public enum Headroom {
  /** Its node's replicas are still catching up, which takes the node's disk and processors. */
  NONE,
  /** Some of its calls are waiting for its loop, or for their actors to be read. */
  LITTLE,
  AMPLE;

  static final Headroom[] ALL = values();

  /** Enough calls a second to have a new process load and compile its code, and few to be late. */
  private static final double FIRST_PER_S = 50;

  /** The work a second that a host which does so much already may be given in one round. */
  double nextPerS(double workPerS) {
    return switch (this) {
      case NONE -> 0;
      case LITTLE -> Math.max(FIRST_PER_S / 2, workPerS / 32);
      case AMPLE -> Math.max(FIRST_PER_S, workPerS / 8);
    };
  }
}
