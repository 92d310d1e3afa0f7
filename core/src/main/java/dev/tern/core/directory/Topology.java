package dev.tern.core.directory;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every region that has ever joined, in order of id. At most one is leaving at a time. */
public record Topology(long version, List<Region> regions) {
  public static final Topology EMPTY = new Topology(0, List.of());

  /** A region's standing. It only moves forward. */
  public enum Standing {
    ACTIVE,
    /** Sealing its shards and handing all they hold to its heir. */
    LEAVING,
    /** Emptied. Its heir now answers for its minted keys, receipts and unused claims. */
    LEFT
  }

  /**
   * One incarnation of a region's name.
   *
   * @param id counts from 1 and is never used again, even by a region of the same name
   * @param heir 0 while active
   * @param seeds hosts to ask for the region's assignment
   * @param token drawn at random and saved in the region's own store before it asks to join, so
   *     that it can tell its own entry from that of another incarnation of its name
   */
  public record Region(
      int id, String name, Standing standing, int heir, List<Address> seeds, long token) {
    public Region(int id, String name, Standing standing, int heir, List<Address> seeds) {
      this(id, name, standing, heir, seeds, 0);
    }
  }

  public @Nullable Region region(int id) {
    return id >= 1 && id <= regions.size() ? regions.get(id - 1) : null;
  }

  public boolean is(int id, Standing standing) {
    Region region = region(id);
    return region != null && region.standing() == standing;
  }

  /** The region that answers for {@code id}: itself until it has left, then its heir, and so on. */
  public int successor(int id) {
    Region region = region(id);
    return region != null && region.standing() == Standing.LEFT ? successor(region.heir()) : id;
  }

  /** The next version, in which this entry is added, or replaces the one with its id. */
  public Topology with(Region region) {
    List<Region> next = new ArrayList<>(regions);
    if (region.id() == regions.size() + 1) {
      next.add(region);
    } else {
      next.set(region.id() - 1, region);
    }
    return new Topology(version + 1, List.copyOf(next));
  }

  public static Topology read(Input in) {
    return new Topology(in.readVarLong(), in.readList(Topology::readRegion));
  }

  private static Region readRegion(Input in) {
    return new Region(
        in.readVarInt(),
        in.readString(),
        in.readEnum(Standing.values()),
        in.readVarInt(),
        in.readList(Address::read),
        in.readLong());
  }

  public void write(Output out) {
    out.writeVarLong(version).writeList(regions, Topology::writeRegion);
  }

  private static void writeRegion(Region region, Output out) {
    out.writeVarLong(region.id()).writeString(region.name()).writeByte(region.standing().ordinal());
    out.writeVarLong(region.heir())
        .writeList(region.seeds(), Address::write)
        .writeLong(region.token());
  }
}
