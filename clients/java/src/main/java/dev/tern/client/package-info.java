/**
 * The Java client. It joins a caller to real sockets and a thread of its own, learns which host
 * owns each shard in its region, and sends every call straight there.
 */
@NullMarked
package dev.tern.client;

import org.jspecify.annotations.NullMarked;
