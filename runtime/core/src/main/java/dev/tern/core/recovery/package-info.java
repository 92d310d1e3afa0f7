/**
 * The cut of a backup, and a host's part in that and in a restore. It reads a cut from its store,
 * reports which actors the shard knows of, and takes in those of a lost region. A shard reports
 * only once it has durably stopped heeding the lost regions and stopped all moves, so that what it
 * reports stays true until the restore ends.
 */
@NullMarked
package dev.tern.core.recovery;

import org.jspecify.annotations.NullMarked;
