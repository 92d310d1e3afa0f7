package dev.tern.testkit.history;

/**
 * A time during which something was wrong.
 *
 * @param place the name of the node or region that it struck, or empty if it struck everywhere
 */
public record Disturbance(Kind kind, String place, long fromNanos, long toNanos) {
  /** What was wrong. */
  public enum Kind {
    /** A node was down, paused, draining or cut off from some of its own region. */
    NODE,
    /** A region's store was slow or absent. */
    STORE,
    /** Links between regions were cut. */
    PARTITION,
    /** A region was joining or leaving. */
    TOPOLOGY,
    /** New names were waiting for the check of the directory. */
    DIRECTORY,
    /** Messages were being lost, repeated or held up, or store requests were failing. */
    MISHAPS
  }

  public boolean overlaps(long startNanos, long endNanos) {
    return fromNanos <= endNanos && startNanos <= toNanos;
  }
}
