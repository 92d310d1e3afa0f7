package dev.tern.core.host;

import dev.tern.api.spi.Answer;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.directory.Topology;
import dev.tern.core.shard.Shard;
import org.jspecify.annotations.Nullable;

/** Why a host's copies may not be loaded, or may not answer at all. */
final class CopyRefusals {
  private CopyRefusals() {}

  static Answer.@Nullable Refused ofLoads(Shard shard, boolean dormant) {
    return shard.loadTrouble() instanceof Answer.Refused trouble
        ? trouble
        : shard.host().copyMemory().refusalToLoad(dormant);
  }

  /** A copy's answers pass no fence. */
  static @Nullable Answer ofAllCalls(Cluster cluster) {
    if (cluster.mayBeReplaced()) {
      return new Answer.Refused(
          Answer.Cause.NOT_OWNER, "this host is cut off from its region; call another");
    }
    if (!cluster.lastingRivalry().isEmpty()) {
      return new Answer.Refused(Answer.Cause.REGION_UNREACHABLE, cluster.lastingRivalry());
    }
    Topology topology = cluster.topology();
    if (!topology.is(cluster.region(), Topology.Standing.LEFT)) {
      return null;
    }
    Topology.Region heir = topology.region(topology.successor(cluster.region()));
    return new Answer.Refused(
        Answer.Cause.REGION_LEAVING,
        "this region has left; call its heir" + (heir == null ? "" : ", " + heir.name()));
  }
}
