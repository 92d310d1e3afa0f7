/**
 * The simulator's test of presence, events, ticks and the calendar: rooms that publish all that
 * happens in them, so that an audit can hold it against what their players did.
 */
@NullMarked
package dev.tern.testkit.rooms;

import org.jspecify.annotations.NullMarked;
