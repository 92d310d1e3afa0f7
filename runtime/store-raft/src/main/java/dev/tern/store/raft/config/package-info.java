/** How a store node is set up. Settings are values: they are checked once, and never change. */
@NullMarked
package dev.tern.store.raft.config;

import org.jspecify.annotations.NullMarked;
