package dev.tern.core.host;

import dev.tern.api.spi.Answer;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.link.ShardMessage.Step;
import dev.tern.core.shard.Shard;
import org.jspecify.annotations.Nullable;

/** Why a host's copies may not be loaded, or may not answer at all. */
final class CopyRefusals {
  /** No more than a waiting copy is counted as anyway. */
  private static final int SMALL_STATE_BYTES = 4 << 10;

  private CopyRefusals() {}

  static Answer.@Nullable Refused ofLoads(Shard shard, boolean dormant) {
    return shard.loadTrouble() instanceof Answer.Refused trouble
        ? trouble
        : shard.host().copyMemory().refusalToLoad(dormant);
  }

  /**
   * Counts a push of a large state as the write that it is about to become. Returns false if too
   * many wait for the store. Its sequencer then repeats it.
   */
  static boolean makeRoomFor(Shard shard, int from, ShardMessage.ToCopy news) {
    // A sequencer of this region is in this shard, and has had to find room already.
    if (from == shard.host().cluster().region()
        || !(news instanceof ShardMessage.Push push)
        || push.steps().isEmpty()
        || push.steps().getFirst().baseVersion() != Step.NO_BASE
        || push.steps().getFirst().bytes().length <= SMALL_STATE_BYTES) {
      return true;
    }
    return shard.expectWrite(push.steps().getFirst().bytes().length);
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
