/** Seeds in which regions that have standbys are destroyed, or cut off, and promoted. */
@NullMarked
package dev.tern.simulator.standby;

import org.jspecify.annotations.NullMarked;
