/**
 * The core's {@code Loop} and {@code Network} on Netty and TCP. A {@link
 * dev.tern.transport.Transport} is one port, and each {@link dev.tern.transport.Endpoint} behind it
 * is one thread. After its handshake a connection is touched by its endpoint's thread alone.
 *
 * <p>A message arrives intact or not at all, and in order within one connection.
 */
@NullMarked
package dev.tern.transport;

import org.jspecify.annotations.NullMarked;
