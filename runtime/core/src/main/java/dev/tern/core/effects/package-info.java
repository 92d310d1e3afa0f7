/**
 * What an update sets in motion: letters to other actors, reminders, timers and expiry. All that is
 * durable lies in the actor's header, so it commits and moves with the state. The shard holds only
 * marks that tell its next owner whom to wake, and when. A letter is applied once whatever any
 * clock says; clocks decide only how soon.
 *
 * <p>{@code LetterChannel} checks that letters are numbered in order, and {@code SenderPositions}
 * that none has a second turn.
 */
@NullMarked
package dev.tern.core.effects;

import org.jspecify.annotations.NullMarked;
