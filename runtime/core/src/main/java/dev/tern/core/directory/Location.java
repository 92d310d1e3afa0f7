package dev.tern.core.directory;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/** The region that owns an actor, as of a generation. A claim is generation 1; each move adds 1. */
public record Location(int region, long generation) {
  /** Nothing is known. */
  public static final Location UNKNOWN = new Location(0, 0);

  private static final int ERA_SHIFT = 32;

  /** Rises when the actor is restored, and so goes back in time. It is a generation's high half. */
  public int era() {
    return (int) (generation >>> ERA_SHIFT);
  }

  /** Where the actor goes on after a loss: above any generation that the lost region gave out. */
  public Location restoredIn(int nextRegion, int era) {
    return new Location(nextRegion, Math.max(generation + 1, (long) era << ERA_SHIFT));
  }

  /** Whether both are claims, and by different regions, so that at most one still stands. */
  public boolean rivals(Location other) {
    return generation == 1 && other.generation == 1 && region != other.region;
  }

  public static Location read(Input in) {
    return new Location(in.readVarInt(), in.readVarLong());
  }

  public void write(Output out) {
    out.writeVarLong(region).writeVarLong(generation);
  }
}
