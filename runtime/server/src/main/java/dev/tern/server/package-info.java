/**
 * The node process. It owns the threads, the ports and the data folder, and wires the transport,
 * the store, membership and the hosts together. It holds no protocol of its own.
 */
@NullMarked
package dev.tern.server;

import org.jspecify.annotations.NullMarked;
