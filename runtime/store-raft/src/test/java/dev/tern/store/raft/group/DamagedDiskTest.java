package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.store.raft.group.LocalGroup.Node;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bits that rot: they are found, mended if they can be, and no last copy is ever deleted. */
@Execution(ExecutionMode.CONCURRENT)
class DamagedDiskTest {
  private static final String LEDGER = "machine/ledger";

  @TempDir Path root;
  private LocalGroup group;

  @BeforeEach
  void nameNodes() {
    group = new LocalGroup(root, 3);
  }

  @AfterEach
  void stop() {
    group.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "committed",
        "log/synced",
        "damaged/term-1-index-1-0/0000000000000000001-00000000.log"
      })
  void aFileThatOnlyAdvisesAndCannotBeOpenedKeepsNoReplicaClosed(String name) throws IOException {
    group.start();
    group.write(20);
    group.assertNothingLost(group.nodes);
    group.cutPower();
    // Not even root can open a socket as a file.
    Path socket = root.resolve("socket");
    try (ServerSocketChannel channel = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      channel.bind(UnixDomainSocketAddress.of(socket));
    }
    Path file = node(0).folder.path().resolve(name);
    Files.createDirectories(file.getParent());
    Files.move(socket, file, StandardCopyOption.REPLACE_EXISTING);

    group.start();

    group.assertNothingLost(group.nodes);
  }

  @ParameterizedTest
  @ValueSource(strings = {LEDGER, "manifest", "__raft_snapshot_meta"})
  void aFlippedBitInEachOfTwoSnapshotsAndAnEmptyThirdDiskLoseNothing(String file)
      throws IOException {
    fillSnapshots(false);
    group.cutPower();
    Folder.flipBit(node(0).folder.snapshot().resolve(file), 20);
    Folder.flipBit(node(1).folder.snapshot().resolve(file), 60);
    node(2).folder.wipe();

    group.start();

    group.assertNothingLost(group.nodes);
  }

  @Test
  void twoSnapshotsBeyondRepairAreMadeGoodFromTheThird() throws IOException {
    fillSnapshots(false);
    group.cutPower();
    ruin(node(0));
    ruin(node(1));

    group.start();

    group.assertNothingLost(group.nodes);
    group.await(() -> group.nodes.stream().noneMatch(DamagedDiskTest::hasDamage));
    assertThat(SetAsideFiles.folders(root)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupOfTheLastSurvivorDoesWithoutASnapshotThatIsBeyondRepair(boolean machineIsBehindIt)
      throws IOException {
    group.tuning = settings -> settings.withSnapshotLogBytes(64 << 10);
    group.start();
    Node survivor = node(0);
    group.await(
        () -> {
          group.write(20);
          return hasSnapshot(survivor);
        });
    group.cutPower();
    group.tuning = settings -> settings;
    group.start(); // So that the machine ends in a later term than the snapshot.
    group.assertNothingLost(group.nodes);
    group.cutPower();
    Files.write(survivor.folder.snapshot().resolve(LEDGER), new byte[20_000]);
    if (machineIsBehindIt) {
      DurableFolders.delete(survivor.folder.path().resolve("machine"));
    }
    survivor.start();
    group.await(() -> survivor.replica.health().phase() == ReplicaHealth.Phase.ASKING);
    survivor.tell(replica -> replica.reportCorrupt("its snapshot could not be sent"));
    group.await(() -> disk(survivor).rebuilds() == 1);
    for (Node other : group.others(survivor)) {
      other.folder.wipe();
      other.start();
    }

    group.assertWaits("tern backup --stopped");
    group.await(() -> survivor.replica.health().phase() == ReplicaHealth.Phase.ASKING);
    assertThat(hasDamage(survivor)).as("the survivor was set aside").isFalse();
    survivor.ledger.verify(survivor.folder.snapshot().resolve(LEDGER));
    group.assertBackupLacksNothing(root);
  }

  @Test
  void flippedBitsInTheLastEntriesOfTwoLogsAreNotTakenForTornWrites() throws IOException {
    group.start();
    group.write(10);
    group.assertNothingLost(group.nodes);
    List<Long> written = List.copyOf(group.confirmed);
    group.cutPower();
    node(0).folder.flipBitIn(Ledger.entry(written.getLast(), 100));
    node(1).folder.flipBitIn(Ledger.entry(written.get(written.size() - 2), 100));
    node(2).folder.wipe();
    DurableFolders.delete(node(0).folder.path().resolve("machine"));
    DurableFolders.delete(node(1).folder.path().resolve("machine"));

    group.start();

    group.assertNothingLost(group.nodes);
  }

  @Test
  void aLastEntryThatIsDamagedEverywhereIsNotDroppedInSilence() throws IOException {
    group.start();
    group.assertNothingLost(group.nodes);
    group.cutPower();
    for (Node node : group.nodes) {
      node.folder.flipBitIn(Ledger.entry(group.confirmed.getLast(), 100));
      DurableFolders.delete(node.folder.path().resolve("machine"));
      node.start();
    }

    group.assertWaits("damaged");
  }

  @Test
  void aMachineThatIsAllThatIsLeftOfSomeEntriesIsNotDeleted() throws IOException {
    group.start();
    group.write(20);
    group.assertNothingLost(group.nodes);
    group.cutPower();
    byte[] state = Files.readAllBytes(node(0).folder.path().resolve(LEDGER));
    for (Node node : group.nodes) {
      node.folder.flipBitIn(Ledger.entry(group.confirmed.get(5), 100));
      node.start();
    }

    group.assertWaits("damaged");

    assertThat(contents(node(0).folder.path().resolve("damaged"))).contains(state);
  }

  @Test
  void entriesThatOnlyASnapshotsTablesHoldAreNotWrittenOver() throws IOException {
    group.tuning = settings -> settings.withSnapshotLogBytes(64 << 10);
    Node leader = group.start();
    Node keeper = group.others(leader).getFirst();
    Node laggard = group.others(leader).getLast();
    CompletableFuture<Void> resume = beginSnapshot(keeper);
    group.assertNothingLost(group.nodes);
    group.isolate(laggard);
    group.write(50, List.of(leader, keeper));
    group.assertNothingLost(List.of(leader, keeper));
    resume.complete(null);
    group.await(() -> hasSnapshot(keeper));
    group.cutPower();
    DurableFolders.delete(keeper.folder.path().resolve("machine"));
    for (Path file : DurableFolders.list(keeper.folder.path().resolve("log"))) {
      if (file.toString().endsWith(".log")) {
        Files.write(file, new byte[7]);
      }
    }
    leader.folder.wipe();

    group.nodes.forEach(Node::start);
    group.await(() -> group.nodes.stream().allMatch(node -> node.replica.caughtUp()));

    group.write(100);
    group.await(() -> group.nodes.stream().map(it -> it.ledger.numbers()).distinct().count() == 1);
    group.assertNothingLost(group.nodes);
  }

  @Test
  void aSnapshotWhoseTablesHaveRunIntoAnotherTermIsNotKept() {
    group.tuning = settings -> settings.withSnapshotLogBytes(64 << 10);
    Node leader = group.start();
    Node keeper = group.others(leader).getFirst();
    CompletableFuture<Void> resume = beginSnapshot(keeper);
    CompletableFuture<Boolean> firstWasKept = new CompletableFuture<>();
    keeper.ledger.beforeSave = () -> firstWasKept.complete(hasSnapshot(keeper));
    leader.stop();
    group.assertNothingLost(group.others(leader));

    resume.complete(null);

    group.await(
        () -> {
          group.write(20, group.others(leader));
          return firstWasKept.isDone();
        });
    assertThat(firstWasKept).isCompletedWithValue(false);
    group.await(() -> hasSnapshot(keeper));
  }

  @Test
  void aFollowerCatchesUpThoughItsLeaderLooksForItBeforeItsSnapshot() throws IOException {
    Node leader = group.start();
    Node follower = group.others(leader).getFirst();
    follower.stop();
    group.tuning = settings -> settings.withSnapshotLogBytes(4 << 10);
    follower.start();
    // The follower takes entries and saves them, and its leader hears nothing of that.
    group.await(
        () -> {
          group.heal();
          group.assertNothingLost(group.nodes);
          Await.ms(200);
          long heardIndex = follower.ledger.appliedIndex();
          group.cut(follower, leader);
          for (int round = 0; round < 4; round++) {
            group.write(50);
            Await.ms(25);
          }
          Await.ms(500);
          return snapshotIndex(follower) > heardIndex + 1;
        });
    follower.stop();
    DurableFolders.delete(follower.folder.path().resolve("log"));
    group.heal();

    follower.start();

    group.assertNothingLost(group.nodes);
  }

  @Test
  void theScrubberMendsASnapshotAndATermFileWhileTheReplicaServes() throws IOException {
    fillSnapshots(true);
    // A member that is admitted after the first election writes no ballot until the next.
    Node victim =
        group.nodes.stream()
            .filter(it -> Files.exists(it.folder.path().resolve("ballot")))
            .findFirst()
            .orElseThrow();
    Ledger serving = victim.ledger;
    awaitLastSnapshot(victim);
    Path snapshot = victim.folder.snapshot();
    for (Path file :
        List.of(
            snapshot.resolve(LEDGER),
            snapshot.resolve("manifest"),
            snapshot.resolve("__raft_snapshot_meta"),
            victim.folder.path().resolve("ballot"))) {
      long repairs = disk(victim).repairs();
      Folder.flipBit(file, 10);
      group.await(() -> disk(victim).repairs() > repairs);
    }
    awaitWholePass(victim);

    assertThat(disk(victim).repairs()).isEqualTo(4);
    assertThat(disk(victim).scrubbedBytes()).isGreaterThan(Files.size(snapshot.resolve(LEDGER)));
    assertThat(victim.ledger).isSameAs(serving);
    assertThat(HardState.storedTerm(victim.folder.path()))
        .isEqualTo(victim.replica.health().term());
  }

  @Test
  void theScrubberHasADamagedLogReplacedButOnlyWhenTheGroupCanSpareTheReplica() throws IOException {
    group.tuning = settings -> settings.withScrub(new ScrubSettings(100, 100 << 20));
    Node leader = group.start();
    Node victim = group.others(leader).getFirst();
    Node away = group.others(leader).getLast();
    group.write(20);
    group.assertNothingLost(group.nodes);
    away.stop();

    victim.folder.flipBitIn(Ledger.entry(group.confirmed.get(5), 100));
    group.await(() -> disk(victim).problem().contains("of the log is damaged"));
    Await.ms(3000);
    group.write(20, List.of(leader, victim));
    assertThat(disk(victim).rebuilds()).isZero();

    away.start();
    group.await(() -> disk(victim).rebuilds() == 1 && victim.replica.caughtUp());
    awaitWholePass(victim);
    assertThat(disk(victim).problem()).isEmpty();
    group.assertNothingLost(group.nodes);
  }

  @Test
  void theScrubberHasDamagedTablesRebuilt() throws IOException {
    fillSnapshots(true);
    Ledger damaged = node(0).ledger;

    damaged.tables.add(Files.write(root.resolve("table"), new byte[] {0, 0, 0, 1, 0, 0, 0, 0, 7}));

    group.await(() -> node(0).ledger != damaged);
    group.assertNothingLost(group.nodes);
    assertThat(disk(node(0)).rebuilds()).isEqualTo(1);
  }

  @Test
  void aSnapshotThatIsDamagedFromTheStartDoesNotReplaceASoundOne() throws IOException {
    fillSnapshots(false);
    Ledger rotting = node(0).ledger;
    rotting.nextSaveRots = true;
    group.await(
        () -> {
          group.write(20);
          return !rotting.nextSaveRots;
        });
    Await.ms(1000);
    group.assertNothingLost(group.nodes);
    group.cutPower();

    rotting.verify(node(0).folder.snapshot().resolve(LEDGER));
  }

  @Test
  void aMachineWhoseSnapshotsKeepFailingIsOpenedAgain() {
    fillSnapshots(false);
    Ledger stuck = node(0).ledger;
    stuck.savesFail = true;
    group.write(1000);

    group.await(() -> node(0).ledger != stuck);

    group.assertNothingLost(group.nodes);
  }

  @Test
  void theScrubberFindsNothingWrongWithFilesThatComeAndGo() {
    group.tuning =
        settings ->
            settings.withSnapshotLogBytes(64 << 10).withScrub(new ScrubSettings(1, 4 << 20));
    group.start();
    group.await(
        () -> {
          group.write(200);
          assertThat(group.nodes).allMatch(node -> disk(node).problem().isEmpty());
          return group.nodes.stream().allMatch(node -> disk(node).scrubPasses() >= 30);
        });
    assertThat(group.nodes).allMatch(node -> disk(node).repairs() + disk(node).failures() == 0);
  }

  @Test
  void aSnapshotThatIsBeingDeletedIsNotMended() throws IOException {
    fillSnapshots(false);
    group.cutPower();
    Path replaced = node(0).folder.snapshot();
    Files.createDirectory(
        replaced.resolveSibling("snapshot_" + (SnapshotManifest.indexOf(replaced) + 1)));
    Files.delete(replaced.resolve("__raft_snapshot_meta"));
    SnapshotRepair repair = new SnapshotRepair(node(0).folder.path(), new DiskCounters());

    assertThatThrownBy(() -> repair.read(replaced)).isInstanceOf(CorruptData.class);

    assertThat(replaced.resolve("__raft_snapshot_meta")).doesNotExist();
  }

  /**
   * Leaves each replica with a snapshot of several blocks, and a log that no longer starts at 1.
   */
  private void fillSnapshots(boolean scrubbing) {
    ScrubSettings scrub = scrubbing ? new ScrubSettings(100, 100 << 20) : ScrubSettings.DEFAULT;
    group.tuning = settings -> settings.withSnapshotLogBytes(64 << 10).withScrub(scrub);
    group.start();
    for (int round = 0; round < 12; round++) {
      group.write(400);
      group.assertNothingLost(group.nodes);
      Await.ms(100);
    }
    Await.ms(500);
  }

  /** Writes until a node begins its first snapshot, which then waits for the result. */
  private CompletableFuture<Void> beginSnapshot(Node node) {
    CompletableFuture<Void> begun = new CompletableFuture<>();
    CompletableFuture<Void> resume = new CompletableFuture<>();
    node.ledger.beforeSave =
        () -> {
          begun.complete(null);
          resume.orTimeout(60, TimeUnit.SECONDS).join();
        };
    group.await(
        () -> {
          group.write(20);
          return begun.isDone();
        });
    return resume;
  }

  private static boolean hasSnapshot(Node node) {
    return snapshotIndex(node) > 0;
  }

  private static long snapshotIndex(Node node) {
    try {
      return SnapshotManifest.newestIndex(node.folder.path().resolve("snapshots"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Damages the machine, and two blocks of one stripe of the snapshot. */
  private static void ruin(Node node) throws IOException {
    Folder.flipBit(node.folder.snapshot().resolve(LEDGER), 100);
    Folder.flipBit(node.folder.snapshot().resolve(LEDGER), 5000);
    Folder.flipBit(node.folder.path().resolve(LEDGER), 100);
  }

  private void awaitWholePass(Node node) {
    long passes = disk(node).scrubPasses();
    group.await(() -> disk(node).scrubPasses() >= passes + 2);
    Await.ms(1200);
  }

  /** One that is still being written would replace the files that a test is about to damage. */
  private void awaitLastSnapshot(Node node) throws IOException {
    Path all = node.folder.path().resolve("snapshots");
    for (int tries = 0; tries < 30; tries++) {
      List<Path> before = DurableFolders.list(all);
      awaitWholePass(node);
      if (before.size() == 1 && before.equals(DurableFolders.list(all))) {
        return;
      }
    }
    throw new AssertionError("the snapshots keep changing: " + DurableFolders.list(all));
  }

  private static boolean hasDamage(Node node) {
    return Files.exists(node.folder.path().resolve("damaged"));
  }

  private static List<byte[]> contents(Path folder) throws IOException {
    List<byte[]> contents = new ArrayList<>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        contents.add(Files.readAllBytes(file));
      }
    }
    return contents;
  }

  private static DiskHealth disk(Node node) {
    return node.replica.health().disk();
  }

  private Node node(int number) {
    return group.nodes.get(number);
  }
}
