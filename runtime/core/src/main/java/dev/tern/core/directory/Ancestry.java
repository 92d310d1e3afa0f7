package dev.tern.core.directory;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.List;

/**
 * What a cluster has from the one that it was restored from, and from its own rewinds.
 *
 * @param family shared by the first cluster and all that go on from it, but for rehearsals; 0 in
 *     the first. See {@link Topology#family}.
 * @param backup the id of the whole backup whose regions these are, or are being made; or 0
 * @param promotions those of the clusters before, and one for each restore of such a backup
 * @param floor see {@link Topology#floor}
 * @param waiting the regions that run and have no id yet, because they may get a backup's
 */
public record Ancestry(
    long family, long backup, int promotions, long floor, List<Topology.Region> waiting) {
  public static final Ancestry NONE = new Ancestry(0, 0, 0, 0, List.of());

  /** Leaves room for any count of updates, and JavaScript still holds a version exactly. */
  private static final long LATEST_MICROS = 1L << 52;

  private static final long LEAST_RISE = 1L << 28;

  public Ancestry withFamily(long next) {
    return new Ancestry(next, backup, promotions, floor, waiting);
  }

  public Ancestry withBackup(long id) {
    return new Ancestry(family, id, promotions, floor, waiting);
  }

  public Ancestry withPromotions(int count) {
    return new Ancestry(family, backup, count, floor, waiting);
  }

  public Ancestry withWaiting(List<Topology.Region> next) {
    return new Ancestry(family, backup, promotions, floor, next);
  }

  public Ancestry withFloorAtLeast(long least) {
    return new Ancestry(family, backup, promotions, Math.max(floor, least), waiting);
  }

  /** It follows the time in microseconds, so that two restores of one backup differ. */
  public Ancestry withFloorRaised(long wallMs) {
    return withFloorAtLeast(Math.max(floor, Math.min(1000 * wallMs, LATEST_MICROS)) + LEAST_RISE);
  }

  static Ancestry read(Input in) {
    return new Ancestry(
        in.readLong(),
        in.readLong(),
        in.readVarInt(),
        in.readVarLong(),
        in.readList(Topology::readRegion));
  }

  void write(Output out) {
    out.writeLong(family).writeLong(backup).writeVarLong(promotions).writeVarLong(floor);
    out.writeList(waiting, Topology::writeRegion);
  }
}
