/** The seeds in which a region's store goes back in time, and the other regions must notice. */
@NullMarked
package dev.tern.simulator.rollback;

import org.jspecify.annotations.NullMarked;
