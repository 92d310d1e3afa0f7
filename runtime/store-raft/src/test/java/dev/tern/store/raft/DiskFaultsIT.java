package dev.tern.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.config.StoreSettings.Node;
import dev.tern.store.raft.group.DiskHealth;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import dev.tern.store.raft.node.StoppedReplicas;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A region's store, on RocksDB, as its disks rot and fail. */
@Execution(ExecutionMode.CONCURRENT)
class DiskFaultsIT {
  private static final String GROUP = "shards-0";

  @TempDir Path folder;
  private Rig rig;
  private List<Node> founders;
  private UnaryOperator<StoreSettings> tuning = settings -> settings;

  @BeforeEach
  void nameFounders() {
    rig = new Rig(folder);
    founders = rig.nodes("home", 3);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aFlippedBitOnEachOfTwoReplicasAndAnEmptyThirdDiskLoseNothing() throws IOException {
    Owner owner = fill();
    flip(largestSavedFile(founders.get(0)), 10_000);
    flip(largestSavedFile(founders.get(1)), 30_000);

    rig.stop(founders.get(2));
    rig.wipe(founders.get(2));
    rig.restart(founders.get(2));

    rig.eventually("three serving", () -> rig.serving(GROUP).size() == 3);
    founders.forEach(node -> owner.verify(rig.callerBeside(node)));
  }

  @Test
  void aBackupOfALastSurvivorWhoseTablesAreSoundDoesWithoutItsSnapshot() throws IOException {
    Owner owner = fillUntilSnapshotsAreNeeded();
    Node survivor = founders.getFirst();
    founders.forEach(rig::stop);
    for (Path file : filesUnder(replica(survivor).resolve("snapshots"))) {
      if (file.getFileName().toString().startsWith("MANIFEST-")) {
        Files.delete(file); // The tables have their own copy of this one.
      }
    }
    rig.wipe(founders.get(1));
    rig.wipe(founders.get(2));

    try (StoppedReplicas left = StoppedReplicasIT.read(rig, List.of(survivor), _ -> {})) {
      owner.verify(left);
    }
  }

  @Test
  void whenBothSurvivorsAreBeyondRepairNoAdviceEmptiesTheGroupOrDeletesThem() throws IOException {
    fillUntilSnapshotsAreNeeded();
    List<Node> survivors = founders.subList(0, 2);
    for (Node node : survivors) {
      Path file = largestSavedFile(node);
      for (long at = 0; at < Files.size(file); at += 4096) {
        flip(file, at);
      }
    }
    rig.stop(founders.get(2));
    rig.wipe(founders.get(2));
    rig.restart(founders.get(2));
    rig.eventually("both set aside", () -> survivors.stream().allMatch(this::saysRestore));
    List<Path> setAside = setAside(survivors);
    assertThat(setAside).anyMatch(file -> file.toString().endsWith(".sst"));

    for (Node node : founders) {
      survivors.forEach(survivor -> rig.store(node).declareGone(survivor.address()));
    }

    for (int waitedMs = 0; waitedMs < 5000; waitedMs += 20) {
      assertThat(rig.serving(GROUP)).isEmpty();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
    }
    assertThat(setAside(survivors)).isEqualTo(setAside);
  }

  @Test
  void theScrubberMendsAFlippedBitThatNothingReads() throws IOException {
    tuning = settings -> settings.withScrub(new ScrubSettings(200, 100 << 20));
    fill();
    Node victim = founders.getFirst();
    Path file = largestSavedFile(victim);
    byte[] sound = Files.readAllBytes(file);

    flip(file, 20_000);

    rig.eventually("a repair", () -> disk(victim).repairs() == 1);
    assertThat(file).hasBinaryContent(sound);
    assertThat(founders).allMatch(node -> disk(node).failures() == 0);
  }

  @Test
  void aReplicaBeyondRepairIsCopiedAfreshBeforeAnybodyNeedsIt() throws IOException {
    tuning = settings -> settings.withScrub(new ScrubSettings(200, 100 << 20));
    Owner owner = fill();
    Node victim = rig.leader(GROUP);

    Files.write(largestSavedFile(victim), new byte[20_000]);

    rig.eventually(
        "a rebuild", () -> disk(victim).rebuilds() > 0 && rig.serving(GROUP).contains(victim));
    rig.eventually("all tidy", () -> !Files.exists(replica(victim).resolve("damaged")));
    founders.stream().filter(node -> !node.equals(victim)).forEach(rig::stop);
    owner.verify(rig.callerBeside(victim));
  }

  @Test
  void aLiveNodeWhoseReplicaCannotOpenIsReplacedAndSaysWhy() throws IOException {
    tuning = settings -> settings.withReplaceAfterMs(8000);
    Owner owner = fill();
    Node spare = rig.nodes("home", 1).getFirst();
    Node failing = founders.getFirst();
    rig.stop(failing);
    DurableFolders.delete(replica(failing).resolve("machine"));
    Files.createFile(replica(failing).resolve("machine"));
    rig.restart(failing);
    rig.eventually("a failing disk", () -> rig.store(failing).disk().failing());
    assertThat(rig.store(failing).disk().problems().toString()).contains(GROUP, "machine");

    rig.stop(founders.get(1));
    rig.restart(founders.get(1));
    owner.outliveColdStart();
    owner.write(5, 10);
    rig.start(settings(spare));
    founders.forEach(node -> rig.store(node).identity().nameSeeds(Rig.addresses(List.of(spare))));

    rig.eventually("the old replica retired", () -> !Files.exists(replica(failing)));
    assertThat(rig.serving(GROUP)).contains(spare);
    rig.stop(founders.get(1));
    owner.write(5, 10);
    owner.verify(rig.callerBeside(spare));
  }

  private Owner fill() {
    founders.forEach(node -> rig.start(settings(node)));
    rig.awaitReady();
    Owner owner = new Owner(rig.caller(founders, 1), 5);
    owner.write(100, 50_000);
    awaitSnapshots();
    return owner;
  }

  /**
   * Until every replica has applied all entries and finished the snapshots that they made due. One
   * may follow another, or wait for a follower, so nothing may have changed for three seconds.
   */
  private void awaitSnapshots() {
    List<Path> seen;
    do {
      rig.eventually("no snapshot under way", this::isAtRest);
      seen = snapshots();
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(3));
    } while (!isAtRest() || !snapshots().equals(seen));
  }

  private boolean isAtRest() {
    List<ReplicaHealth> all =
        founders.stream().map(node -> rig.store(node).health().get(GROUP)).toList();
    long last = all.stream().mapToLong(ReplicaHealth::lastLogIndex).max().orElseThrow();
    return all.stream().allMatch(it -> it.appliedIndex() == last)
        && founders.stream()
            .map(this::snapshotsOf)
            .allMatch(it -> it.size() == 1 && !it.getFirst().endsWith("temp"));
  }

  private List<Path> snapshots() {
    return founders.stream().flatMap(node -> snapshotsOf(node).stream()).toList();
  }

  private List<Path> snapshotsOf(Node node) {
    try {
      return DurableFolders.list(replica(node).resolve("snapshots"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** While a log still begins at the first entry, a replica can be made from that alone. */
  private Owner fillUntilSnapshotsAreNeeded() throws IOException {
    Owner owner = fill();
    for (Node node : founders) {
      while (DurableFolders.list(replica(node).resolve("log")).stream()
          .anyMatch(file -> file.getFileName().toString().matches("0+1-.*"))) {
        owner.write(10, 50_000);
        awaitSnapshots();
      }
    }
    return owner;
  }

  private StoreSettings settings(Node node) {
    return tuning.apply(
        StoreSettings.defaults(node, founders, 1, Rig.addresses(founders), Rig.MEMORY_BYTES)
            .withSnapshotLogBytes(1 << 20));
  }

  private boolean saysRestore(Node node) {
    return rig.store(node).health().get(GROUP).detail().contains("restore a backup");
  }

  private DiskHealth disk(Node node) {
    return rig.store(node).health().get(GROUP).disk();
  }

  private Path replica(Node node) {
    return rig.folder(node).resolve(GROUP);
  }

  private Path largestSavedFile(Node node) throws IOException {
    return filesUnder(replica(node).resolve("snapshots")).stream()
        .max(Comparator.comparingLong(file -> file.toFile().length()))
        .orElseThrow();
  }

  private List<Path> setAside(List<Node> nodes) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Node node : nodes) {
      files.addAll(filesUnder(replica(node).resolve("damaged")));
    }
    return files;
  }

  private static List<Path> filesUnder(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private static void flip(Path path, long at) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(at);
      int sound = file.readUnsignedByte();
      file.seek(at);
      file.write(sound ^ 1);
    }
  }
}
