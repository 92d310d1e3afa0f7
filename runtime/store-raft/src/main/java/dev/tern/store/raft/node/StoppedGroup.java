package dev.tern.store.raft.node;

import dev.tern.store.raft.group.StoppedReplica;
import java.util.List;

/**
 * What some stopped nodes hold of one group, each log mended from the others.
 *
 * @param replicas every one that they hold or have kept aside
 * @param histories those that hold something which no other does, the furthest first
 * @param holdsAllCommitted whether the first of those is proved to lack nothing that was committed
 * @param isFinal whether that is proved by nodes that had outlived the region, so that no more was
 */
record StoppedGroup(
    List<StoppedReplica> replicas,
    List<StoppedReplica> histories,
    boolean holdsAllCommitted,
    boolean isFinal) {}
