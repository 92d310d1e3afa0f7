/** Actors whose runs are stopped on request, and what the quarantine makes of them. */
@NullMarked
package dev.tern.testkit.quarantine;

import org.jspecify.annotations.NullMarked;
