package dev.tern.store.raft.node;

import dev.tern.core.port.Address;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import dev.tern.store.raft.StoreSettings;
import dev.tern.store.raft.group.StoppedReplica;
import dev.tern.store.raft.group.guard.Position;
import dev.tern.store.raft.group.log.Folders;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.store.raft.machine.RegionRules;
import dev.tern.store.raft.machine.TableMachine;
import dev.tern.store.raft.wire.GroupView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The best copy of each of a region's groups that some stopped nodes hold. */
public final class StoppedReplicas implements StoppedStore {
  /** A stopped node, and the folder of its store. */
  public record Node(Address address, Path folder) {}

  private final StoreIdentity store;
  private final Path scratch;
  private final MemoryBudget memory;
  private final Map<Integer, StoppedReplica> best = new HashMap<>();
  private final Map<Integer, TableMachine> machines = new HashMap<>();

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
    this.store = store;
    this.scratch = scratch;
    memory = new MemoryBudget(settings, scratch);
    try {
      for (int group = 0; group < store.fixed().groups(); group++) {
        for (int i = 0; i < nodes.size(); i++) {
          consider(group, nodes.get(i), scratch.resolve(group + "-" + i), progress);
        }
        if (best.get(group) instanceof StoppedReplica replica) {
          machines.put(group, (TableMachine) replica.replay());
        } else {
          progress.accept("No copy of " + GroupView.nameOf(group) + " is left on these nodes.");
        }
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private void consider(int group, Node node, Path copy, Consumer<String> progress)
      throws IOException {
    StoreFolder folder = new StoreFolder(node.folder());
    if (!folder.holds(group)) {
      return;
    }
    if (folder.isForeign(group, store.id())) {
      throw new IOException(folder.of(group) + " is a replica of another store");
    }
    RegionRules rules = new RegionRules(group, store.fixed().groups());
    StoppedReplica replica =
        new StoppedReplica(
            folder.of(group),
            copy,
            node.address().withEndpoint(StoreSettings.ENDPOINT),
            path -> new TableMachine(path, rules, memory.storage(group)));
    Position end = replica.end();
    progress.accept(
        folder.of(group)
            + (end.equals(Position.NONE) ? " holds nothing." : " reaches " + end + "."));
    Position toBeat = best.get(group) instanceof StoppedReplica other ? other.end() : Position.NONE;
    if ((toBeat.reaches(end) ? replica : best.put(group, replica))
        instanceof StoppedReplica worse) {
      worse.close();
    }
  }

  @Override
  public List<Store.Entry> entries(int shard) {
    TableMachine machine = machines.get(Store.groupOf(shard, store.fixed().groups()));
    try {
      return machine == null ? List.of() : machine.entries(shard);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      for (StoppedReplica replica : best.values()) {
        replica.close();
      }
      memory.close();
      Folders.delete(scratch);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
