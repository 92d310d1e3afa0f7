package dev.tern.local;

/**
 * A silent cut between two regions: bytes stop, nothing is closed, and new connections hang.
 *
 * @param oneWay whether only what {@code from} sends is stopped
 * @param flapMs if above 0, the link is cut for this long, then whole for this long, and so on
 * @param noDetour whether no third region can relay between the two either
 */
public record Cut(String from, String to, boolean oneWay, long flapMs, boolean noDetour) {
  /** Of the direct link alone. */
  public Cut(String from, String to, boolean oneWay, long flapMs) {
    this(from, to, oneWay, flapMs, false);
  }

  public Cut {
    if (from.equals(to)) {
      throw new LocalClusterException(
          "A cut needs two different regions, but both are " + from + ".");
    }
    if (flapMs < 0) {
      throw new LocalClusterException(
          "A link cannot flap every " + flapMs + " ms. Give 0 or more.");
    }
  }
}
