package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.directory.Topology;

/**
 * What must stay the same for a change feed or a scan to go on from its cursor.
 *
 * @param cluster tells one cluster from another, even from one that it was restored into
 * @param era rises whenever actors may have gone back to earlier versions
 * @param regions how many have ever joined
 */
public record Lineage(long cluster, int era, int regions) {
  public static Lineage of(Topology topology) {
    // A cluster that awaits the backup of a former one is no stranger to that one's cursors.
    int era = Math.max(topology.era(), topology.awaitsDirectory() ? 1 : 0);
    return new Lineage(
        topology.founderToken(), era + topology.promotions(), topology.regions().size());
  }

  static Lineage read(Input in) {
    return new Lineage(in.readLong(), in.readVarInt(), in.readVarInt());
  }

  Output write(Output out) {
    return out.writeLong(cluster).writeVarLong(era).writeVarLong(regions);
  }
}
