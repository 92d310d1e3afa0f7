package dev.tern.store.raft.node;

import dev.tern.core.port.Address;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.StoppedReplica;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.log.BackgroundJobs;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.store.raft.machine.StandbyEntries;
import dev.tern.store.raft.machine.TableMachine;
import dev.tern.store.raft.wire.GroupView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The best copies of each of a region's groups that some stopped nodes hold, or have kept aside.
 */
public final class StoppedReplicas implements StoppedStore {
  /** A stopped node, and the folder of its store. */
  public record Node(Address address, Path folder) {}

  private final StoreIdentity store;
  private final ReplicaCopies copies;

  /** For each group, a machine for each of its histories. */
  private final List<List<TableMachine>> machines = new ArrayList<>();

  /**
   * @param scratch a folder of its own with room for copies of the replicas, deleted on closing
   * @param progress is told what each copy holds
   */
  public StoppedReplicas(
      StoreIdentity store,
      StoreSettings settings,
      List<Node> nodes,
      Path scratch,
      Consumer<String> progress)
      throws IOException {
    this(
        store,
        new MemoryBudget(settings, scratch),
        BackgroundJobs.threads(),
        nodes,
        scratch,
        progress);
  }

  /** The same, on other tables and threads than a real node's. */
  public StoppedReplicas(
      StoreIdentity store,
      StorePlatform.TableStorage memory,
      BackgroundJobs background,
      List<Node> nodes,
      Path scratch,
      Consumer<String> progress)
      throws IOException {
    this.store = store;
    copies = new ReplicaCopies(store, memory, background, scratch);
    try {
      for (int group = 0; group < store.fixed().groups(); group++) {
        machines.add(read(group, nodes, progress));
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private List<TableMachine> read(int group, List<Node> nodes, Consumer<String> progress)
      throws IOException {
    Map<StoppedReplica, Path> found = copies.open(group, nodes);
    List<StoppedReplica> histories = StoppedReplica.histories(List.copyOf(found.keySet()));
    found.forEach((replica, folder) -> progress.accept(folder + describe(replica)));
    for (StoppedReplica replica : found.keySet()) {
      if (!histories.contains(replica)) {
        copies.close(replica);
      }
    }
    if (histories.isEmpty()) {
      progress.accept("No copy of " + GroupView.nameOf(group) + " is left on these nodes.");
    } else if (histories.size() > 1) {
      progress.accept(
          "%s went on from older disks. The backup holds %d histories of it, and a restore takes each actor's highest version."
              .formatted(GroupView.nameOf(group), histories.size()));
    }
    List<TableMachine> replayed = new ArrayList<>();
    for (StoppedReplica replica : histories) {
      replayed.add((TableMachine) replica.replay());
      if (!StandbyEntries.holdsWholeShards(replayed.getLast())) {
        throw new IOException(GroupView.nameOf(group) + " is a spare's, or was still being filled");
      }
    }
    return replayed;
  }

  private static String describe(StoppedReplica replica) {
    LogPosition end = replica.end();
    return (end.equals(LogPosition.NONE) ? " holds nothing." : " reaches " + end + ".")
        + (replica.isCutShort() ? " It is damaged, and had gone further." : "");
  }

  @Override
  public List<Store.Entry> entries(int shard) {
    List<TableMachine> histories = machinesOf(shard);
    return histories.isEmpty() ? List.of() : entries(histories.getFirst(), shard);
  }

  @Override
  public List<List<Store.Entry>> rivals(int shard) {
    return machinesOf(shard).stream().skip(1).map(it -> entries(it, shard)).toList();
  }

  @Override
  public boolean isStandby() {
    try {
      return !machines.getFirst().isEmpty()
          && StandbyEntries.isStandby(machines.getFirst().getFirst());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<TableMachine> machinesOf(int shard) {
    return machines.get(Store.groupOf(shard, store.fixed().groups()));
  }

  private static List<Store.Entry> entries(TableMachine machine, int shard) {
    try {
      return machine.entries(shard);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    copies.close();
  }
}
