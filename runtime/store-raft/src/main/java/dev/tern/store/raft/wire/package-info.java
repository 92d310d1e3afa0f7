/** The messages of the STORE protocol. They carry entries and questions without looking inside. */
@NullMarked
package dev.tern.store.raft.wire;

import org.jspecify.annotations.NullMarked;
