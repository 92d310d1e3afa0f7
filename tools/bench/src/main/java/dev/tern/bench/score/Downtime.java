package dev.tern.bench.score;

/**
 * A time when a node was not running, because a fault had stopped or frozen it.
 *
 * @param node as {@code host:port}, or empty if it may have been any node of the region
 */
public record Downtime(int region, String node, long fromMs, long toMs) {
  boolean covers(int otherRegion, String otherNode, double startMs, double endMs) {
    return region == otherRegion
        && (node.isEmpty() || node.equals(otherNode))
        && startMs <= toMs
        && endMs >= fromMs;
  }
}
