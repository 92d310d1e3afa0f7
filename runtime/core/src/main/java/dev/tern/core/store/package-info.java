/**
 * The port to a region's durable storage, the packed form in which writes cross it, and a replica's
 * part in the cut of a backup.
 */
@NullMarked
package dev.tern.core.store;

import org.jspecify.annotations.NullMarked;
