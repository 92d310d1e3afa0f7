package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.NumberedKey;
import dev.tern.core.shard.HostThresholds;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.StoppedStore;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.world.SimStore;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The only region has stopped while it used a shared actor, and its disks go to a new cluster. */
final class StoppedCopiesTest {
  private static final ActorId LOBBY = ActorId.of(MultiProbeType.INSTANCE.id(), "lobby");
  private static final long LONG_TAG = 1L << 60;

  /** Even one update is then too many to be decided in the commit that would journal it. */
  private static final HostThresholds ALL_JOURNALED =
      HostThresholds.DEFAULTS.withOffloadedUpdates(15);

  private final Drill old = new Drill(1, "tern", 0, ALL_JOURNALED, "east");
  private final Drill next = new Drill(2, "tern-2", 1, "east");
  private final SimStore store = old.region("east").store();
  private final List<String> receipts = new ArrayList<>();

  @TempDir Path parent;

  /** How far the last updates have come on the disk. */
  enum Stage {
    JOURNALED,
    ORDERED,
    RESOLVED
  }

  @ParameterizedTest
  @CsvSource({
    "JOURNALED,false",
    "JOURNALED,true",
    "ORDERED,false",
    "ORDERED,true",
    "RESOLVED,false",
    "RESOLVED,true"
  })
  void eachUpdateIsAppliedOnceAndItsReceiptSaysSo(Stage stage, boolean keyed) {
    old.confirm("east", append(1));
    submit(keyed, append(2), MultiProbeRef.Requests.appendAndThrow("lobby", 3), append(4));

    next.restore("east", backUp(diskAt(stage)));

    assertThat(log()).containsExactly(1L, 2L, 4L);
    assertThat(receipts)
        .extracting(this::inquire)
        .hasExactlyElementsOfTypes(
            Answer.Confirmed.class, Answer.Rejected.class, Answer.Confirmed.class);
    assertThat(Versions.updatesIn(inquire(receipts.getLast()))).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"JOURNALED", "ORDERED", "RESOLVED"})
  void aKeyThatIsRepeatedGetsItsFirstOutcome(Stage stage) {
    old.confirm("east", append(1));
    submit(true, append(2));
    next.restore("east", backUp(diskAt(stage)));
    next.confirm("east", append(3));

    assertThat(next.confirm("east", append(2).withIdempotencyKey("key-0"))).containsExactly(1L, 2L);

    assertThat(log()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void soAreTheFirstUpdatesOfAnActorThatHadNoSequencerYet() {
    old.claimsVanish = true;
    old.world.runForMs(10_000); // Until then a new copy waits for its sequencer.
    submit(false, append(1), append(2));
    old.world.runForMs(5000);
    StoppedStore disk = diskAt(Stage.JOURNALED);
    assertThat(store.peek(LOBBY.shard(), StoreKeys.image(StoreKeys.Role.HOME, LOBBY))).isEmpty();

    next.restore("east", backUp(disk));

    assertThat(log()).containsExactly(1L, 2L);
    assertThat(receipts).extracting(this::inquire).hasOnlyElementsOfType(Answer.Confirmed.class);
  }

  @Test
  void noUpdateIsSkippedWhileItsHostHasNoRoomForIt() {
    BackupFolder backup = backUpAJournalOf(3, 1);
    next.region("east").nodes().forEach(it -> it.occupy(40 << 20, 20 << 20));
    var restore = next.beginRestore("east", backup);
    awaitTheLobby();
    next.world.runForMs(1000);

    next.region("east").nodes().forEach(it -> it.occupy(-40 << 20, -20 << 20));
    next.await(restore);

    assertAllAreApplied(3);
  }

  /** The word is needed for an earlier backup beside the disks, so it must not cost a journal. */
  @Test
  void norIsOneGivenUpThatIsOnlyLate() {
    BackupFolder backup = backUpAJournalOf(3, 1);
    next.region("east").nodes().forEach(it -> it.occupy(40 << 20, 20 << 20));
    next.acceptsLoss = true;
    var restore = next.beginRestore("east", backup);
    awaitTheLobby();
    next.world.runForMs(20_000);

    next.region("east").nodes().forEach(it -> it.occupy(-40 << 20, -20 << 20));
    next.await(restore);

    assertAllAreApplied(3);
  }

  @Test
  void oneThatNeverGetsAVerdictFailsTheRestoreUnlessItIsGivenUp() {
    BackupFolder backup = backUpAJournalOf(3, 1);
    next.region("east").nodes().forEach(it -> it.occupy(40 << 20, 20 << 20));
    assertThatThrownBy(() -> next.restore("east", backup)).hasMessageContaining("'lobby'");

    next.acceptsLoss = true;
    next.restore("east", backup);

    assertThat(next.restoreProgress).anyMatch(it -> it.contains("Gave up") && it.contains("lobby"));
  }

  /** Each result is the whole log, and together they are more than a sequencer keeps. */
  @Test
  void aJournalWhoseResultsAreHugeIsOrderedToo() {
    BackupFolder backup = backUpAJournalOf(30, 100);

    next.restore("east", backup);

    assertAllAreApplied(3000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneWhoseVerdictsAloneFillTheRoom(boolean interrupted) {
    long last = LONG_TAG + 9999;
    BackupFolder backup =
        backUpAJournalOf(
            50,
            200,
            it -> it == last ? append(it) : MultiProbeRef.Requests.declineAtLength("lobby"));

    var restore = next.beginRestore("east", backup);
    if (interrupted) {
      SimStore fresh = next.region("east").store();
      byte[] outbox = StoreKeys.outbox(StoreKeys.Role.HOME, LOBBY);
      int[] most = {0};
      BooleanSupplier roomWasMade =
          () -> {
            int pages = fresh.keys(LOBBY.shard(), outbox).size();
            most[0] = Math.max(most[0], pages);
            return pages < most[0] - 5;
          };
      assertThat(next.world.runUntil(roomWasMade, 120_000)).isTrue();
      next.region("east").nodes().forEach(SimNode::crash);
      next.region("east").nodes().forEach(SimNode::start);
    }
    next.await(restore);
    next.world.runForMs(3000);

    assertThat(log()).containsExactly(last);
    Answer first = inquire(receipts.getFirst());
    assertThat(first instanceof Answer.Rejected it && it.lost()).as("%s", first).isFalse();
    assertThat(inquire(receipts.getLast()))
        .isInstanceOf(interrupted ? Answer.Invalid.class : Answer.Confirmed.class);
  }

  private BackupFolder backUpAJournalOf(int batches, int updatesEach) {
    return backUpAJournalOf(batches, updatesEach, StoppedCopiesTest::append);
  }

  /** The actor has no sequencer, so nothing is ordered. */
  private BackupFolder backUpAJournalOf(
      int batches, int updatesEach, LongFunction<Request> update) {
    old.claimsVanish = true;
    old.world.runForMs(10_000);
    for (long first = 0; first < (long) batches * updatesEach; first += updatesEach) {
      submit(
          false,
          LongStream.range(first, first + updatesEach)
              .mapToObj(it -> update.apply(LONG_TAG + it))
              .toArray(Request[]::new));
      old.world.runForMs(first == 0 ? 5000 : 200);
    }
    assertThat(receipts).hasSize(batches * updatesEach);
    return backUp(diskAt(Stage.JOURNALED));
  }

  private void awaitTheLobby() {
    SimStore fresh = next.region("east").store();
    byte[] home = StoreKeys.image(StoreKeys.Role.HOME, LOBBY);
    assertThat(next.world.runUntil(() -> fresh.peek(LOBBY.shard(), home).isPresent(), 60_000))
        .isTrue();
  }

  private void assertAllAreApplied(int updates) {
    next.world.runForMs(3000);
    assertThat(log()).isEqualTo(LongStream.range(LONG_TAG, LONG_TAG + updates).boxed().toList());
    assertThat(List.of(receipts.getFirst(), receipts.getLast()))
        .extracting(this::inquire)
        .hasOnlyElementsOfType(Answer.Confirmed.class);
  }

  @Test
  void verdictsThatWereArchivedAreKeptToo() {
    old.confirm("east", append(1));
    submit(
        false,
        LongStream.range(2, 300)
            .mapToObj(tag -> MultiProbeRef.Requests.appendAndThrow("lobby", tag))
            .toArray(Request[]::new));
    StoppedStore disk = diskAt(Stage.RESOLVED);
    assertThat(store.keys(LOBBY.shard(), StoreKeys.archives(LOBBY))).isNotEmpty();

    next.restore("east", backUp(disk));

    assertThat(receipts).extracting(this::inquire).hasOnlyElementsOfType(Answer.Rejected.class);
  }

  @Test
  void soAreTheAccountsThatWereMovedToPages() {
    old.confirm("east", append(1));
    int east = old.region("east").entry().orElseThrow().id();
    for (long number : List.of(1L, 2L)) {
      old.world.runForMs(2000);
      submit(
          false,
          LongStream.range(0, 10)
              .mapToObj(
                  it ->
                      append(10 * number + it)
                          .withIdempotencyKey(new NumberedKey(east, it, number, 1).text()))
              .toArray(Request[]::new));
    }
    StoppedStore disk = diskAt(Stage.JOURNALED);
    assertThat(store.keys(LOBBY.shard(), StoreKeys.archives(LOBBY))).isNotEmpty();

    next.restore("east", backUp(disk));

    assertThat(receipts)
        .hasSize(20)
        .extracting(this::inquire)
        .hasOnlyElementsOfType(Answer.Confirmed.class);
  }

  @ParameterizedTest
  @EnumSource(Stage.class)
  void andTheKeysThatWerePooled(Stage stage) {
    old.confirm("east", append(1));
    SimClient gateway = old.client("east");
    for (long tag : List.of(2L, 3L)) {
      Request update = append(tag).withIdempotencyKey(gateway.keyOfPlayer(tag, 1).text());
      gateway.callFresh(update, gateway.caller().newStream(), this::keepReceipt);
    }

    next.restore("east", backUp(diskAt(stage)));

    assertThat(log()).containsExactly(1L, 2L, 3L);
    assertThat(receipts)
        .extracting(it -> ((Answer.Confirmed) inquire(it)).version())
        .hasSize(2)
        .isSorted()
        .doesNotHaveDuplicates();
  }

  /** The first attempt is overtaken once it has put the actor back, or has ordered the journal. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void aRestoreThatIsRepeatedAppliesNothingTwice(int afterMs) {
    old.confirm("east", append(1));
    submit(false, append(2), append(3));
    BackupFolder backup = backUp(diskAt(Stage.JOURNALED));
    var _ = next.beginRestore("east", backup);
    awaitTheLobby();
    next.world.runForMs(afterMs);

    next.restore("east", backup);

    assertThat(log()).containsExactly(1L, 2L, 3L);
    assertThat(receipts).extracting(this::inquire).hasOnlyElementsOfType(Answer.Confirmed.class);
  }

  @Test
  void theJournalOfADiskFromBeforeTheLastBackupIsNotAppliedAgain() {
    old.confirm("east", append(1));
    submit(false, append(2));
    BackupFolder ofDisk = backUp(diskAt(Stage.JOURNALED));
    old.confirm("east", append(3));

    next.restore("east", ofDisk, old.backUp(parent.resolve("last")));

    assertThat(log()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aReceiptIsRefusedUntilTheRestoreHasEnded() {
    submit(true, append(1));
    old.world.runForMs(100);

    assertThat(inquire(receipts.getFirst())).isInstanceOf(Answer.Refused.class);
  }

  private void submit(boolean keyed, Request... updates) {
    for (int i = 0; i < updates.length; i++) {
      old.client("east")
          .caller()
          .call(keyed ? updates[i].withIdempotencyKey("key-" + i) : updates[i], this::keepReceipt);
    }
  }

  private void keepReceipt(Answer answer) {
    if (answer instanceof Answer.Tentative it) {
      receipts.add(requireNonNull(it.receipt()).token());
    }
  }

  /** The clients then get their receipts, which rest on nothing later. */
  private StoppedStore diskAt(Stage stage) {
    awaitEntries(StoreKeys.outbox(StoreKeys.Role.COPY, LOBBY), true);
    if (stage == Stage.ORDERED) {
      awaitEntries(StoreKeys.outbox(StoreKeys.Role.HOME, LOBBY), true);
    } else if (stage == Stage.RESOLVED) {
      awaitEntries(StoreKeys.outbox(StoreKeys.Role.COPY, LOBBY), false);
    }
    StoppedStore disk = store.asStopped();
    old.world.runForMs(100);
    assertThat(receipts).isNotEmpty();
    return disk;
  }

  private void awaitEntries(byte[] outbox, boolean any) {
    assertThat(
            old.world.runUntil(
                () ->
                    store.keys(LOBBY.shard(), outbox).stream()
                            .anyMatch(it -> it.length > outbox.length)
                        == any,
                5000))
        .isTrue();
  }

  private BackupFolder backUp(StoppedStore disk) {
    BackupFolder folder = new BackupFolder(parent.resolve("disk"));
    StoppedBackup.take(disk, "tern", Instant.EPOCH, folder);
    next.giveUp("east");
    return folder;
  }

  private List<Long> log() {
    return next.confirm("east", MultiProbeRef.Requests.look("lobby").withView(View.LATEST));
  }

  private Answer inquire(String receipt) {
    List<Answer> answers = new ArrayList<>();
    next.client("east").caller().inquire(receipt, answers::add);
    assertThat(next.world.runUntil(() -> !answers.isEmpty(), 30_000)).isTrue();
    return answers.getLast();
  }

  private static Request append(long tag) {
    return MultiProbeRef.Requests.append("lobby", tag, 0);
  }
}
