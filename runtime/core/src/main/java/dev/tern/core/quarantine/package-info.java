/**
 * Keeps calls from running whose like has been stopped again and again.
 *
 * <p>Invariant: a ban declines a new call, and only delays work that was accepted. It changes no
 * state and no earlier outcome.
 */
@NullMarked
package dev.tern.core.quarantine;

import org.jspecify.annotations.NullMarked;
