package dev.tern.core.directory;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/** The region that owns an actor, as of a generation. A claim is generation 1; each move adds 1. */
public record Location(int region, long generation) {
  /** Nothing is known. */
  public static final Location UNKNOWN = new Location(0, 0);

  public static Location read(Input in) {
    return new Location(in.readVarInt(), in.readVarLong());
  }

  public void write(Output out) {
    out.writeVarLong(region).writeVarLong(generation);
  }
}
