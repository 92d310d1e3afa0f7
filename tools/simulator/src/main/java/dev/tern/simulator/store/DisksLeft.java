package dev.tern.simulator.store;

import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import dev.tern.testkit.invariant.Violation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** What {@code tern backup --stopped} finds on the disks of a region that cannot go on. */
final class DisksLeft {
  private DisksLeft() {}

  /** Stops the region. Its disks must yield every write that had been confirmed by a time. */
  static void requireWritesBy(StoreCluster cluster, long nanos) {
    cluster.machines.forEach(machine -> machine.halt(false));
    requireWritesBy(cluster, cluster.machines, nanos);
  }

  /** The same, of copies of some machines' disks. */
  static void requireWritesBy(StoreCluster cluster, List<StoreMachine> machines, long nanos) {
    try (StoppedStore left = open(cluster, machines)) {
      for (int shard : cluster.shape.shards()) {
        long[] confirmed = cluster.history.writesBy(cluster.subject(shard), nanos);
        if (Stream.concat(Stream.of(left.entries(shard)), left.rivals(shard).stream())
            .noneMatch(entries -> beginsWith(entries, confirmed))) {
          throw new Violation(
              "BackupHoldsWhatIsLeft",
              "a backup of the stopped disks lacks some of the first %d writes of %s"
                  .formatted(confirmed.length, cluster.subject(shard)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean beginsWith(List<Store.Entry> entries, long[] confirmed) {
    long[] found = StoreClient.writesIn(StoppedStore.valueIn(entries, StoreClient.KEY));
    return found.length >= confirmed.length
        && Arrays.equals(found, 0, confirmed.length, confirmed, 0, confirmed.length);
  }

  /** Of copies of the machines' disks. */
  static StoppedStore open(StoreCluster cluster, List<StoreMachine> machines) throws IOException {
    return new LeftDisks(cluster, machines).open();
  }
}
