/**
 * The actors, sessions and matches of a run, worked out from the seed before it starts. Nothing
 * here changes afterwards, so every thread and every generator sees the same world.
 */
@NullMarked
package dev.tern.bench.world;

import org.jspecify.annotations.NullMarked;
