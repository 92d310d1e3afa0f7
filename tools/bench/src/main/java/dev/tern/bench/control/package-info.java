/**
 * The least that a replicated write can be, run beside Tern to show what the machines allow. It
 * shares no code with a node, and no verdict depends on it.
 */
@NullMarked
package dev.tern.bench.control;

import org.jspecify.annotations.NullMarked;
