/**
 * The calling side of the call protocol, shared by clients, the HTTP gateway and tasks. It gives
 * ids, routes and retries, and follows each tentative update to its verdict. It says "refused" only
 * if no attempt can have applied the call.
 */
@NullMarked
package dev.tern.core.caller;

import org.jspecify.annotations.NullMarked;
