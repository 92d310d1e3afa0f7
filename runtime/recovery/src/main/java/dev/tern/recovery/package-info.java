/**
 * The operator's side of backup, loss and restore. It runs on one loop and reaches hosts through
 * the network port alone, so it works with any store, and the simulator runs it as it ships. It
 * keeps no state but the backup's files: a command that is cut short is simply repeated.
 */
@NullMarked
package dev.tern.recovery;

import org.jspecify.annotations.NullMarked;
