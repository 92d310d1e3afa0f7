/**
 * The fenced shard. Turns run ahead on unconfirmed state while their writes are committed in order
 * under the shard's epoch. Nothing that depends on a write, or on still being the owner, leaves
 * before a commit or fence check that began after it has succeeded.
 */
@NullMarked
package dev.tern.core.shard;

import org.jspecify.annotations.NullMarked;
