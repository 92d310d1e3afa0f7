package dev.tern.bench.check;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The highest version of each single-instance actor that any caller has been told of. A call notes
 * the floor as it leaves, and linearizability's real-time order comes down to comparing its answer
 * with that one number. No clock is involved.
 */
public final class HighestSeenVersions {
  private final AtomicLongArray versions;

  public HighestSeenVersions(CheckedActors subjects) {
    versions = new AtomicLongArray(subjects.count());
    for (int actor = 0; actor < subjects.count(); actor++) {
      versions.setPlain(actor, subjects.firstVersion(actor));
    }
  }

  public long of(int actor) {
    return versions.get(actor);
  }

  public void raise(int actor, long version) {
    if (version > versions.get(actor)) {
      versions.accumulateAndGet(actor, version, Math::max);
    }
  }
}
