package dev.tern.store.raft.identity;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import org.jspecify.annotations.Nullable;

/**
 * What a node's disk says of itself.
 *
 * @param id drawn when the disk was first found empty, so emptying it again makes another disk
 * @param store null while the disk is blank: it belongs to no store yet, and holds no replica
 */
public record DiskIdentity(long id, @Nullable StoreIdentity store) {
  /** Whether this disk, at that address, is one that founds the directory. */
  public boolean foundsDirectory(Address node) {
    return store != null && store.cluster().founders().contains(new FoundingDisk(node, id));
  }

  /** Whether this disk, at that address, is one that founds the region's groups. */
  public boolean foundsStore(Address node) {
    return store != null && store.founders().contains(new FoundingDisk(node, id));
  }

  static DiskIdentity read(Input in) {
    return new DiskIdentity(in.readLong(), in.readBoolean() ? StoreIdentity.read(in) : null);
  }

  void write(Output out) {
    out.writeLong(id).writeBoolean(store != null);
    if (store != null) {
      store.write(out);
    }
  }
}
