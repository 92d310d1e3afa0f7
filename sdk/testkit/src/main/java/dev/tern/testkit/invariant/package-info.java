/**
 * The promises, one class each. An invariant reads a finished history and nothing else, and shares
 * no code with the protocols that it judges.
 */
@NullMarked
package dev.tern.testkit.invariant;

import org.jspecify.annotations.NullMarked;
