package dev.tern.store.raft.identity;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * One founding of a region's store. A region that leaves and joins again gets another.
 *
 * @param id drawn at random; with a group's number, it identifies that group
 * @param database what {@link ShardDatabase#prepare} returned
 */
public record StoreIdentity(
    ClusterIdentity cluster,
    long id,
    FixedSettings fixed,
    List<FoundingDisk> founders,
    String database) {
  /** Of the disk whose store is in this folder, unless it is blank or has lost its identity. */
  public static Optional<StoreIdentity> onDisk(Path folder) {
    return IdentityFile.storeIn(folder);
  }

  /** Whether the founding of the store or of its cluster counted on this disk. */
  boolean names(FoundingDisk disk) {
    return founders.contains(disk) || cluster.founders().contains(disk);
  }

  static StoreIdentity read(Input in) {
    return new StoreIdentity(
        ClusterIdentity.read(in),
        in.readLong(),
        FixedSettings.read(in),
        in.readList(FoundingDisk::read),
        in.readString());
  }

  void write(Output out) {
    cluster.write(out);
    fixed.write(out.writeLong(id));
    out.writeList(founders, FoundingDisk::write).writeString(database);
  }

  @Override
  public String toString() {
    return "store %016x of region %s in cluster %016x".formatted(id, fixed.region(), cluster.id());
  }
}
