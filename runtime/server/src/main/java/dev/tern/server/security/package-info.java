/**
 * A node's certificates and the tokens of its clients: making them, reading them, and following
 * their files as they are replaced. What a verified client may do is in {@code core.access}.
 *
 * <p>Invariant: no message, exception or log line from here quotes a token or a key.
 */
@NullMarked
package dev.tern.server.security;

import org.jspecify.annotations.NullMarked;
