package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.directory.Topology;
import org.jspecify.annotations.Nullable;

/** The parts of a {@link Chart} that the receiver lacks; nearly always none. */
record News(@Nullable Topology topology, @Nullable Assignment assignment) {
  static final News NONE = new News(null, null);

  static News read(Input in) {
    return new News(
        in.readBoolean() ? Topology.read(in) : null, in.readBoolean() ? Assignment.read(in) : null);
  }

  void write(Output out) {
    out.writeBoolean(topology != null);
    if (topology != null) {
      topology.write(out);
    }
    out.writeBoolean(assignment != null);
    if (assignment != null) {
      assignment.write(out);
    }
  }
}
