package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimStore;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All that is left of the west is one copy of its store, from some earlier moment. */
final class StoppedBackupTest {
  private final Drill drill = new Drill(1, "tern", 0, "east", "west", "south");

  @TempDir Path parent;

  @Test
  void whatNoBackupHadIsRestoredAndWhatMovedAwayLivesOnce() {
    List.of("stays", "leaves").forEach(key -> drill.confirm("west", append(key, 1)));
    BackupFolder last = drill.backUp(parent.resolve("last"));
    List.of("stays", "leaves", "newborn").forEach(key -> drill.confirm("west", append(key, 2)));
    Request keyed = append("keyed", 1).withIdempotencyKey("once");
    drill.confirm("west", keyed);
    StoppedStore left = drill.region("west").store().asStopped();
    drill.confirm("south", append("leaves", 3).withMoveHere());
    lose();

    drill.restore("east", last, backUp(left));

    assertThat(drill.confirm("east", append("stays", 4))).containsExactly(1L, 2L, 4L);
    assertThat(drill.confirm("east", append("newborn", 4))).containsExactly(2L, 4L);
    assertThat(drill.confirm("east", append("leaves", 4))).containsExactly(1L, 2L, 3L, 4L);
    assertThat(drill.confirm("south", append("leaves", 5))).containsExactly(1L, 2L, 3L, 4L, 5L);
    drill.confirm("east", keyed);
    assertThat(drill.confirm("east", append("keyed", 2))).containsExactly(1L, 2L);
  }

  @Test
  void aDiskFromBeforeTheLastBackupTakesNothingBackAndDoesNotStandForIt() {
    drill.confirm("west", append("stays", 1));
    BackupFolder ofDisk = backUp(drill.region("west").store().asStopped());
    List.of("stays", "newborn").forEach(key -> drill.confirm("west", append(key, 2)));
    BackupFolder last = drill.backUp(parent.resolve("last"));
    lose();

    assertThatThrownBy(() -> drill.restore("east", ofDisk))
        .hasMessageContaining("--without-backup west");
    drill.restore("east", ofDisk, last);

    assertThat(drill.confirm("east", append("stays", 3))).containsExactly(1L, 2L, 3L);
    assertThat(drill.confirm("east", append("newborn", 3))).containsExactly(2L, 3L);
  }

  @Test
  void aRegionThatWasNeverBackedUpIsRestoredFromItsDiskAlone() {
    drill.confirm("west", append("stays", 1));
    BackupFolder ofDisk = backUp(drill.region("west").store().asStopped());
    lose();

    drill.giveUp("west");
    drill.restore("east", ofDisk);

    assertThat(drill.confirm("east", append("stays", 2))).containsExactly(1L, 2L);
  }

  @Test
  void aNewerDiskIsRestoredThoughTheStoreWentOnFromAnOlderOne() {
    List.of("stays", "leaves").forEach(key -> drill.confirm("west", append(key, 1)));
    StoppedStore older = drill.region("west").store().asStopped();
    List.of("stays", "newborn").forEach(key -> drill.confirm("west", append(key, 2)));
    drill.confirm("south", append("leaves", 2).withMoveHere());
    StoppedStore newer = drill.region("west").store().asStopped();
    lose();

    drill.giveUp("west");
    drill.restore("east", backUp(new Forked(older, newer)));

    assertThat(drill.confirm("east", append("stays", 3))).containsExactly(1L, 2L, 3L);
    assertThat(drill.confirm("east", append("newborn", 3))).containsExactly(2L, 3L);
    assertThat(drill.confirm("east", append("leaves", 3))).containsExactly(1L, 2L, 3L);
  }

  /** Meanwhile a later key of the same shard has had its time at the heir. */
  @Test
  void aKeyedUpdateOfItsJournalIsAppliedThoughTheRestoreComesAnHourLate() {
    int shard = lobby("lobby").shard();
    String neighbour =
        Stream.iterate(0, it -> it + 1)
            .map(it -> "lobby" + it)
            .filter(it -> lobby(it).shard() == shard)
            .findFirst()
            .orElseThrow();
    drill.confirm("west", join("lobby", 1));
    drill.client("west").caller().call(join("lobby", 2).withIdempotencyKey("k"), _ -> {});
    SimStore store = drill.region("west").store();
    byte[] journal = StoreKeys.outbox(StoreKeys.Role.COPY, lobby("lobby"));
    drill.world.runUntil(
        () -> store.keys(shard, journal).stream().anyMatch(it -> it.length > journal.length), 5000);
    StoppedStore left = store.asStopped();
    drill.confirm("east", join(neighbour, 1).withIdempotencyKey("later"));
    lose();
    drill.world.runForMs(3_600_000);

    drill.giveUp("west");
    drill.restore("east", backUp(left));

    assertThat(drill.confirm("east", join("lobby", 3))).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aStoreThatNamesNoRegionIsRefused() {
    assertThatThrownBy(() -> backUp(_ -> List.of())).hasMessageContaining("which region");
  }

  private record Forked(StoppedStore furthest, StoppedStore rival) implements StoppedStore {
    @Override
    public List<Store.Entry> entries(int shard) {
      return furthest.entries(shard);
    }

    @Override
    public List<List<Store.Entry>> rivals(int shard) {
      return List.of(rival.entries(shard));
    }
  }

  private void lose() {
    drill.region("west").destroy();
    drill.declareLost("west");
  }

  private BackupFolder backUp(StoppedStore store) {
    BackupFolder folder = new BackupFolder(parent.resolve("disk"));
    StoppedBackup.take(store, "tern", Instant.parse("2100-01-01T00:00:00Z"), folder);
    return folder;
  }

  private static Request append(String key, long tag) {
    return SingleProbeRef.Requests.append(key, tag, 0);
  }

  private static Request join(String key, long tag) {
    return MultiProbeRef.Requests.append(key, tag, 0);
  }

  private static ActorId lobby(String key) {
    return ActorId.of(MultiProbeType.INSTANCE.id(), key);
  }
}
