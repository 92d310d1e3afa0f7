package dev.tern.store.raft.identity;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.directory.Topology;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which regions are known to have joined, and which of those to have gone. It only grows, since a
 * topology that is heard later may come from an older disk.
 */
public record KnownRegions(List<Region> joined, List<Region> gone) {
  public static final KnownRegions NONE = new KnownRegions(List.of(), List.of());

  /** The file in a store's folder in which a node keeps them. */
  public static final String FILE = "regions";

  /** After an accepted loss an id may be given out again, but not a token. */
  public record Region(int id, String name, long token) {
    private static Region of(Topology.Region region) {
      return new Region(region.id(), region.name(), region.token());
    }

    private static Region read(Input in) {
      return new Region(in.readVarInt(), in.readString(), in.readLong());
    }

    private void write(Output out) {
      out.writeVarLong(id).writeString(name).writeLong(token);
    }
  }

  public static KnownRegions of(Topology topology) {
    return new KnownRegions(
        topology.regions().stream().map(Region::of).toList(),
        topology.regions().stream().filter(it -> it.standing().gone()).map(Region::of).toList());
  }

  public KnownRegions with(KnownRegions other) {
    return new KnownRegions(union(joined, other.joined), union(gone, other.gone));
  }

  /** The names of those that have not gone. */
  Stream<String> present() {
    return joined.stream().filter(it -> !gone.contains(it)).map(Region::name);
  }

  private static List<Region> union(List<Region> some, List<Region> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().toList();
  }

  public static KnownRegions read(Input in) {
    return new KnownRegions(in.readList(Region::read), in.readList(Region::read));
  }

  public void write(Output out) {
    out.writeList(joined, Region::write).writeList(gone, Region::write);
  }
}
