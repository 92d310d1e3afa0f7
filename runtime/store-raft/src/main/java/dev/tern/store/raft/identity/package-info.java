/**
 * Which cluster and which region's store a disk belongs to, how a store is founded, and how a node
 * with an empty disk learns of it. It decides on a loop, and touches only its own two files, unless
 * both are lost: it then sets the replicas aside, and the disk is a new and empty one.
 *
 * <p>Invariants: a disk takes an identity once, and says so only when that is durable. An identity
 * is made only at an operator's command, and names the disks that may found its groups, so no disk
 * that was emptied later can found them again. No message passes between two identities.
 *
 * <p>A check refuses a second identity, at the line that would take it.
 */
@NullMarked
package dev.tern.store.raft.identity;

import org.jspecify.annotations.NullMarked;
