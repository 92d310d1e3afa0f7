/** Letters, reminders, timers, hooks and services, one behaviour at a time. */
@NullMarked
package dev.tern.testkit.effects;

import org.jspecify.annotations.NullMarked;
