/**
 * Reads and rewrites class files, so that a task's run knows what only they can tell. The compiler
 * uses it for a game's classes, and a node for those that the compiler never saw.
 *
 * <p>No branch is added, so a method's frames stand and no other class need be loaded. Task logs
 * hold the hashes that are made here.
 */
@NullMarked
package dev.tern.api.spi.weave;

import org.jspecify.annotations.NullMarked;
