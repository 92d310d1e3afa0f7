/**
 * One run from one seed: draw a cluster, load it while faults strike, let it settle, crash
 * everything, read it back, and check every invariant.
 */
@NullMarked
package dev.tern.testkit.simulation;

import org.jspecify.annotations.NullMarked;
