package dev.tern.core.store;

/**
 * A group's vector, and the history of its own log.
 *
 * <p>No cold start is forgotten within a term, since an entry that waits in another group's standby
 * may need any of the term's positions. A history that has no room left forks the vector instead.
 * Nothing then rests on the later positions, and the standby's keeper begins a new term.
 */
public record GroupClock(LogVector vector, LogLineage history) {
  public static final GroupClock START = new GroupClock(LogVector.NONE, LogLineage.ORIGIN);

  /** Once the group has applied an entry that bore {@code needs}. */
  public GroupClock afterEntry(int group, long position, LogVector needs) {
    LogLineage kept = needs.term() > vector.term() ? history.onlyLatest() : history;
    return new GroupClock(vector.merge(needs).raised(group, position, kept), kept);
  }

  public GroupClock afterColdStart(long position, long id) {
    LogLineage kept = vector.term() == 0 ? history.onlyLatest() : history;
    LogLineage next = kept.afterColdStart(position, id);
    return new GroupClock(next.isFull() ? vector.asForked() : vector, next);
  }
}
