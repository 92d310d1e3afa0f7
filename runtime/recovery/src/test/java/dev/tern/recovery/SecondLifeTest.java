package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.market.Books.Fate;
import dev.tern.testkit.market.Books.Gift;
import dev.tern.testkit.market.Market;
import dev.tern.testkit.market.SingleTraderRef;
import dev.tern.testkit.market.SingleTraderType;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.SimStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An actor that is in no backup starts afresh. It must do so once, and as a new actor. */
final class SecondLifeTest {
  private final Drill drill = new Drill(3, "tern", 0, "east", "west", "south", "north");

  @TempDir Path folder;

  /** Every gift here that goes missing is confirmed after the restore, with no fault. */
  @Test
  void theLettersOfANameThatANewClustersBackupLacksGetTheirTurns() {
    deployTheMarket(drill);
    String newcomer = traderIn(0);
    String friend = traderIn(1023);
    drill.call("east", SingleTraderRef.Requests.books(friend).withMoveHere());

    // The newcomer signs up just after his shard has been read, and goes on giving.
    BackupFolder backup = new BackupFolder(folder.resolve("backup"));
    CompletableFuture<BackupManifest> taking = drill.beginBackup(backup);
    assertThat(drill.world.runUntil(() -> Files.exists(backup.path()), 5000)).isTrue();
    drill.world.runForMs(2000);
    for (int tag = 1; !taking.isDone(); tag++) {
      give(drill, "east", newcomer, friend, tag);
      drill.world.runForMs(200);
    }
    assertThat(drill.await(taking).inTransit()).isZero();

    Drill next = new Drill(4, "tern-2", 4, "east");
    deployTheMarket(next);
    next.restore("east", backup);
    next.world.runForMs(3_600_000);
    assertThat(versionOf(next, newcomer)).as("the newcomer starts afresh").isZero();
    long before = versionOf(next, friend);

    for (int tag = 1001; tag <= 1010; tag++) {
      give(next, "east", newcomer, friend, tag);
      next.world.runForMs(5000);
    }

    assertThat(next.region("east").nodes().stream().mapToLong(SimNode::deadLetters).sum()).isZero();
    assertThat(versionOf(next, newcomer)).as("gifts given, and none taken back").isEqualTo(10);
    assertThat(versionOf(next, friend) - before).as("gifts that arrived").isEqualTo(10);
  }

  @Test
  void soDoThoseOfANameWhoseRegionHasNoBackup() {
    deployTheMarket(drill);
    drill.call("east", SingleTraderRef.Requests.books("friend").withMoveHere());
    give(drill, "west", "ana", "friend", 1);
    // Her farewell never comes, so the friend remembers how far he has got with her letters.
    for (int waits = 0; waits < 100 && versionOf(drill, "friend") == 0; waits++) {
      drill.world.runForMs(20);
    }
    drill.silence("west", "east");
    BackupFolder backup = drill.backUp(folder, "east");

    Drill next = new Drill(4, "tern-2", 4, "east");
    deployTheMarket(next);
    next.giveUp("west", "south", "north");
    next.restore("east", backup);
    assertThat(versionOf(next, "friend")).isEqualTo(1);
    give(next, "east", "ana", "friend", 2);
    next.world.runForMs(5000);

    assertThat(versionOf(next, "friend")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void andThoseOfASenderThatAcceptedLossesTookBack(int giftsKept) {
    Drill alone = new Drill(4, "tern", 0, "east");
    deployTheMarket(alone);
    SimStore store = alone.region("east").store();
    String sender = traderIn(0);
    String friend = traderIn(1023);
    int tag = 0;
    while (tag < giftsKept) {
      give(alone, "east", sender, friend, ++tag);
    }
    alone.world.runForMs(1000);
    SimStore.Copy older = store.copy();

    for (int losses = 0; losses < 3; losses++) {
      for (int gifts = 0; gifts < 5; gifts++) {
        give(alone, "east", sender, friend, ++tag);
      }
      alone.world.runForMs(100);
      assertThat(versionOf(alone, friend)).as("gifts that arrived").isEqualTo(tag);
      alone.cluster.nodes().forEach(SimNode::crash);
      store.acceptLoss(0, older);
      alone.cluster.nodes().forEach(SimNode::start);
      alone.world.runForMs(10_000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evenIfItsNextLetterIsFromARegionThatJoinedLater(boolean firstRegionLeaves) {
    Drill alone = new Drill(4, "tern", 0, "east");
    deployTheMarket(alone);
    SimStore store = alone.region("east").store();
    String sender = traderIn(0);
    String friend = traderIn(1023);
    SimStore.Copy older = store.copy();
    give(alone, "east", sender, friend, 1);
    alone.world.runForMs(100);
    alone.cluster.nodes().forEach(SimNode::crash);
    store.acceptLoss(0, older);
    alone.cluster.nodes().forEach(SimNode::start);
    // For a quarter of an hour no actor leaves such a shard.
    alone.world.runForMs(16 * 60_000);

    alone.rejoin("west");
    if (firstRegionLeaves) {
      alone.region("east").nodes().getFirst().requestLeave("west");
      assertThat(alone.world.runUntil(() -> alone.region("east").is(Standing.LEFT), 120_000))
          .isTrue();
      alone.world.runForMs(3000);
    } else {
      alone.call("west", SingleTraderRef.Requests.books(sender).withMoveHere());
    }
    give(alone, "west", sender, friend, 2);
    alone.world.runForMs(5000);

    Answer books = alone.call("west", SingleTraderRef.Requests.books(friend)).getFirst();
    assertThat(Versions.updatesIn(books)).as("gifts that arrived").isEqualTo(2);
  }

  @Test
  void aTaskIsNotRunAgainOnAnActorThatALostHeirHadCreatedForALeaver() {
    drill.confirm("east", look("bo").withMoveHere());
    drill.confirm("east", MultiProbeRef.Requests.append("lobby", 1, 0));
    String key = drill.client("south").caller().mintKey();
    beginLongLeave("south", "west");
    Request task = SingleProbeRef.Requests.relay(key, 10, "bo", "lobby").withIdempotencyKey("once");
    drill.confirm("south", look(key));
    assertThat(drill.call("south", task)).hasExactlyElementsOfTypes(Answer.Confirmed.class);

    lose("west");
    // The leaver knows where the actor went only in memory.
    drill.region("south").keepStoreApart();
    drill.region("south").nodes().forEach(SimNode::crash);
    drill.region("south").nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
    drill.restore("north");
    assertThat(drill.region("south").is(Standing.LEAVING)).isTrue();

    drill.confirm("south", look(key));
    List<Answer> repeat = drill.call("south", task);
    drill.world.runForMs(5000);

    assertThat(drill.confirm("east", look("bo"))).as("after %s", repeat).containsExactly(11L);
    assertThat(drill.confirm("east", MultiProbeRef.Requests.look("lobby").withView(View.LATEST)))
        .containsExactly(1L, 12L);
  }

  @Test
  void aHintFromBeforeTwoLossesDoesNotMakeBothHeirsCreateTheActor() {
    drill.rejoin("abroad");
    String key = drill.client("west").caller().mintKey();
    drill.confirm("west", append(key, 1));
    // The west gives the actor up to the south, tells the east so, and is destroyed.
    drill.client("south").caller().call(look(key).withMoveHere(), _ -> {});
    assertThat(
            drill.world.runUntil(
                () -> drill.cluster.count(HostStats.Event.HANDOVER_STARTED) == 1, 2000))
        .isTrue();
    drill.silence("west", "south");
    drill.call("east", look(key));
    drill.world.runForMs(10_000);
    lose("west");
    drill.restore("north");
    drill.world.runForMs(60_000);
    lose("south");
    drill.restore("abroad");

    assertOneLife(key, "east", "north", "east", "north");
  }

  @Test
  void theWordOfALostLeaverDoesNotMakeItsHeirCreateASecondActor() {
    String key = drill.client("south").caller().mintKey();
    beginLongLeave("south", "west");
    List<Runnable> reads = new ArrayList<>();
    drill.slowRead = new Drill.SlowRead(ActorId.of(SingleProbeType.INSTANCE.id(), key), reads);
    drill.client("south").caller().call(look(key), _ -> {});
    assertThat(drill.world.runUntil(() -> reads.size() == 1, 2000)).isTrue();
    // The south finds no record and tells its heir, whose own read is slow.
    reads.removeFirst().run();
    assertThat(drill.world.runUntil(() -> reads.size() == 1, 2000)).isTrue();
    drill.slowRead = null;
    lose("south");
    drill.restore("north");

    reads.removeFirst().run();

    assertOneLife(key, "north", "west", "north", "west");
  }

  /** Returns with every shard sealed. An update that waits for its verdict holds the leave up. */
  private void beginLongLeave(String leaver, String heir) {
    drill.confirm("east", MultiProbeRef.Requests.append("hall", 1, 0));
    drill.confirm(leaver, MultiProbeRef.Requests.append("hall", 2, 0));
    drill
        .cluster
        .links()
        .add(
            (from, to) ->
                from.role() == SimProcess.Role.NODE
                    && from.region().equals(leaver)
                    && to.role() == SimProcess.Role.NODE
                    && to.region().equals("east"));
    drill.call(leaver, MultiProbeRef.Requests.append("hall", 3, 0));
    drill.region(leaver).nodes().getFirst().requestLeave(heir);
    drill.world.runForMs(5000);
    assertThat(drill.region(leaver).is(Standing.LEAVING)).isTrue();
  }

  private void lose(String region) {
    drill.region(region).destroy();
    drill.declareLost(region);
  }

  /** Each region appends in turn, so a second life shows as a gap. */
  private void assertOneLife(String key, String... regions) {
    List<List<Long>> seen = new ArrayList<>();
    List<Long> all = new ArrayList<>();
    for (String region : regions) {
      all.add(100L + all.size());
      seen.add(drill.confirm(region, append(key, all.getLast())));
    }
    assertThat(seen.getLast()).as("the confirmed answers were %s", seen).isEqualTo(all);
  }

  private static void give(Drill in, String region, String from, String to, long tag) {
    Gift gift = new Gift(tag, from, to, 1, Fate.WELCOME);
    assertThat(in.call(region, SingleTraderRef.Requests.give(from, gift)))
        .hasExactlyElementsOfTypes(Answer.Confirmed.class);
  }

  private static long versionOf(Drill in, String trader) {
    Answer answer = in.call("east", SingleTraderRef.Requests.books(trader)).getFirst();
    return Versions.updatesIn(answer);
  }

  private static String traderIn(int shard) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "key-" + i)
        .filter(key -> ActorId.of(SingleTraderType.INSTANCE.id(), key).shard() == shard)
        .findFirst()
        .orElseThrow();
  }

  private static void deployTheMarket(Drill in) {
    in.cluster.deployUnchecked(new Catalog(Market.TYPES));
    in.cluster.nodes().forEach(SimNode::crash);
    in.cluster.nodes().forEach(SimNode::start);
    in.world.runForMs(10_000);
  }

  private static Request look(String key) {
    return SingleProbeRef.Requests.look(key);
  }

  private static Request append(String key, long tag) {
    return SingleProbeRef.Requests.append(key, tag, 0);
  }
}
