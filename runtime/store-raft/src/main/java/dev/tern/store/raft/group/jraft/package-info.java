/**
 * What JRaft needs to run on Tern's transport and on few threads. JRaft finds the two factories
 * through META-INF/services.
 */
@NullMarked
package dev.tern.store.raft.group.jraft;

import org.jspecify.annotations.NullMarked;
