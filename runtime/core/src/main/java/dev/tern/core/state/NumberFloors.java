package dev.tern.core.state;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.VersionLeaps;

/**
 * What an actor's next version and next event number must lie above, since lower ones may have been
 * given to a history that was taken back. They only rise. journal/number-floors.md has the
 * argument.
 *
 * <p>An owner shares this with its running state, which a sequencer may lend to another thread.
 */
public final class NumberFloors {
  /** No log counts so far without a leap, and every floor of a cluster is far higher. */
  private static final long BEYOND_COUNTING = 1L << 40;

  private long versions;
  private volatile long events;

  /** Of the numbers that are beyond counting. Its update may have been undone. */
  private volatile long highestEvent;

  /** The version that an update gives an actor, under a floor. */
  static long versionAfter(long version, long floor) {
    return 1 + (version >= floor ? version : VersionLeaps.leap(version, floor));
  }

  public long versionAfter(long version) {
    return versionAfter(version, versions);
  }

  long versions() {
    return versions;
  }

  long events() {
    return Math.max(versions, events);
  }

  public NumberFloors raiseTo(long floorOfCluster) {
    versions = Math.max(versions, floorOfCluster);
    return this;
  }

  /** Whether a cluster's floor cannot stand for these. */
  public boolean exceed(long floorOfCluster) {
    return Math.max(events(), highestEvent) > floorOfCluster;
  }

  void published(long event) {
    if (event > BEYOND_COUNTING && event > highestEvent) {
      highestEvent = event;
    }
  }

  /** For a state that is replaced while its version goes on. Returns a floor above its events. */
  public long takeEventsBack() {
    long above = Math.max(highestEvent, BEYOND_COUNTING) + 1;
    events = above;
    return above;
  }

  public void read(Input in) {
    versions = in.readVarLong();
    events = in.readVarLong();
    highestEvent = in.readVarLong();
  }

  public void write(Output out) {
    out.writeVarLong(versions).writeVarLong(events).writeVarLong(highestEvent);
  }
}
