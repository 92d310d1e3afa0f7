/**
 * The simulator's test of letters, reminders and deletion: traders who give each other gold, and
 * keep books from which an audit can tell whether every effect happened exactly once.
 */
@NullMarked
package dev.tern.testkit.market;

import org.jspecify.annotations.NullMarked;
