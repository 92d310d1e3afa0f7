/**
 * Keeps calls from running whose like has been stopped again and again.
 *
 * <p>Invariant: a ban only ever declines a run before it starts. It changes no state and no earlier
 * outcome, so hosts that disagree about the bans lose time, and never give a wrong answer.
 */
@NullMarked
package dev.tern.core.quarantine;

import org.jspecify.annotations.NullMarked;
