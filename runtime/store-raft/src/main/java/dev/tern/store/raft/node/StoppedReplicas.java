package dev.tern.store.raft.node;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.StoppedReplica;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.log.BackgroundJobs;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.store.raft.machine.ShardCustody;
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
import java.util.stream.IntStream;

/**
 * The best copies of each of a region's groups that some stopped nodes hold, or have kept aside.
 */
public final class StoppedReplicas implements StoppedStore {
  /** A stopped node, and the folder of its store. */
  public record Node(Address address, Path folder) {}

  /** One history of a group, and how each shard stands in it. */
  private record History(int group, TableMachine machine, List<ShardCustody> shards) {}

  private final StoreIdentity store;
  private final ReplicaCopies copies;

  /** The latest group first, and the best history of each. */
  private final List<History> histories = new ArrayList<>();

  private final boolean standby;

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
      List<List<TableMachine>> groups = new ArrayList<>();
      for (int group = 0; group < copies.mostGroups(); group++) {
        groups.add(read(group, nodes, progress));
      }
      standby =
          !groups.getFirst().isEmpty() && StandbyEntries.isStandby(groups.getFirst().getFirst());
      if (groups.stream().skip(store.fixed().groups()).anyMatch(it -> !it.isEmpty())) {
        StandbyEntries.takeOver(
            groups.stream().map(it -> it.isEmpty() ? null : it.getFirst()).toList());
      }
      for (int group = groups.size() - 1; group >= 0; group--) {
        for (TableMachine machine : groups.get(group)) {
          histories.add(new History(group, machine, ShardCustody.allOf(machine)));
        }
      }
      long lost = IntStream.range(0, Limits.SHARDS).filter(it -> machinesOf(it).isEmpty()).count();
      if (lost > 0) {
        progress.accept("No group on these nodes holds " + lost + " of the shards.");
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private List<TableMachine> read(int group, List<Node> nodes, Consumer<String> progress)
      throws IOException {
    Map<StoppedReplica, Path> found = copies.open(group, nodes);
    boolean founding = group < store.fixed().groups();
    if (found.isEmpty() && !founding) {
      return List.of();
    }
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
      TableMachine machine = (TableMachine) replica.replay();
      if (StandbyEntries.holdsWholeShards(machine)) {
        replayed.add(machine);
      } else if (founding) {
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
    List<TableMachine> whole = machinesOf(shard);
    return whole.isEmpty() ? List.of() : entries(whole.getFirst(), shard);
  }

  @Override
  public List<List<Store.Entry>> rivals(int shard) {
    return machinesOf(shard).stream().skip(1).map(it -> entries(it, shard)).toList();
  }

  @Override
  public boolean isStandby() {
    return standby;
  }

  /** A sealed shard is no rival of the group that has taken it. */
  private List<TableMachine> machinesOf(int shard) {
    List<History> whole =
        histories.stream().filter(it -> it.shards().get(shard).isWhole()).toList();
    return whole.stream()
        .filter(
            it ->
                it.group() == whole.getFirst().group()
                    || it.shards().get(shard).phase() != ShardCustody.Phase.SEALED)
        .map(History::machine)
        .toList();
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
