package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.LocalGroup.Node;
import dev.tern.store.raft.group.log.BackgroundJobs;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is left of a group is read while none of it runs. */
class StoppedReplicaTest {
  @TempDir Path root;

  @Test
  void itGivesTheSnapshotAndTheLogThoughItsTablesAreDamaged() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.tuning = settings -> settings.withSnapshotLogBytes(128 << 10);
      Node survivor = group.start();
      Path snapshots = survivor.folder.path().resolve("snapshots");
      while (SnapshotManifest.newestIndex(snapshots) == 0) {
        group.write(10);
      }
      group.write(100);
      group.assertNothingLost(group.nodes);
      List<Long> history = survivor.ledger.numbers();
      group.cutPower();
      Folder.flipBit(survivor.folder.path().resolve("machine/ledger"), 20);
      List<Path> before = DurableFolders.list(survivor.folder.path());

      assertThat(read(survivor)).isEqualTo(history);
      assertThat(DurableFolders.list(survivor.folder.path())).isEqualTo(before);
      assertThat(root.resolve("copy-0")).doesNotExist();
    }
  }

  @Test
  void twoLogsThatAreDamagedInDifferentPlacesMendEachOther() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.start();
      for (int batch = 0; batch < 4; batch++) {
        group.write(10);
        group.assertNothingLost(group.nodes);
      }
      group.cutPower();
      Node first = group.nodes.get(0);
      Node second = group.nodes.get(1);
      first.folder.flipBitIn(Ledger.entry(group.confirmed.get(5), 100));
      second.folder.flipBitIn(Ledger.entry(group.confirmed.get(27), 100));

      assertThat(historiesIn(root, first, List.of(first.folder.path(), second.folder.path())))
          .singleElement()
          .satisfies(it -> assertThat(it).containsAll(group.confirmed));
    }
  }

  /** Each replica's tables still have that entry, and its log has those that follow. */
  @Test
  void logsThatAreAllDamagedAtOneEntryStillGiveAllThatWasConfirmed() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node reader = group.start();
      for (int batch = 0; batch < 2; batch++) {
        group.write(10);
        group.assertNothingLost(group.nodes);
      }
      group.cutPower();
      for (Node node : group.nodes) {
        node.folder.flipBitIn(Ledger.entry(group.confirmed.get(5), 100));
      }

      List<Path> all = group.nodes.stream().map(it -> it.folder.path()).toList();
      assertThat(historiesIn(root, reader, all).getFirst()).containsAll(group.confirmed);
    }
  }

  @Test
  void anEntryThatIsDamagedInTheTablesTooEndsTheHistoryBeforeIt() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node survivor = group.start();
      group.write(20);
      group.assertNothingLost(group.nodes);
      List<Long> history = survivor.ledger.numbers();
      group.cutPower();
      survivor.folder.flipBitIn(Ledger.entry(history.get(5), 100));
      Folder.flipBit(survivor.folder.path().resolve("machine/ledger"), 20);

      assertThat(read(survivor)).isEqualTo(history.subList(0, 5));
    }
  }

  /** Rule 3 of the fault model (O40). After a crash, real tables too are behind the log. */
  @Test
  void anEntryThatIsOnNoDiskEndsTheHistoryBeforeItAndThatIsKnown() throws IOException {
    assertThat(historyWithTheSixthEntryDamaged()).containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  private List<Long> historyWithTheSixthEntryDamaged() throws IOException {
    Address self = new Address("eu", "eu-1", 7000, 0);
    Path folder = root.resolve("replica");
    ReplicatedStateMachine.Opener opener = it -> new Ledger(it, () -> false);
    GroupSettings settings = GroupSettings.joining("stopped", folder, List.of(self));
    ReplicaStorage disk =
        new ReplicaStorage(
            settings,
            self,
            BackgroundJobs.threads(),
            new DiskCounters(),
            opener,
            ReplicaStorage.Doubt.NONE,
            _ -> {});
    for (long number = 1; number <= 20; number++) {
      LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
      entry.setId(new LogId(number, 1));
      entry.setData(ByteBuffer.wrap(Ledger.entry(number, 100)));
      disk.log.appendEntries(List.of(entry));
    }
    disk.close();
    try (StoppedReplica sound =
        new StoppedReplica(folder, root.resolve("copy"), self, BackgroundJobs.threads(), opener)) {
      assertThat(((Ledger) sound.replay()).numbers()).hasSize(20);
      assertThat(sound.isCutShort()).isFalse();
    }

    new Folder(folder).flipBitIn(Ledger.entry(6, 100));

    try (StoppedReplica damaged =
        new StoppedReplica(folder, root.resolve("copy"), self, BackgroundJobs.threads(), opener)) {
      StoppedReplica mended = StoppedReplica.histories(List.of(damaged)).getFirst();
      List<Long> history = ((Ledger) mended.replay()).numbers();
      assertThat(mended.isCutShort()).isTrue();
      return history;
    }
  }

  @Test
  void whatADeposedLeaderNeverCommittedIsNoHistory() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node deposed = group.start();
      group.write(5);
      group.isolate(deposed);
      long unconfirmed = group.freshNumber();
      var _ = deposed.propose(unconfirmed, 100);
      group.write(5, group.others(deposed));
      group.cutPower();

      List<Path> all = group.nodes.stream().map(it -> it.folder.path()).toList();
      assertThat(historiesIn(root, deposed, all))
          .singleElement()
          .satisfies(it -> assertThat(it).containsAll(group.confirmed).doesNotContain(unconfirmed));
    }
  }

  @Test
  void aLogThatIsMendedIntoATermItNeverHeardOfIsNoOtherHistory() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node deposed = group.start();
      for (int batch = 0; batch < 2; batch++) {
        group.write(10);
        group.assertNothingLost(group.nodes);
      }
      group.isolate(deposed);
      for (int batch = 0; batch < 2; batch++) {
        group.write(10, group.others(deposed));
        group.assertNothingLost(group.others(deposed));
      }
      group.cutPower();
      deposed.folder.flipBitIn(Ledger.entry(group.confirmed.get(5), 100));

      List<Path> both =
          List.of(deposed.folder.path(), group.others(deposed).getFirst().folder.path());
      for (List<Path> folders : List.of(both, both.reversed())) {
        assertThat(historiesIn(root, deposed, folders))
            .singleElement()
            .satisfies(it -> assertThat(it).containsAll(group.confirmed));
      }
    }
  }

  private List<Long> read(Node node) throws IOException {
    return historiesIn(root, node, List.of(node.folder.path())).getFirst();
  }

  /** The numbers of each history that a backup would take from some replicas' folders. */
  static List<List<Long>> historiesIn(Path room, Node reader, List<Path> folders)
      throws IOException {
    List<StoppedReplica> replicas = new ArrayList<>();
    try {
      for (Path folder : folders) {
        Path copy = room.resolve("copy-" + replicas.size());
        replicas.add(
            new StoppedReplica(
                folder,
                copy,
                reader.address,
                BackgroundJobs.threads(),
                it -> new Ledger(it, () -> false)));
      }
      List<List<Long>> histories = new ArrayList<>();
      for (StoppedReplica replica : StoppedReplica.histories(replicas)) {
        histories.add(((Ledger) replica.replay()).numbers());
      }
      return histories;
    } finally {
      for (StoppedReplica replica : replicas) {
        replica.close();
      }
    }
  }
}
