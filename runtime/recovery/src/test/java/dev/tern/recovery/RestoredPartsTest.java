package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Letter;
import dev.tern.api.Tern;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.Caller;
import dev.tern.core.data.ActorRow;
import dev.tern.core.state.StateRestore;
import dev.tern.parts.BoardCollectorRef;
import dev.tern.parts.BoardCollectorType;
import dev.tern.parts.BoardPartitionRef;
import dev.tern.parts.BoardPartitionType;
import dev.tern.parts.BoardTallyRef;
import dev.tern.parts.BoardTallyType;
import dev.tern.parts.Bulletin;
import dev.tern.parts.BulletinRef;
import dev.tern.parts.BulletinType;
import dev.tern.parts.FriendList.Relation;
import dev.tern.parts.FriendListRef;
import dev.tern.parts.FriendListType;
import dev.tern.parts.IndexPartitionType;
import dev.tern.parts.SeasonBoard;
import dev.tern.parts.UniqueName;
import dev.tern.parts.UniqueNameType;
import dev.tern.parts.ValueIndex;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The library of game parts, through restores. */
final class RestoredPartsTest {
  private static final SeasonBoard BOARD = new SeasonBoard("s", Instant.MAX);

  private final Drill drill = new Drill(1, "tern", 0, "west", "east", "south");
  private final Tern west = new Client(drill.client("west").caller());
  private final Tern south = new Client(drill.client("south").caller());

  @TempDir Path folder;

  private record Client(Caller caller) implements Tern {
    @Override
    public void call(Request request, Consumer<Answer> listener) {
      caller.call(request, listener);
    }

    @Override
    public void inquire(String receipt, Consumer<Answer> listener) {
      caller.inquire(receipt, listener);
    }

    @Override
    public String mintKey() {
      return caller.mintKey();
    }
  }

  @BeforeEach
  void deploy() {
    deployTo(drill);
  }

  /** The south alone has the named actors, and no score is posted after the restore. */
  @ParameterizedTest
  @ValueSource(strings = {"partitions", "collector and tallies"})
  void ranksAreRightAtOnceAndSoonQuickAgainAfterTheLossOfABoards(String lost) {
    Tern ofPartitions = lost.equals("partitions") ? south : west;
    await(
        IntStream.range(0, 256)
            .mapToObj(it -> BoardPartitionRef.of(ofPartitions, "s." + it).remove("nobody"))
            .toList());
    await(BoardCollectorRef.of(lost.equals("partitions") ? west : south, "s").recount());
    post(ofPartitions, 0, 20);
    BackupFolder backup = drill.backUp(folder);
    post(ofPartitions, 20, 40);

    restoreSouth(backup);
    int kept = lost.equals("partitions") ? 20 : 40;
    assertThat(await(BOARD.rowOf(west, "p0"))).contains(new SeasonBoard.Row(kept, "p0", 0));
    drill.world.runForMs(150_000);

    assertThat(await(BOARD.top(west, 99))).hasSize(kept);
    assertThat(await(BOARD.rowOf(west, "p0"))).contains(new SeasonBoard.Row(kept, "p0", 0));
    assertThat(await(BoardTallyRef.of(west, "s.0").countAbove(0))).isPresent();
  }

  @Test
  void andAfterTheLossOfACollectorThatKnewOfNoScore() {
    await(
        IntStream.range(0, 256)
            .mapToObj(it -> BoardPartitionRef.of(west, "s." + it).remove("nobody"))
            .toList());
    await(BoardCollectorRef.of(south, "s").recount());
    drill.world.runForMs(5000);
    BackupFolder backup = drill.backUp(folder);
    post(west, 0, 3);

    restoreSouth(backup);
    drill.world.runForMs(200_000);

    assertThat(await(BOARD.rowOf(west, "p0"))).contains(new SeasonBoard.Row(3, "p0", 0));
  }

  @Test
  @ExpectedToFail("O12703")
  void ranksAreRightAtOnceAfterAnOperatorPutsBackOnePartition() {
    String key = BOARD.post("ana", 2).key();
    await(List.of(BOARD.post(west, "ana", 2), BOARD.post(west, "bo", 1)));
    drill.world.runForMs(5000);
    ActorRow earlier = await(drill.reader().get(BoardPartitionType.INSTANCE, key, true));
    await(BOARD.remove(west, "ana"));
    drill.world.runForMs(5000);
    ActorRow now = await(drill.reader().get(BoardPartitionType.INSTANCE, key, true));

    Request back =
        new StateRestore(BoardPartitionType.INSTANCE).request(now, earlier, now.version());
    await(drill.reader().call(back));
    drill.world.runForMs(5000);

    assertThat(await(BOARD.rowOf(west, "bo"))).contains(new SeasonBoard.Row(2, "bo", 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFriendshipThatARestoreLeftWithOneSideEndsAsThatPlayerComes(boolean wasMadeSince) {
    FriendListRef ana = FriendListRef.of(south, "ana");
    FriendListRef bo = FriendListRef.of(west, "bo");
    await(List.of(ana.remove("nobody"), bo.add("ana")));
    if (!wasMadeSince) {
      await(ana.add("bo"));
    }
    drill.world.runForMs(5000);
    BackupFolder backup = drill.backUp(folder);
    await(wasMadeSince ? ana.add("bo") : bo.remove("ana"));
    drill.world.runForMs(5000);
    restoreSouth(backup);
    String believer = wasMadeSince ? "bo" : "ana";
    String other = wasMadeSince ? "ana" : "bo";

    var _ =
        drill
            .client("west")
            .caller()
            .watch(FriendListRef.Requests.attend(believer, believer), _ -> {});
    drill.world.runForMs(5000);

    assertThat(await(FriendListRef.of(west, believer).all()))
        .isEqualTo(Map.of(other, Relation.INVITED));
    assertThat(await(FriendListRef.of(west, other).all()))
        .isEqualTo(Map.of(believer, Relation.INVITING));
  }

  @Test
  void aWholeRestoreKeepsEachPart() {
    ValueIndex gold = new ValueIndex("gold");
    Letter put = gold.put("ana", 5);
    drill.call("south", Request.of(put.method(), put.key(), put.arguments()));
    await(UniqueName.of(south, "nickname", "Ana").claim("ana"));
    await(BulletinRef.of(south, "all").send("Hello", Map.of(), Duration.ofDays(1)));
    await(FriendListRef.of(west, "bo").add("ana"));
    await(FriendListRef.of(south, "ana").add("bo"));
    await(List.of(BOARD.post(south, "ana", 1), BOARD.post(west, "bo", 2)));

    Drill next = new Drill(2, "tern-2", 3, "east", "west", "south");
    deployTo(next);
    next.restore("east", drill.backUp(folder));
    next.world.runForMs(10_000);

    Tern east = new Client(next.client("east").caller());
    assertThat(await(next, gold.between(0, 9).first(east, 9)))
        .extracting(ValueIndex.Hit::id)
        .containsExactly("ana");
    assertThat(await(next, UniqueName.of(east, "nickname", "ANA").owner())).contains("ana");
    assertThat(await(next, Bulletin.fetch(east, "all", 0))).hasSize(1);
    assertThat(await(next, FriendListRef.of(east, "bo").all()))
        .isEqualTo(Map.of("ana", Relation.OFFLINE));
    assertThat(await(next, BOARD.rowOf(east, "ana"))).contains(new SeasonBoard.Row(2, "ana", 1));
  }

  private static void deployTo(Drill it) {
    it.deploy(
        BoardPartitionType.INSTANCE,
        BoardCollectorType.INSTANCE,
        BoardTallyType.INSTANCE,
        BulletinType.INSTANCE,
        FriendListType.INSTANCE,
        IndexPartitionType.INSTANCE,
        UniqueNameType.INSTANCE);
  }

  /** Tentatively, since a post that gave a rank would have its region copy the tallies. */
  private void post(Tern from, int first, int end) {
    await(
        IntStream.range(first, end)
            .mapToObj(it -> BOARD.postTentatively(from, "p" + it, it))
            .toList());
    drill.world.runForMs(5000);
  }

  private void restoreSouth(BackupFolder backup) {
    drill.region("south").destroy();
    drill.world.runForMs(10_000);
    drill.declareLost("south");
    drill.restore("west", backup);
  }

  private void await(List<? extends CompletableFuture<?>> all) {
    all.forEach(this::await);
  }

  private <T> T await(CompletableFuture<T> call) {
    return await(drill, call);
  }

  private static <T> T await(Drill in, CompletableFuture<T> call) {
    assertThat(in.world.runUntil(call::isDone, 60_000)).isTrue();
    return call.join();
  }
}
