package dev.tern.core.cluster;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Routes for a loop that hosts nothing. Construct it on its loop; it starts by itself. Signatures
 * only, so far.
 */
public final class RemoteRoutes implements Routes {
  public RemoteRoutes(Loop loop, Network network, List<Address> seeds) {}

  @Override
  public int region() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Topology topology() {
    throw new UnsupportedOperationException();
  }

  @Override
  public @Nullable Address owner(int shard) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void doubt(int shard) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void onChange(Runnable listener) {
    throw new UnsupportedOperationException();
  }
}
