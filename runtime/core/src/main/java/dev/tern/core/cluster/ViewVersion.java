package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * What someone already has of one region's assignment and of the topology, so it is not sent again.
 */
record ViewVersion(int region, long assignment, long topology) {
  static final ViewVersion NOTHING = new ViewVersion(0, 0, 0);

  static ViewVersion read(Input in) {
    return new ViewVersion(in.readVarInt(), in.readVarLong(), in.readVarLong());
  }

  void write(Output out) {
    out.writeVarLong(region).writeVarLong(assignment).writeVarLong(topology);
  }
}
