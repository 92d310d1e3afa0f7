package dev.tern.core.state;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.VersionLeaps;

/**
 * What an actor's next version and next event number must lie above, since lower ones may have been
 * given to a history that was taken back. Floors are times in microseconds, so that they rise even
 * when all knowledge of the last one is lost. journal/number-floors.md has the argument.
 */
public record NumberFloors(long versions, long events) {
  public static final NumberFloors NONE = new NumberFloors(0, 0);

  /** Well under the step of a cluster's floor, so that the next of those is above this too. */
  private static final long EVENT_STEP = 1L << 24;

  public NumberFloors {
    Check.that(events >= versions, "whatever takes versions back takes events back too");
  }

  /** The version that an update gives an actor which is at this one. */
  public long versionAfter(long version) {
    return 1 + (version >= versions ? version : VersionLeaps.leap(version, versions));
  }

  public NumberFloors atLeast(long floor) {
    return floor <= versions ? this : new NumberFloors(floor, Math.max(events, floor));
  }

  /** For a state that is replaced while its version goes on. */
  public NumberFloors withEventsTakenBack(long wallMs) {
    return new NumberFloors(versions, Math.max(events, 1000 * wallMs) + EVENT_STEP);
  }

  public static NumberFloors read(Input in) {
    long versions = in.readVarLong();
    return new NumberFloors(versions, versions + in.readVarLong());
  }

  public void write(Output out) {
    out.writeVarLong(versions).writeVarLong(events - versions);
  }
}
