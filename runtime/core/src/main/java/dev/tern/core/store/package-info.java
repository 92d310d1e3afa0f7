/** The port to a region's durable storage, and the packed form in which writes cross it. */
@NullMarked
package dev.tern.core.store;

import org.jspecify.annotations.NullMarked;
