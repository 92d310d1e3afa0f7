/**
 * Actors that pass gold about in every way that there is, and a workload that says what a destroyed
 * region may take with it.
 */
@NullMarked
package dev.tern.testkit.economy;

import org.jspecify.annotations.NullMarked;
