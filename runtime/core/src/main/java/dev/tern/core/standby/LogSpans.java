package dev.tern.core.standby;

import org.jspecify.annotations.Nullable;

/** The committed entries of one group's log, in the pieces that a standby takes. */
public interface LogSpans {
  /** The last position that is known to be committed. */
  long end();

  /** False if the log certainly never had this point: it ends before it, or has another stamp. */
  boolean mayHold(LogPoint point);

  /**
   * What follows a position before {@link #end}. It stops before the entry that would take it past
   * {@code maxBytes}, unless that is the first.
   *
   * @return null if those entries are no longer kept
   */
  @Nullable LogSpan read(long after, int maxBytes);
}
