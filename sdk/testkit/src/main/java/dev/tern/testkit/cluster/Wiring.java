package dev.tern.testkit.cluster;

import dev.tern.core.directory.Directory;
import dev.tern.core.host.HostSettings;
import dev.tern.core.port.Loop;
import dev.tern.core.store.Store;

/** What stands between a host and its ports. A test plants a bug here to see it caught. */
public interface Wiring {
  Wiring DIRECT = new Wiring() {};

  default HostSettings settings(HostSettings defaults) {
    return defaults;
  }

  default Store store(Store store, Loop loop) {
    return store;
  }

  default Directory directory(Directory directory, Loop loop) {
    return directory;
  }
}
