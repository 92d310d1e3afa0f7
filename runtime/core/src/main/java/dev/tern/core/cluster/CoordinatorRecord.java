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
record CoordinatorRecord(
    long token,
    Topology topology,
    Assignment assignment,
    List<Address> homeHosts,
    ShardMap homes,
    LeaseQuorums voters) {
  static final CoordinatorRecord BLANK =
      new CoordinatorRecord(
          0, Topology.EMPTY, Assignment.NONE, List.of(), ShardMap.EMPTY, LeaseQuorums.NONE);

  private static final int FORMAT = 3;
  private static final int FORMAT_WITH_ONE_GROUP = 2;
  private static final int FORMAT_WITHOUT_VOTERS = 1;

  /** As it is, unless an earlier site saved it. None of the hosts that it names will come back. */
  CoordinatorRecord atSite(int siteTerm) {
    return TopologyUpdater.entryOf(topology, token) instanceof Topology.Region own
            && own.standby().siteTerm() < siteTerm
        ? BLANK.withToken(token).withTopology(topology)
        : this;
  }

  CoordinatorRecord withToken(long drawn) {
    return new CoordinatorRecord(drawn, topology, assignment, homeHosts, homes, voters);
  }

  CoordinatorRecord withTopology(Topology newer) {
    return new CoordinatorRecord(token, newer, assignment, homeHosts, homes, voters);
  }

  CoordinatorRecord withVoters(LeaseQuorums next) {
    return new CoordinatorRecord(token, topology, assignment, homeHosts, homes, next);
  }

  static CoordinatorRecord read(Input in) {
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
    LeaseQuorums voters =
        switch (format) {
          case FORMAT_WITHOUT_VOTERS -> LeaseQuorums.NONE;
          case FORMAT_WITH_ONE_GROUP -> LeaseQuorums.readOneGroup(in);
          default -> LeaseQuorums.read(in);
        };
    return new CoordinatorRecord(token, topology, assignment, homeHosts, homes, voters);
  }

  void write(Output out) {
    topology.write(out.writeByte(FORMAT).writeLong(token));
    assignment.write(out);
    homes.write(out.writeList(homeHosts, Address::write));
    voters.write(out);
  }
}
