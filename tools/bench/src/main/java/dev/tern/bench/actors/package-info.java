/**
 * The actors that a workload calls. They use the public API alone, and are the only part of the
 * bench that runs on a server.
 */
@NullMarked
package dev.tern.bench.actors;

import org.jspecify.annotations.NullMarked;
