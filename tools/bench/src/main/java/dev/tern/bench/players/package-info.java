/**
 * A workload's session as a real player: a WebSocket over TLS, with a token and the habits of the
 * TypeScript client. It passes on each answer as it came, and judges none.
 */
@NullMarked
package dev.tern.bench.players;

import org.jspecify.annotations.NullMarked;
