/**
 * A load of players who come over WebSocket with idempotency keys. It speaks only the public
 * protocol, to nodes that host the sample. Each player is alone in calling its account, so every
 * answer has exactly one right value.
 */
@NullMarked
package dev.tern.bench.sockets;

import org.jspecify.annotations.NullMarked;
