/**
 * A host's part in a backup and in a restore. It reads one shard as of one instant while calls go
 * on, reports which actors the shard knows of, and takes in those of a lost region. A shard reports
 * only once it has durably stopped heeding the lost regions and stopped all moves, so that what it
 * reports stays true until the restore ends.
 */
@NullMarked
package dev.tern.core.recovery;

import org.jspecify.annotations.NullMarked;
