/**
 * The names that every protocol shares. Nothing under this package touches a thread, socket, disk,
 * wall clock or unseeded randomness except through a port, so the simulator runs the code that
 * ships.
 */
@NullMarked
package dev.tern.core;

import org.jspecify.annotations.NullMarked;
