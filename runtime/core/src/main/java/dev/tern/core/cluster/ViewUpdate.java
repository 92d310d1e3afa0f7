package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.directory.Topology;
import org.jspecify.annotations.Nullable;

/** The parts of a {@link ClusterView} that the receiver lacks; nearly always none. */
record ViewUpdate(@Nullable Topology topology, @Nullable Assignment assignment) {
  static final ViewUpdate NONE = new ViewUpdate(null, null);

  static ViewUpdate read(Input in) {
    return new ViewUpdate(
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
