/**
 * A Raft node that behaves as JRaft 1.4.1 does under Tern's options, on one thread in virtual time.
 * It is only JRaft's own part: the log, the ballot, the machine and the sending of messages are the
 * shipped ones.
 *
 * <p>Invariant: it is no safer than JRaft. Where JRaft trusts a disk or a peer, so does this.
 */
@NullMarked
package dev.tern.simulator.raft;

import org.jspecify.annotations.NullMarked;
