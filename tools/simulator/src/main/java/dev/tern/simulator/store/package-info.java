/**
 * The seeds that run the replicated store: real store nodes and their client adapters, over a
 * simulated Raft and simulated disks.
 *
 * <p>Invariant: answers are judged only by what clients sent and heard, and by what the operator
 * agreed to lose.
 */
@NullMarked
package dev.tern.simulator.store;

import org.jspecify.annotations.NullMarked;
