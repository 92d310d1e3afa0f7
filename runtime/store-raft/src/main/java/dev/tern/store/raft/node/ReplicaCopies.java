package dev.tern.store.raft.node;

import dev.tern.core.store.GroupLayout;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.SetAsideFiles;
import dev.tern.store.raft.group.StoppedReplica;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.log.BackgroundJobs;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.store.raft.machine.RegionRules;
import dev.tern.store.raft.machine.TableMachine;
import dev.tern.store.raft.wire.GroupView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Opens stopped nodes' replicas in copies, which lie in a scratch folder until it is closed. */
final class ReplicaCopies implements AutoCloseable {
  private final StoreIdentity store;
  private final Path scratch;
  private final StorePlatform.TableStorage memory;
  private final BackgroundJobs background;
  private final List<StoppedReplica> open = new ArrayList<>();

  ReplicaCopies(
      StoreIdentity store,
      StorePlatform.TableStorage memory,
      BackgroundJobs background,
      Path scratch) {
    this.store = store;
    this.scratch = scratch;
    this.memory = memory;
    this.background = background;
  }

  /** No store has more. */
  int mostGroups() {
    return Math.max(store.fixed().groups(), GroupLayout.MOST_GROUPS);
  }

  /** {@code progress} is told how far each replica goes. */
  StoppedGroup read(int group, List<StoppedReplicas.Node> nodes, Consumer<String> progress)
      throws IOException {
    Map<StoppedReplica, Path> found = new LinkedHashMap<>();
    List<StoppedReplica> inPlace = new ArrayList<>();
    List<StoppedReplica> afterLoss = new ArrayList<>();
    for (StoppedReplicas.Node node : nodes) {
      Path place = new StoreFolder(node.folder()).of(group);
      for (Path folder : replicasIn(place)) {
        StoppedReplica replica =
            open(group, node, folder, scratch.resolve(group + "-" + found.size()));
        found.put(replica, folder);
        if (folder.equals(place)) {
          inPlace.add(replica);
          if (node.outlivedRegion()) {
            afterLoss.add(replica);
          }
        }
      }
    }
    List<StoppedReplica> replicas = List.copyOf(found.keySet());
    List<StoppedReplica> histories = StoppedReplica.histories(replicas);
    found.forEach((replica, folder) -> progress.accept(folder + describe(replica)));
    if (histories.isEmpty() && (group < store.fixed().groups() || !replicas.isEmpty())) {
      progress.accept("No copy of " + GroupView.nameOf(group) + " is left on these nodes.");
    }
    return new StoppedGroup(
        replicas,
        histories,
        histories.size() == 1 && histories.getFirst().isFurthestOfMost(inPlace),
        histories.size() == 1 && histories.getFirst().isFurthestOfMost(afterLoss));
  }

  private static String describe(StoppedReplica replica) {
    LogPosition end = replica.end();
    return (end.equals(LogPosition.NONE) ? " holds nothing." : " reaches " + end + ".")
        + (replica.isCutShort() ? " It is damaged, and had gone further." : "");
  }

  void close(StoppedReplica replica) throws IOException {
    open.remove(replica);
    replica.close();
  }

  private static List<Path> replicasIn(Path place) throws IOException {
    List<Path> folders = new ArrayList<>(SetAsideFiles.wholeReplicas(place));
    if (Files.isDirectory(place)) {
      folders.addFirst(place);
    }
    return folders;
  }

  private StoppedReplica open(int group, StoppedReplicas.Node node, Path folder, Path copy)
      throws IOException {
    if (StoreFolder.isForeign(folder, store.id())) {
      throw new IOException(folder + " is a replica of another store");
    }
    RegionRules rules = new RegionRules(group, store.fixed().groups());
    open.add(
        new StoppedReplica(
            folder,
            copy,
            node.address().withEndpoint(StoreSettings.ENDPOINT),
            background,
            path -> new TableMachine(path, rules, memory.storage(group))));
    return open.getLast();
  }

  @Override
  public void close() {
    try {
      for (StoppedReplica replica : open) {
        replica.close();
      }
      memory.close();
      DurableFolders.delete(scratch);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
