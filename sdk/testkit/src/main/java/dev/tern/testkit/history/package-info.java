/**
 * What clients asked and heard during a run, and when faults were in force. It holds nothing from
 * inside a host.
 */
@NullMarked
package dev.tern.testkit.history;

import org.jspecify.annotations.NullMarked;
