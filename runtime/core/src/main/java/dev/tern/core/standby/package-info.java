/**
 * A region's standby: the shipping of its logs, the copies that other regions keep of them, the
 * gate at which its effects abroad wait, and its promotion. It touches only the ports and the
 * topology.
 *
 * <p>Its invariant: while the topology says that a standby is ready, the standby and the spare hold
 * between them a consistent cut of the region's logs, with all that any other region has acted on.
 */
@NullMarked
package dev.tern.core.standby;

import org.jspecify.annotations.NullMarked;
