/**
 * The core's ports, simulated: virtual time, processes, a network, a store and a directory. All of
 * it runs on one thread and draws from one seed, so a run replays exactly. Each port is as unkind
 * as its contract allows.
 */
@NullMarked
package dev.tern.testkit.world;

import org.jspecify.annotations.NullMarked;
