package dev.tern.core.host;

import dev.tern.core.port.Loop;
import dev.tern.core.store.Store;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Carries the idle actors of a shard that moves between two loops of one node, so that it does not
 * go cold. All of the node's hosts share one, and any of their threads may call it.
 *
 * <p>An idle actor is what the store has. It still is in the very next epoch, if the store has had
 * no cold start since. Any other taker gets nothing. See journal/spare-loops.md.
 */
public final class IdleActorRelay {
  /** The next owner opens the shard within milliseconds, unless the store is in trouble. */
  private static final int KEPT_MS = 2000;

  /** The idle actors and copies with which an epoch ended, in pages. */
  record Parcel(Store.Fence fence, List<byte[]> homes, List<byte[]> copies) {
    long bytes() {
      return bytesOf(homes) + bytesOf(copies);
    }

    static long bytesOf(List<byte[]> pages) {
      return pages.stream().mapToLong(it -> it.length).sum();
    }

    boolean holdsUnder(Store.Fence next) {
      return next.epoch() == fence.epoch() + 1
          && next.coldStart() == fence.coldStart()
          && next.coldStart() != Store.NO_COLD_START;
    }
  }

  private final Map<Integer, Parcel> parcels = new HashMap<>();
  private long heldBytes;

  synchronized long heldBytes() {
    return heldBytes;
  }

  synchronized void leave(Loop loop, int shard, Parcel parcel) {
    remove(shard);
    parcels.put(shard, parcel);
    heldBytes += parcel.bytes();
    // The timer must not keep the pages, which are usually taken long before it.
    Store.Fence fence = parcel.fence();
    loop.scheduleMs(KEPT_MS, () -> drop(shard, fence));
  }

  /** What the store holds under this fence, if a loop has left any of that. */
  synchronized @Nullable Parcel take(int shard, Store.Fence fence) {
    return remove(shard) instanceof Parcel parcel && parcel.holdsUnder(fence) ? parcel : null;
  }

  private synchronized void drop(int shard, Store.Fence fence) {
    if (parcels.get(shard) instanceof Parcel parcel && parcel.fence().equals(fence)) {
      remove(shard);
    }
  }

  private @Nullable Parcel remove(int shard) {
    Parcel parcel = parcels.remove(shard);
    heldBytes -= parcel == null ? 0 : parcel.bytes();
    return parcel;
  }
}
