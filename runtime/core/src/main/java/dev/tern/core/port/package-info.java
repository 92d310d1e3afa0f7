/**
 * The core's only ways to time, chance and other processes. Every port belongs to one loop: it is
 * called on that loop, and calls back on it in a later turn, never from inside the call.
 */
@NullMarked
package dev.tern.core.port;

import org.jspecify.annotations.NullMarked;
