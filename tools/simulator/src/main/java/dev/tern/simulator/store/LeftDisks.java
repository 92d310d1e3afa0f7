package dev.tern.simulator.store;

import dev.tern.core.store.StoppedStore;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.group.log.BackgroundJobs;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.store.raft.node.StoppedLogs;
import dev.tern.store.raft.node.StoppedReplicas;
import dev.tern.store.raft.node.StorePlatform;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.testkit.world.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies of some machines' disks, as an operator names them to a command. */
final class LeftDisks {
  private interface Reader<T> {
    T read(
        StoreIdentity store,
        StorePlatform.TableStorage memory,
        BackgroundJobs background,
        List<StoppedReplicas.Node> nodes,
        Path scratch,
        Consumer<String> progress)
        throws IOException;
  }

  /** A copy is thrown away, and to fill its spare segments with zeros would take half of a seed. */
  private static final class NoJobs implements BackgroundJobs {
    @Override
    public void execute(Runnable job) {}

    @Override
    public void await(CompletableFuture<?> future) {}

    @Override
    public void rest(long nanos) {}
  }

  private final World world;
  private final List<StoppedReplicas.Node> nodes = new ArrayList<>();

  LeftDisks(StoreCluster cluster, List<StoreMachine> machines) {
    world = cluster.world;
    for (StoreMachine machine : machines) {
      nodes.add(
          new StoppedReplicas.Node(
              machine.self.address(), machine.disk.copy().mount().resolve("store"), true));
    }
  }

  /** Takes replicas away at random, as if their groups had been placed on other nodes. */
  void dropReplicas(double chance) throws IOException {
    for (StoppedReplicas.Node node : nodes) {
      for (Path replica : groupsOn(node)) {
        if (world.chance(chance)) {
          world.trace(() -> "FAULT " + node.address() + " has no " + replica.getFileName());
          DurableFolders.delete(replica);
        }
      }
    }
  }

  private static List<Path> groupsOn(StoppedReplicas.Node node) throws IOException {
    return DurableFolders.list(node.folder()).stream()
        .filter(it -> it.getFileName().toString().matches("shards-\\d+"))
        .sorted()
        .toList();
  }

  /** The writes whose bytes are in the files of a group, whatever any reader makes of them. */
  Set<Long> writesInFiles(int group) throws IOException {
    Set<Long> found = new TreeSet<>();
    for (StoppedReplicas.Node node : nodes) {
      Path replica = node.folder().resolve(GroupView.nameOf(group));
      addWrites(replica.resolve("log"), found);
      addWrites(replica.resolve("machine"), found);
    }
    return found;
  }

  private static void addWrites(Path folder, Set<Long> found) throws IOException {
    for (Path file : DurableFolders.list(folder)) {
      if (!Files.isDirectory(file)) {
        found.addAll(StoreCluster.writesIn(Files.readAllBytes(file)));
      }
    }
  }

  /** As {@code tern backup --stopped} reads them. */
  StoppedStore open() throws IOException {
    return read(StoppedReplicas::new) instanceof StoppedStore it ? it : _ -> List.of();
  }

  /** As {@code tern promote --stopped} does, or null if none says which store it is of. */
  @Nullable StoppedLogs openLogs() throws IOException {
    return read(StoppedLogs::new);
  }

  private <T> @Nullable T read(Reader<T> reader) throws IOException {
    Optional<StoreIdentity> store =
        nodes.stream().flatMap(it -> StoreIdentity.onDisk(it.folder()).stream()).findFirst();
    if (store.isEmpty()) {
      return null;
    }
    return reader.read(
        store.get(),
        new StoreMachine.FileStorage(_ -> {}),
        new NoJobs(),
        nodes,
        Files.createDirectory(new SimDisk().mount().resolve("scratch")),
        line -> world.trace(() -> line));
  }
}
