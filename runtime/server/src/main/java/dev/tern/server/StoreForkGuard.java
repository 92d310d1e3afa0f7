package dev.tern.server;

import dev.tern.core.cluster.RollbackState;
import dev.tern.core.port.Address;
import dev.tern.store.raft.StoreNode;
import dev.tern.transport.Endpoint;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stops a region that has run a second directory. An actor never claims its name again, so those
 * that were created meanwhile would live twice once the true directory granted their names. It also
 * stops one whose store has a shard in two groups.
 */
record StoreForkGuard(@Nullable StoreNode store) {
  private static final int POLL_MS = 200;
  private static final String EVIDENCE =
      "it ran a second directory on old disks, whose names can be granted again, and the other regions hold the true history";

  /** Any thread may ask. */
  boolean ranSecondDirectory() {
    return store != null && store.ranSecondDirectory();
  }

  /** Call it on a host's loop, in the turn in which the host starts. */
  void stopOnceFound(Endpoint loop, RollbackState trust) {
    onceFound(loop, trust::ranApart);
  }

  /** For a node that has no host. */
  void tellOnceFound(Endpoint loop, List<Address> hosts) {
    onceFound(loop, seen -> RollbackState.tellWentBack(loop, loop.address(), hosts, seen));
  }

  private void onceFound(Endpoint loop, Consumer<String> repeated) {
    if (store != null) {
      if (ranSecondDirectory()) {
        repeated.accept(EVIDENCE);
      } else if (store.wentBack() instanceof String seen) {
        repeated.accept(seen);
      }
      loop.scheduleMs(POLL_MS, () -> onceFound(loop, repeated));
    }
  }
}
