package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import java.util.List;

/**
 * All that one coordinator leaves to the next, as one value in the system shard.
 *
 * @param token what marks this region's entry in the topology; 0 in a new store
 * @param topology a copy, so that the region can restart while cut off from the directory
 * @param homes for each shard, the position in {@code homeHosts} of the host it goes back to
 */
record Charter(
    long token, Topology topology, Assignment assignment, List<Address> homeHosts, ShardMap homes) {
  static final Charter BLANK =
      new Charter(0, Topology.EMPTY, Assignment.NONE, List.of(), ShardMap.EMPTY);

  private static final int FORMAT = 1;

  Charter withToken(long drawn) {
    return new Charter(drawn, topology, assignment, homeHosts, homes);
  }

  Charter withTopology(Topology newer) {
    return new Charter(token, newer, assignment, homeHosts, homes);
  }

  static Charter read(Input in) {
    int format = in.readByte();
    if (format != FORMAT) {
      throw new Malformed(
          "the region's charter has format " + format + "; run the version of Tern that wrote it");
    }
    long token = in.readLong();
    Topology topology = Topology.read(in);
    Assignment assignment = Assignment.read(in);
    List<Address> homeHosts = in.readList(Address::read);
    return new Charter(token, topology, assignment, homeHosts, ShardMap.read(in, homeHosts.size()));
  }

  void write(Output out) {
    topology.write(out.writeByte(FORMAT).writeLong(token));
    assignment.write(out);
    homes.write(out.writeList(homeHosts, Address::write));
  }
}
