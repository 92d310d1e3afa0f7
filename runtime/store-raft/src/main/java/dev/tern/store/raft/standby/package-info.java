/**
 * The store's side of a region's standby: the ports of {@code core.standby}, over real logs and
 * connections. A <em>holder</em> is the region that keeps another's standby or spare. Each of its
 * store nodes runs a node of a <em>guest store</em> for that, which has the other region's groups.
 *
 * <p>All of this runs on a loop of its own, so no commit waits for it.
 */
@NullMarked
package dev.tern.store.raft.standby;

import org.jspecify.annotations.NullMarked;
