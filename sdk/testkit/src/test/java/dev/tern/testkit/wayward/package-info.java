/** Actors that break the rules, or come close to the limits. */
@NullMarked
package dev.tern.testkit.wayward;

import org.jspecify.annotations.NullMarked;
