/**
 * Keeps calls from running whose like has been stopped again and again.
 *
 * <p>Invariant: a ban only ever declines a new call, or delays work that was accepted. It changes
 * no state and decides no outcome, so hosts that disagree about the bans lose time, and never give
 * a wrong answer.
 */
@NullMarked
package dev.tern.core.quarantine;

import org.jspecify.annotations.NullMarked;
