/**
 * The one writer of a multi-instance actor. It takes each region's batches in their order, commits
 * them in one order, and pushes the result to the copies. A region's verdicts stay in the outbox
 * until that region has durably taken them, and nothing is pushed before it is confirmed. An
 * idempotency key is applied once, whichever regions submit it. No batch holds the loop for longer
 * than a few milliseconds and one update.
 *
 * <p>The code checks that verdicts are saved with no gap or repeat, that a push leaves none out,
 * and that the loop leaves alone a state and an inbox that another thread is ordering.
 */
@NullMarked
package dev.tern.core.sequencer;

import org.jspecify.annotations.NullMarked;
