package dev.tern.core.standby;

import dev.tern.core.store.LogLineage;
import org.jspecify.annotations.Nullable;

/** One group's log on a disk that has outlived its region. Every method may read that disk. */
public interface LeftoverLog {
  /** The last position that the disk holds, in its log or in a snapshot. */
  long end();

  /**
   * No other entry than its own can have been committed at any position up to this. The rest is its
   * tail, which may have been confirmed, or may have been replaced by a later leader.
   */
  long provedThrough();

  /** Whether another of the disks holds all that this one can have confirmed. */
  boolean isSuperseded();

  /** Null if the log does not have that entry. */
  @Nullable LogPoint pointAt(long position);

  /**
   * As {@link LogSpans#read}, through {@code last} at most. It stops before a cold start, beyond
   * which two disks may mean different entries by one position.
   */
  @Nullable LogSpan read(long after, long last, int maxBytes);

  /** False only if it can show that no later entry is a commit. */
  boolean mayHoldUpdatesAfter(long position);

  /** Its cold starts. This may take as long as a start of the replica. */
  LogLineage lineage();
}
