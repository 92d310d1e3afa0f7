package dev.tern.store.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.config.StoreSettings.Node;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.store.raft.node.StoppedReplicas;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A region's store, on RocksDB, is read while none of its nodes runs. */
class StoppedReplicasIT {
  private static final String GROUP = "shards-0";

  @TempDir Path folder;

  @Test
  void logsThatAreAllDamagedAtOneEntryGoOnFromTheirTables() throws IOException {
    damageEveryLogBefore(400);
  }

  @Test
  void alsoIfOnlyTheStopBroughtThoseToTheDisk() throws IOException {
    damageEveryLogBefore(1);
  }

  private void damageEveryLogBefore(int laterWrites) throws IOException {
    try (Rig rig = new Rig(folder)) {
      List<Node> founders = rig.nodes("home", 3);
      founders.forEach(node -> rig.start(settings(node, founders)));
      Owner owner = new Owner(rig.caller(founders, 1), 5);
      owner.write(30, 100);
      owner.write(laterWrites, 50_000);
      founders.forEach(node -> owner.verify(rig.callerBeside(node)));
      rig.eventually("every replica apply the whole log", () -> haveAppliedAll(rig, founders));
      founders.forEach(rig::stop);
      for (Node node : founders) {
        damage(rig.folder(node).resolve(GROUP).resolve("log"), "17" + ".".repeat(100));
      }

      List<String> told = new ArrayList<>();
      try (StoppedReplicas left = read(rig, founders, told::add)) {
        assertThat(told).hasSize(3).noneMatch(it -> it.contains("It is damaged"));
        owner.verify(left);
      }
    }
  }

  /** A read beside a replica that is behind is served by another, and so does not show this. */
  private static boolean haveAppliedAll(Rig rig, List<Node> nodes) {
    List<ReplicaHealth> all =
        nodes.stream().flatMap(it -> Stream.ofNullable(rig.store(it).health().get(GROUP))).toList();
    long last = all.stream().mapToLong(ReplicaHealth::lastLogIndex).max().orElse(0);
    return all.stream().filter(it -> it.appliedIndex() == last).count() == nodes.size();
  }

  static StoppedReplicas read(Rig rig, List<Node> stopped, Consumer<String> progress)
      throws IOException {
    Path first = rig.folder(stopped.getFirst());
    return new StoppedReplicas(
        StoreIdentity.onDisk(first).orElseThrow(),
        settings(stopped.getFirst(), stopped),
        stopped.stream()
            .map(it -> new StoppedReplicas.Node(it.address(), rig.folder(it), false))
            .toList(),
        Files.createDirectory(first.resolveSibling("scratch")),
        progress);
  }

  private static StoreSettings settings(Node node, List<Node> founders) {
    return StoreSettings.defaults(node, founders, 1, Rig.addresses(founders), Rig.MEMORY_BYTES)
        .withSnapshotLogBytes(1 << 30);
  }

  private static void damage(Path log, String value) throws IOException {
    for (Path file : DurableFolders.list(log).stream().sorted().toList()) {
      byte[] bytes = Files.readAllBytes(file);
      int at = new String(bytes, ISO_8859_1).indexOf(value);
      if (at >= 0) {
        bytes[at] ^= 1;
        Files.write(file, bytes);
        return;
      }
    }
    throw new AssertionError("the entry is not in the log");
  }
}
