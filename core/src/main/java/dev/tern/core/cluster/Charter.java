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
    long token,
    Topology topology,
    Assignment assignment,
    List<Address> homeHosts,
    ShardMap homes,
    Voters voters) {
  static final Charter BLANK =
      new Charter(0, Topology.EMPTY, Assignment.NONE, List.of(), ShardMap.EMPTY, Voters.NONE);

  private static final int FORMAT = 3;
  private static final int FORMAT_WITH_ONE_GROUP = 2;
  private static final int FORMAT_WITHOUT_VOTERS = 1;

  Charter withToken(long drawn) {
    return new Charter(drawn, topology, assignment, homeHosts, homes, voters);
  }

  Charter withTopology(Topology newer) {
    return new Charter(token, newer, assignment, homeHosts, homes, voters);
  }

  Charter withVoters(Voters next) {
    return new Charter(token, topology, assignment, homeHosts, homes, next);
  }

  static Charter read(Input in) {
    int format = in.readByte();
    if (format < FORMAT_WITHOUT_VOTERS || format > FORMAT) {
      throw new Malformed(
          "the region's charter has format " + format + "; run the version of Tern that wrote it");
    }
    long token = in.readLong();
    Topology topology = Topology.read(in);
    Assignment assignment = Assignment.read(in, format != FORMAT_WITHOUT_VOTERS);
    List<Address> homeHosts = in.readList(Address::read);
    ShardMap homes = ShardMap.read(in, homeHosts.size());
    Voters voters =
        switch (format) {
          case FORMAT_WITHOUT_VOTERS -> Voters.NONE;
          case FORMAT_WITH_ONE_GROUP -> Voters.readOneGroup(in);
          default -> Voters.read(in);
        };
    return new Charter(token, topology, assignment, homeHosts, homes, voters);
  }

  void write(Output out) {
    topology.write(out.writeByte(FORMAT).writeLong(token));
    assignment.write(out);
    homes.write(out.writeList(homeHosts, Address::write));
    voters.write(out);
  }
}
