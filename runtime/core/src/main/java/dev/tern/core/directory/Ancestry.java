package dev.tern.core.directory;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.List;

/**
 * What a cluster has from the one that it was restored from.
 *
 * @param family shared by the first cluster and all that go on from it, but for rehearsals; 0 in
 *     the first. See {@link Topology#family}.
 * @param backup the id of the whole backup whose regions these are, or are being made; or 0
 * @param promotions those of the clusters before, and one for each restore of such a backup
 * @param waiting the regions that run and have no id yet, because they may get a backup's
 */
public record Ancestry(long family, long backup, int promotions, List<Topology.Region> waiting) {
  public static final Ancestry NONE = new Ancestry(0, 0, 0, List.of());

  public Ancestry withFamily(long next) {
    return new Ancestry(next, backup, promotions, waiting);
  }

  public Ancestry withBackup(long id) {
    return new Ancestry(family, id, promotions, waiting);
  }

  public Ancestry withPromotions(int count) {
    return new Ancestry(family, backup, count, waiting);
  }

  public Ancestry withWaiting(List<Topology.Region> next) {
    return new Ancestry(family, backup, promotions, next);
  }

  static Ancestry read(Input in) {
    return new Ancestry(
        in.readLong(), in.readLong(), in.readVarInt(), in.readList(Topology::readRegion));
  }

  void write(Output out) {
    out.writeLong(family).writeLong(backup).writeVarLong(promotions);
    out.writeList(waiting, Topology::writeRegion);
  }
}
