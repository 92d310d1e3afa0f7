/**
 * Runs a host's code once before it relieves another, so that no player's call waits while the JVM
 * loads and links it.
 *
 * <p>Invariant: it touches no socket, none of the node's data and none of the application's code.
 */
@NullMarked
package dev.tern.server.rehearsal;

import org.jspecify.annotations.NullMarked;
