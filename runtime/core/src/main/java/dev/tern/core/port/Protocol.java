package dev.tern.core.port;

/** The conversations that share a connection. Ordinals are on the wire: add only at the end. */
public enum Protocol {
  /** Between a caller and a host in its region. */
  CALL,
  /** Heartbeats and assignments. */
  CLUSTER,
  /** Between the owners of one shard in two regions. */
  SHARD,
  /** Between a host and a replica of a store group. */
  STORE,
  /** Between replicas. */
  RAFT,
  /** From a client, with a token that takes over from its last. */
  TOKEN,
  /** Between an operator's backup or restore and a host. */
  RECOVERY,
  /** Between nodes, while an operator looks at the cluster. */
  SIGHT,
  /** Between nodes that are finding out which cluster and store they belong to. */
  IDENTITY,
  /** Between the hosts of a region, about calls that are not to be run. */
  QUARANTINE,
  /** Between hosts, about keys that were answered before they were journaled. */
  KEYS,
  /** Between the hosts of a region, which hold the tails of each other's journals. */
  MIRROR,
  /** Between the hosts of a region that has a standby: another message, with what it rests on. */
  NEEDS,
  /** Between a store node and the regions that hold its region's standby and spare. */
  STANDBY,
  /** To a host abroad: a {@link #SHARD} message that waits there for its sender's standby. */
  EARLY
}
