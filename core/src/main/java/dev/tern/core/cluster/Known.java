package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * What someone already has of one region's assignment and of the topology, so it is not sent again.
 */
record Known(int region, long assignment, long topology) {
  static final Known NOTHING = new Known(0, 0, 0);

  static Known read(Input in) {
    return new Known(in.readVarInt(), in.readVarLong(), in.readVarLong());
  }

  void write(Output out) {
    out.writeVarLong(region).writeVarLong(assignment).writeVarLong(topology);
  }
}
