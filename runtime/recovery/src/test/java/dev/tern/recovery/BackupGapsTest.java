package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.market.ArchiveRef;
import dev.tern.testkit.market.Books.Fate;
import dev.tern.testkit.market.Books.Gift;
import dev.tern.testkit.market.Market;
import dev.tern.testkit.market.SingleTraderRef;
import dev.tern.testkit.market.SingleTraderType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What was confirmed before a backup began, and is not there after the restore. */
final class BackupGapsTest {
  private static final int PAGE_FILLING_BYTES = 300_000;

  private final Drill drill = new Drill(1, "tern", 0, "east", "west", "south");

  /** His shard is the first to be read, and the giver's the last. */
  private final String friend = keysIn(0, SingleTraderType.INSTANCE.id(), 1).getFirst();

  private final String giver = keysIn(1023, SingleTraderType.INSTANCE.id(), 1).getFirst();

  @TempDir Path parent;

  @Test
  void anUnacknowledgedOldHandoverDoesNotStandInForAnActorThatMoved() {
    List<String> keys = keysIn(0, SingleProbeType.INSTANCE.id(), 7);
    String ana = keys.getFirst();
    // Large neighbours make the south's part of the shard take several round trips to read.
    keys.stream()
        .skip(1)
        .forEach(
            it ->
                drill.confirm("south", SingleProbeRef.Requests.append(it, 0, PAGE_FILLING_BYTES)));
    drill.confirm("west", append(ana, 1));

    // The link fails just as Ana moves south, so the west never hears that she has arrived.
    drill.client("south").caller().call(append(ana, 2).withMoveHere(), _ -> {});
    drill.world.runUntil(() -> drill.cluster.count(HostStats.Event.HANDOVER_TAKEN) > 0, 5000);
    drill.silence("south", "west");
    drill.silence("west", "south");
    drill.world.runForMs(3000);
    assertThat(drill.confirm("south", append(ana, 3))).containsExactly(1L, 2L, 3L);
    drill.confirm("east", SingleProbeRef.Requests.look(ana));

    CompletableFuture<BackupManifest> backup = begin();
    drill.confirm("east", append(ana, 4).withMoveHere());
    assertThat(drill.await(backup).inTransit()).as("the backup says that it is whole").isZero();

    Drill next = new Drill(2, "tern-2", 3, "east");
    next.restore("east", folder());
    assertThat(next.confirm("east", SingleProbeRef.Requests.look(ana))).startsWith(1L, 2L, 3L);
  }

  @Test
  void anActorOnItsWayToARegionThatHasLeftReachesTheHeir() {
    String ana = keysIn(0, SingleProbeType.INSTANCE.id(), 1).getFirst();
    drill.confirm("west", append(ana, 1));
    drill.client("south").caller().call(SingleProbeRef.Requests.look(ana).withMoveHere(), _ -> {});
    drill.world.runUntil(() -> drill.cluster.count(HostStats.Event.HANDOVER_STARTED) > 0, 5000);
    SimLinks.Cut cut =
        (from, to) ->
            from.region().equals("west") && !to.region().equals("west") && to.role() == Role.NODE;
    drill.cluster.links().add(cut);
    drill.region("south").nodes().getFirst().requestLeave("east");
    assertThat(drill.world.runUntil(() -> drill.region("south").is(Standing.LEFT), 120_000))
        .isTrue();

    // The heir is read before she comes, and the west after she has gone.
    List<Runnable> scans = new ArrayList<>();
    drill.slowScan = new Drill.SlowRead(ActorId.of(SingleProbeType.INSTANCE.id(), ana), scans);
    CompletableFuture<BackupManifest> backup = begin();
    drill.world.runForMs(500);
    assertThat(scans).isNotEmpty();
    assertThat(drill.cluster.count(HostStats.Event.HANDOVER_TAKEN)).isZero();
    drill.cluster.links().remove(cut);
    assertThat(
            drill.world.runUntil(
                () -> drill.cluster.count(HostStats.Event.HANDOVER_TAKEN) > 0, 10_000))
        .isTrue();
    drill.world.runForMs(500);
    drill.slowScan = null;
    scans.forEach(Runnable::run);
    assertThat(drill.await(backup).inTransit()).as("the backup says that it is whole").isZero();

    Drill next = new Drill(2, "tern-2", 3, "east");
    next.restore("east", folder());
    assertThat(next.confirm("east", SingleProbeRef.Requests.look(ana))).containsExactly(1L);
  }

  @Test
  void aLetterThatWasConfirmedBeforeTheBackupBeganGetsItsTurn() {
    deployTheMarket(drill);
    drill.call("south", SingleTraderRef.Requests.books(friend).withMoveHere());
    drill.call("west", SingleTraderRef.Requests.books(giver).withMoveHere());
    SimLinks.Cut cut = drill.silence("west", "south");
    give();

    CompletableFuture<BackupManifest> backup = begin();
    drill.world.runForMs(1000);
    drill.cluster.links().remove(cut);

    assertThat(giftsAfterRestoring(backup)).containsExactly(1L, 1L);
  }

  @Test
  void aLetterThatIsAcknowledgedJustAsTheBackupBeginsIsKept() {
    deployTheMarket(drill);
    drill.call("south", SingleTraderRef.Requests.books(friend).withMoveHere());
    // The letter is on its way, and its receiver's record slow to read, until after his shard is.
    drill.region("south").nodes().forEach(SimNode::crash);
    drill.region("south").nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
    List<Runnable> reads = new ArrayList<>();
    drill.slowRead = new Drill.SlowRead(ActorId.of(SingleTraderType.INSTANCE.id(), friend), reads);
    CompletableFuture<BackupManifest> backup = drill.beginBackup(folder());
    drill.world.runForMs(850);
    give();
    assertThat(drill.world.runUntil(() -> folder().files().exists("shard-0000.gz"), 5000)).isTrue();
    assertThat(reads).isNotEmpty();
    drill.slowRead = null;
    reads.forEach(Runnable::run);

    assertThat(giftsAfterRestoring(backup)).containsExactly(1L, 1L);
  }

  @Test
  void aLetterOfAnUpdateThatTheBackupLacksIsNotInItsReceiverEither() {
    deployTheMarket(drill);
    drill.call("west", SingleTraderRef.Requests.books(giver).withMoveHere());
    CompletableFuture<BackupManifest> backup = begin();
    assertThat(drill.world.runUntil(() -> folder().files().exists("shard-0000.gz"), 5000)).isTrue();
    Gift back = new Gift(1, friend, giver, 30, Fate.WELCOME);
    assertThat(drill.call("south", SingleTraderRef.Requests.give(friend, back)))
        .hasExactlyElementsOfTypes(Answer.Confirmed.class);

    assertThat(giftsAfterRestoring(backup)).containsExactly(0L, 0L);
  }

  @Test
  void aFailoverChangesNothingInTheCut() {
    deployTheMarket(drill);
    drill.call("south", SingleTraderRef.Requests.books(friend).withMoveHere());
    give(1);

    CompletableFuture<BackupManifest> backup = begin();
    drill.world.runForMs(1000);
    give(2);
    drill.region("west").nodes().getFirst().crash();

    assertThat(giftsAfterRestoring(backup)).as("%s", drill.backupProgress).containsExactly(1L, 1L);
    assertThat(version(drill, "south", friend)).isEqualTo(2);
  }

  /** The backup begins again, and so has the later gift too. */
  @Test
  void aRestartOfAWholeRegionLosesNoLetter() {
    deployTheMarket(drill);
    drill.call("south", SingleTraderRef.Requests.books(friend).withMoveHere());
    give(1);

    CompletableFuture<BackupManifest> backup = begin();
    drill.world.runForMs(1000);
    give(2);
    drill.region("west").nodes().forEach(SimNode::crash);
    drill.region("west").nodes().forEach(SimNode::start);

    assertThat(giftsAfterRestoring(backup)).as("%s", drill.backupProgress).containsExactly(2L, 2L);
    drill.world.runForMs(2000);
    assertThat(version(drill, "south", friend)).isEqualTo(2);
  }

  @Test
  void lettersGoOnWhileTheCommandIsAwayAndItThenBeginsAgain() {
    deployTheMarket(drill);
    drill.call("south", SingleTraderRef.Requests.books(friend).withMoveHere());
    CompletableFuture<BackupManifest> backup = begin();
    drill.world.runForMs(1000);
    SimLinks.Cut away = (from, _) -> from.name().equals("operator");
    drill.cluster.links().add(away);
    give();
    drill.world.runForMs(35_000);
    assertThat(version(drill, "south", friend)).isEqualTo(1);
    drill.cluster.links().remove(away);

    assertThat(giftsAfterRestoring(backup)).containsExactly(1L, 1L);
  }

  /** As the runbook has it, for when the directory is lost. */
  @Test
  void oneBackupOfRegionsThatAreNamedLosesNoLetter() {
    deployTheMarket(drill);
    drill.call("south", SingleTraderRef.Requests.books(friend).withMoveHere());
    give();
    CompletableFuture<BackupManifest> backup = begin("east", "west", "south");
    drill.world.runForMs(1000);
    give(2);

    assertThat(giftsAfterRestoring(backup)).containsExactly(1L, 1L);
  }

  /**
   * The first backup has ended, and been forgotten by the cluster, before the letter is written.
   */
  @Test
  void aBackupOfEachRegionIsRefusedAndOneOfAllThenLosesNothing() {
    deployTheMarket(drill);
    Request archive = ArchiveRef.Requests.contents("archive");
    drill.call("east", archive.withMoveHere());
    drill.call("west", SingleTraderRef.Requests.close("ana", 60_000));

    BackupFolder ofEast = drill.backUp(parent.resolve("east"), "east");
    // Meanwhile Ana's time runs out, and her last letter takes her gold to the archive.
    drill.world.runForMs(70_000);
    BackupFolder ofOthers = drill.backUp(parent.resolve("others"), "west", "south");

    Drill next = new Drill(2, "tern-2", 3, "east");
    deployTheMarket(next);
    assertThatThrownBy(() -> next.restore("east", ofEast, ofOthers))
        .hasMessageContaining("a letter that passed between them");
    next.restore("east", drill.backUp(parent.resolve("all"), "east", "west", "south"));
    next.world.runForMs(120_000);
    assertThat(next.call("east", SingleTraderRef.Requests.books("ana")))
        .as("Ana is deleted")
        .hasExactlyElementsOfTypes(Answer.Rejected.class);
    assertThat(Versions.updatesIn(next.call("east", archive).getFirst()))
        .as("letters that the archive has taken")
        .isEqualTo(Versions.updatesIn(drill.call("east", archive).getFirst()));
  }

  @Test
  void theLastBackupOfARegionThatIsGoneIsTakenOnAnOperatorsWord() {
    deployTheMarket(drill);
    drill.call("west", SingleTraderRef.Requests.close("ana", 600_000));
    BackupFolder last = drill.backUp(parent.resolve("last"));
    BackupFolder ofSurvivor = drill.backUp(parent.resolve("east"), "east");

    Drill next = new Drill(2, "tern-2", 3, "east");
    deployTheMarket(next);
    assertThatThrownBy(() -> next.restore("east", last, ofSurvivor))
        .hasMessageContaining("--accept-data-loss");
    next.acceptsLoss = true;

    assertThat(next.restore("east", last, ofSurvivor).restored()).isPositive();
  }

  /** It is in neither backup. */
  @Test
  void aLetterThatPassedBetweenTwoSeparateBackupsIsLostOnlyOnAnOperatorsWord() {
    deployTheMarket(drill);
    drill.call("south", SingleTraderRef.Requests.books(friend).withMoveHere());
    drill.call("west", SingleTraderRef.Requests.books(giver).withMoveHere());
    SimLinks.Cut cut = drill.silence("west", "south");
    give();
    BackupFolder ofFriend = drill.backUp(parent.resolve("south"), "south");
    drill.cluster.links().remove(cut);
    drill.world.runForMs(30_000);
    BackupFolder ofGiver = drill.backUp(parent.resolve("others"), "east", "west");
    Drill next = new Drill(2, "tern-2", 3, "east");
    deployTheMarket(next);
    assertThatThrownBy(() -> next.restore("east", ofFriend, ofGiver))
        .hasMessageContaining("--accept-data-loss");
    next.acceptsLoss = true;
    next.restore("east", ofFriend, ofGiver);
    next.world.runForMs(30_000);

    assertThat(List.of(version(next, "east", giver), version(next, "east", friend)))
        .containsExactly(1L, 0L);
  }

  @Test
  void aLetterIsDeliveredWhileABackupRuns() {
    deployTheMarket(drill);
    drill.call("south", SingleTraderRef.Requests.books(friend).withMoveHere());
    CompletableFuture<BackupManifest> backup = begin();

    give();
    drill.world.runForMs(2000);

    assertThat(backup).isNotDone();
    assertThat(version(drill, "south", friend)).isOne();
  }

  @Test
  void aTradeIsMadeWhileABackupRuns() {
    Merchants.open(drill).create("buyer", "seller");
    CompletableFuture<BackupManifest> backup = begin();

    List<Answer> answers = drill.call("east", Merchants.deal(1, 30, "buyer", "seller"));

    assertThat(backup).isNotDone();
    assertThat(answers.getLast()).isInstanceOf(Answer.Confirmed.class);
  }

  private void give() {
    give(1);
  }

  private void give(int tag) {
    Gift gift = new Gift(tag, giver, friend, 30, Fate.WELCOME);
    assertThat(drill.call("west", SingleTraderRef.Requests.give(giver, gift)))
        .hasExactlyElementsOfTypes(Answer.Confirmed.class);
  }

  /** How many gifts the giver and his friend have each given or taken. */
  private List<Long> giftsAfterRestoring(CompletableFuture<BackupManifest> backup) {
    drill.await(backup);
    Drill next = new Drill(2, "tern-2", 3, "east");
    deployTheMarket(next);
    next.restore("east", folder());
    next.world.runForMs(30_000);
    return List.of(version(next, "east", giver), version(next, "east", friend));
  }

  /** Returns as the first shard begins to be read. */
  private CompletableFuture<BackupManifest> begin(String... regions) {
    CompletableFuture<BackupManifest> backup = drill.beginBackup(folder(), regions);
    assertThat(drill.world.runUntil(() -> Files.exists(folder().path()), 5000)).isTrue();
    return backup;
  }

  private BackupFolder folder() {
    return new BackupFolder(parent.resolve("backup"));
  }

  private static Request append(String key, long tag) {
    return SingleProbeRef.Requests.append(key, tag, 0);
  }

  private static List<String> keysIn(int shard, int type, int count) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "key-" + i)
        .filter(key -> ActorId.of(type, key).shard() == shard)
        .limit(count)
        .toList();
  }

  private static long version(Drill in, String region, String trader) {
    Answer answer = in.call(region, SingleTraderRef.Requests.books(trader)).getFirst();
    return Versions.updatesIn(answer);
  }

  private static void deployTheMarket(Drill in) {
    in.cluster.deployUnchecked(new Catalog(Market.TYPES));
    in.cluster.nodes().forEach(SimNode::crash);
    in.cluster.nodes().forEach(SimNode::start);
    in.world.runForMs(10_000);
  }
}
