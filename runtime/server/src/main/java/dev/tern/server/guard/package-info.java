/**
 * Stops an application's code that would hold up a node's thread. {@link
 * dev.tern.server.guard.GuardedType} marks each run, the {@code Watchdog} judges it, and checks
 * that are woven into the application's classes end it. journal/runaway-code.md has the reasons.
 *
 * <p>Invariant: a stopped run ends in {@link dev.tern.api.spi.RunStopped}, whatever its code
 * catches, and neither the stop nor an interrupt outlives the run.
 */
@NullMarked
package dev.tern.server.guard;

import org.jspecify.annotations.NullMarked;
