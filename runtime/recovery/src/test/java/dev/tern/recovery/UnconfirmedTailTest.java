package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import dev.tern.core.witness.StoredMarks;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A deposed leader's disk has a tail whose versions its region used again for other updates. A twin
 * of the same seed stands in for that leader.
 */
final class UnconfirmedTailTest {
  private final Drill drill = begun();

  @TempDir Path parent;
  private int folders;

  /** Disks that know all to be committed which their store held at an earlier moment. */
  private record Disks(StoppedStore rows, StoppedStore proved) implements StoppedStore {
    @Override
    public List<Store.Entry> entries(int shard) {
      return rows.entries(shard);
    }

    @Override
    public List<Committed> committed() {
      return IntStream.range(0, Limits.SHARDS)
          .mapToObj(it -> StoredMarks.in(proved.entries(it)).last().committedIn(0))
          .toList();
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void itDoesNotReplaceWhatALaterCopyHolds(boolean moves, boolean laterIsOfDisks) {
    Drill twin = begun();
    StoppedStore committed = disksOf(twin);
    writeTail(twin, moves);
    BackupFolder tail = save(new Disks(disksOf(twin), committed));
    changeOwners();
    drill.confirm("west", append(2));
    BackupFolder later = laterIsOfDisks ? saveNow() : drill.backUp(newFolder().path());

    restore(later, tail);

    assertThat(drill.confirm("east", append(9))).containsExactly(1L, 2L, 9L);
  }

  /** Disks that an earlier release saved, or a database, do not say what was committed. */
  @Test
  void aBackupNeedsNoWordOfWhereTheTailBegins() {
    restoreBesideATailOfUnknownStart(() -> drill.backUp(newFolder().path()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesItNeedAWaiverThoughTheTailIsNamedAsNewer(boolean moves) {
    Drill twin = begun();
    writeTail(twin, moves);
    BackupFolder disk = save(disksOf(twin));
    changeOwners();
    drill.confirm("west", append(2));
    BackupFolder last = drill.backUp(newFolder().path());
    loseWest();

    drill.restore("east", last, disk);

    assertThat(drill.confirm("east", append(9))).containsExactly(1L, 2L, 9L);
  }

  @Test
  @ExpectedToFail("O11603")
  void norDoesALaterSave() {
    restoreBesideATailOfUnknownStart(this::saveNow);
  }

  private void restoreBesideATailOfUnknownStart(Supplier<BackupFolder> later) {
    Drill twin = begun();
    List.of(7L, 8L).forEach(tag -> twin.confirm("west", append(tag)));
    BackupFolder tail = save(disksOf(twin));
    changeOwners();
    drill.confirm("west", append(2));

    restore(later.get(), tail);

    assertThat(drill.confirm("east", append(9))).containsExactly(1L, 2L, 9L);
  }

  /** If it was not this shard's updates that the disks knew to be committed, it was another's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void committedUpdatesAreNoTailThoughTheStoreWentOnWithoutThem(boolean onlyAnotherShardShows) {
    Drill twin = begun();
    twin.confirm("west", SingleProbeRef.Requests.append("other", 1, 0));
    StoppedStore earlier = disksOf(twin);
    List.of(7L, 8L).forEach(tag -> twin.confirm("west", append(tag)));
    BackupFolder newer =
        save(new Disks(disksOf(twin), onlyAnotherShardShows ? earlier : disksOf(twin)));
    changeOwners();
    drill.confirm("west", append(2));

    restore(saveNow(), newer);

    assertThat(drill.confirm("east", append(9))).containsExactly(1L, 7L, 8L, 9L);
  }

  @Test
  void aDiskOfALaterEpochStillAddsToTheBackup() {
    BackupFolder last = drill.backUp(newFolder().path());
    changeOwners();
    drill.confirm("west", append(2));

    restore(last, saveNow());

    assertThat(drill.confirm("east", append(9))).containsExactly(1L, 2L, 9L);
  }

  @Test
  void aDiskOfALaterEpochThatIsNamedAsNewerNeedsNoWaiver() {
    BackupFolder last = drill.backUp(newFolder().path());
    changeOwners();
    drill.confirm("west", append(2));
    BackupFolder disk = save(disksOf(drill));
    loseWest();

    drill.restore("east", last, disk);

    assertThat(drill.confirm("east", append(9))).containsExactly(1L, 2L, 9L);
  }

  @Test
  void anOldDiskStillGivesTheOnlyStateOfAnActorThatHadLeftByTheBackup() {
    BackupFolder old = saveNow();
    changeOwners();
    drill.confirm("south", append(2).withMoveHere());
    drill.world.runForMs(5000);
    BackupFolder last = drill.backUp(newFolder().path(), "west");
    drill.confirm("west", append(3).withMoveHere());
    drill.world.runForMs(5000);

    restore(last, old);

    assertThat(drill.confirm("east", append(9))).containsExactly(1L, 9L);
  }

  @Test
  void ofTwoSavesWithTheSameVersionAndClockTheLaterIsUsed() {
    Request stale = SingleProbeRef.Requests.appendIfEven("stays", 2, 0).withIdempotencyKey("k");
    // The first outcome that a shard keeps has its clock saved.
    drill.call("west", stale.withIdempotencyKey("first"));
    BackupFolder earlier = saveNow();
    assertThat(drill.call("west", stale)).singleElement().isInstanceOf(Answer.Rejected.class);
    BackupFolder later = saveNow();
    ActorId actor = ActorId.of(SingleProbeType.INSTANCE.id(), "stays");
    assertThat(standingOf(actor, later)).isEqualTo(standingOf(actor, earlier));
    loseWestWithWaivers();

    // The last named is read first.
    drill.restore("east", later, earlier);

    assertThat(drill.confirm("east", append(9))).containsExactly(1L, 9L);
    assertThat(drill.call("east", stale)).singleElement().isInstanceOf(Answer.Rejected.class);
  }

  private static List<Long> standingOf(ActorId actor, BackupFolder save) {
    ShardBackup shard = save.read(save.describe(), actor.shard()).getFirst();
    return List.of(shard.version(actor), shard.clockS());
  }

  private static Drill begun() {
    Drill drill = new Drill(1, "tern", 0, "east", "west", "south");
    drill.confirm("west", append(1));
    return drill;
  }

  private static void writeTail(Drill twin, boolean moves) {
    if (moves) {
      List.of("south", "west").forEach(it -> twin.confirm(it, append(7).withMoveHere()));
    } else {
      List.of(7L, 8L).forEach(tag -> twin.confirm("west", append(tag)));
    }
  }

  /** The tail's writer has gone, or it would have sent those batches again. */
  private void changeOwners() {
    drill.cluster.nodes().forEach(SimNode::crash);
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
  }

  private void restore(BackupFolder... sources) {
    loseWestWithWaivers();
    drill.restoreUnordered("east", sources);
    drill.world.runForMs(3000);
  }

  private void loseWest() {
    drill.region("west").destroy();
    drill.world.runForMs(5000);
    drill.declareLost("west");
  }

  private void loseWestWithWaivers() {
    loseWest();
    drill.giveUp("west");
    drill.acceptsLoss = true;
  }

  private static StoppedStore disksOf(Drill drill) {
    return drill.region("west").store().asStopped();
  }

  private BackupFolder saveNow() {
    StoppedStore now = disksOf(drill);
    return save(new Disks(now, now));
  }

  private BackupFolder save(StoppedStore store) {
    BackupFolder folder = newFolder();
    StoppedBackup.take(store, "tern", Instant.EPOCH, folder);
    return folder;
  }

  private BackupFolder newFolder() {
    return new BackupFolder(parent.resolve("backup-" + ++folders));
  }

  private static Request append(long tag) {
    return SingleProbeRef.Requests.append("stays", tag, 0);
  }
}
