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

  /** Allows for a clock that is a few minutes slow. */
  private static final long HEADROOM = 1L << 28;

  /** A leap adds up to two million to a floor. */
  private static final long LEAST_RISE = 1L << 22;

  /** Rewinds in quick succession put a floor this far ahead only if there are 16 of them. */
  private static final long MOST_AHEAD = 16 * LEAST_RISE;

  private static final long SPREAD = 1L << 32;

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

  /**
   * It follows the time in microseconds and does not outrun it, so that restores which know nothing
   * of each other differ. If some clock is wrong it rises far, and by a part of the time.
   */
  public Ancestry withFloorRaised(long wallMs) {
    long byClock = Math.min(1000 * wallMs, LATEST_MICROS) + HEADROOM;
    return withFloorAtLeast(
        floor - byClock <= MOST_AHEAD
            ? Math.max(byClock, floor + LEAST_RISE)
            : floor + HEADROOM + Math.floorMod(1000 * wallMs, SPREAD));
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
