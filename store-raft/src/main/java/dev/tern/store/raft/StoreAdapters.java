package dev.tern.store.raft;

import dev.tern.core.directory.Directory;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Result;
import dev.tern.core.store.Store;
import java.util.List;
import java.util.function.Consumer;

/** One loop's way to the region's store and to the directory. */
public final class StoreAdapters {
  private StoreAdapters() {}

  public static StoreAdapters connect(
      Loop loop,
      Network network,
      Address self,
      List<Address> seeds,
      int groups,
      List<Address> directorySeeds) {
    throw new UnsupportedOperationException("not built yet");
  }

  public Store store() {
    throw new UnsupportedOperationException("not built yet");
  }

  public Directory directory() {
    throw new UnsupportedOperationException("not built yet");
  }

  /** The directory's members, from its leader. A region that leaves waits until none is its own. */
  public void directoryMembers(Consumer<Result<List<Address>>> done) {
    throw new UnsupportedOperationException("not built yet");
  }
}
