package dev.tern.transport;

/**
 * The founding of a cluster, and of a region's store, that a node belongs to. Nodes that differ in
 * them cannot connect, though they have the same names and addresses.
 *
 * @param openEndpoint takes connections whatever their ids, and must check each message itself
 */
public record NodeIds(long cluster, long store, int openEndpoint) {
  /** Those of a client, or of a node whose disk is empty. */
  public static final NodeIds UNKNOWN = new NodeIds(0, 0, -1);
}
