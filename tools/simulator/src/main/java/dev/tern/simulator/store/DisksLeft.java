package dev.tern.simulator.store;

import dev.tern.core.port.Loop;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.simulator.raft.SimThreads;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.store.raft.node.StoppedReplicas;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.SimProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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

  /** As the command does, it leaves out a disk that does not say which store it is of. */
  static StoppedStore open(StoreCluster cluster, List<StoreMachine> machines) throws IOException {
    List<StoppedReplicas.Node> nodes = new ArrayList<>();
    List<StoreIdentity> stores = new ArrayList<>();
    for (StoreMachine machine : machines) {
      Path folder = machine.disk.copy().mount().resolve("store");
      if (StoreIdentity.onDisk(folder).orElse(null) instanceof StoreIdentity store) {
        nodes.add(new StoppedReplicas.Node(machine.self.address(), folder));
        stores.add(store);
      }
    }
    if (stores.isEmpty()) {
      return _ -> List.of();
    }
    Loop loop =
        new SimProcess(cluster.world, StoreCluster.REGION, "operator", SimProcess.Role.CLIENT)
            .newLoop();
    return new StoppedReplicas(
        stores.getFirst(),
        new StoreMachine.FileStorage(_ -> {}),
        new SimThreads(loop, () -> 0),
        nodes,
        Files.createDirectory(new SimDisk().mount().resolve("scratch")),
        line -> cluster.world.trace(() -> line));
  }
}
