/**
 * The calling side of the call protocol, shared by clients, the HTTP gateway and tasks. It gives
 * ids, routes and retries, and follows each tentative update to its verdict. It says "refused" only
 * if no attempt can have applied the call.
 *
 * <p>That rule has no check, because one line of {@code RequestTracker.giveUp} makes every refusal
 * and a check could only repeat it. The simulator holds each refusal against what was applied.
 */
@NullMarked
package dev.tern.core.caller;

import org.jspecify.annotations.NullMarked;
