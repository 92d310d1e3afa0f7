/**
 * Membership: which host should own each shard, here and in other regions. All of it is advice. It
 * may be wrong, doubled or absent, and the store's epochs still keep every answer right.
 */
@NullMarked
package dev.tern.core.cluster;

import org.jspecify.annotations.NullMarked;
