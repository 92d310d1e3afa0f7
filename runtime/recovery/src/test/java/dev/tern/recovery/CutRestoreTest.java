package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.data.Erasure;
import dev.tern.core.directory.Topology;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.standby.StandbyGroup;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.trades.Merchant;
import dev.tern.testkit.trades.MerchantType;
import dev.tern.testkit.world.SimLinks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new cluster starts on one whole backup, as after a power cut. */
final class CutRestoreTest {
  private static final Request ANA = SingleProbeRef.Requests.look("ana");
  private static final Request BO = SingleProbeRef.Requests.look("bo");

  private final Drill drill = new Drill(1, "tern", 0, "east", "west", "south");
  @TempDir Path root;

  @Test
  void aTaskThatHadMadeItsFirstUpdateMakesItsSecond() {
    Request task = beginTask();
    Drill next = new Drill(2, "tern-2", 3, "south", "east", "west");

    assertThat(next.restore("east", backUp("all")).wholeCut()).isTrue();
    next.world.runForMs(30_000);

    assertThat(next.confirm("east", BO)).containsExactly(11L);
    assertThat(next.call("east", task).getFirst()).isInstanceOf(Answer.Confirmed.class);
    assertThat(next.confirm("east", ANA)).containsExactly(10L);
    assertThat(next.confirm("east", MultiProbeRef.Requests.append("lobby", 1, 0)))
        .containsExactly(12L, 1L);
  }

  @Test
  void withoutARegionForEachItAsksBeforeItLeavesATaskStuck() {
    beginTask();
    BackupFolder backup = backUp("all");
    Drill next = new Drill(2, "tern-2", 3, "east", "west");

    assertThatThrownBy(() -> next.restore("east", backup))
        .hasMessageContaining("has no region named south");
    next.rejoin("south");
    next.restore("east", backup);
    next.world.runForMs(30_000);

    assertThat(next.confirm("east", BO)).containsExactly(11L);
  }

  @Test
  void aTradeAndItsLettersEndOnce() {
    Merchants market = Merchants.open(drill);
    market.in("south").create("bo", Merchant.NOTARY);
    market.create("ana");
    drill.client("east").caller().call(Merchants.deal(1, 30, "ana", "bo"), _ -> {});
    drill.world.runUntil(() -> drill.cluster.count(HostStats.Event.TRADE_MADE) > 0, 2000);
    drill.silence("east", "south");
    drill.world.runForMs(500);

    Merchants next = Merchants.open(new Drill(2, "tern-2", 3, "east", "west", "south"));
    next.drill().restore("east", backUp("all"));
    next.drill().world.runForMs(20_000);

    assertThat(next.holdings("ana").gold()).isEqualTo(70);
    assertThat(next.holdings("bo").gold()).isEqualTo(130);
    assertThat(next.holdings(Merchant.NOTARY).attested()).containsExactly(1L, 1L);
  }

  @ParameterizedTest
  @CsvSource({"ana, bo", "bo, ana"})
  void aTraderWhosePartnerIsErasedIsNotHeldForEver(String erased, String other) {
    Merchants market = Merchants.open(drill);
    market.in("south").create("bo", Merchant.NOTARY);
    market.create("ana");
    drill.client("east").caller().call(Merchants.deal(1, 30, "ana", "bo"), _ -> {});
    drill.world.runUntil(() -> drill.cluster.count(HostStats.Event.TRADE_MADE) > 0, 2000);
    drill.silence("east", "south");
    drill.world.runForMs(500);
    BackupFolder backup = backUp("all");
    ErasureList list = drill.listBeside(backup);
    list.add(
        List.of(new Erasure(ActorId.of(MerchantType.INSTANCE.id(), erased), list.family(), 9)));

    Merchants next = Merchants.open(new Drill(2, "tern-2", 3, "east", "west", "south"));
    next.drill().heedingLists().restore("west", backup);
    next.drill().world.runForMs(60_000);

    next.confirm(Merchants.deal(2, 1, other, "cy"));
    next.drill().world.runForMs(10_000);
    ActorId trader = ActorId.of(MerchantType.INSTANCE.id(), other);
    byte[] unfinished = StoreKeys.outbox(StoreKeys.Role.HOME, trader);
    assertThat(next.drill().cluster.regions())
        .allSatisfy(it -> assertThat(it.store().keys(trader.shard(), unfinished)).isEmpty());
  }

  @Test
  void aReceiptIsConfirmedOnlyIfTheBackupHasItsUpdate() {
    drill.confirm("east", MultiProbeRef.Requests.append("lobby", 1, 0));
    drill.confirm("west", MultiProbeRef.Requests.look("lobby"));
    drill.silence("west", "east");
    String journaled = receiptOf(2);
    drill.world.runForMs(2000);
    BackupFolder backup = backUp("all");
    drill.world.runForMs(600_000);
    String tooLate = receiptOf(3);
    Drill next = new Drill(2, "tern-2", 3, "east", "west", "south");
    next.restore("east", backup);

    List<Answer> ofJournaled = new ArrayList<>();
    List<Answer> ofTooLate = new ArrayList<>();
    next.client("west").caller().inquire(journaled, ofJournaled::add);
    next.client("west").caller().inquire(tooLate, ofTooLate::add);
    next.world.runForMs(20_000);

    assertThat(ofJournaled.getLast()).isInstanceOf(Answer.Confirmed.class);
    assertThat(ofTooLate.getLast()).isInstanceOfAny(Answer.Rejected.class, Answer.Invalid.class);
    assertThat(next.confirm("east", MultiProbeRef.Requests.look("lobby"))).containsExactly(1L, 2L);
  }

  private String receiptOf(long tag) {
    Answer first = drill.call("west", MultiProbeRef.Requests.append("lobby", tag, 0)).getFirst();
    return requireNonNull(((Answer.Tentative) first).receipt()).token();
  }

  @Test
  void regionsKeepTheirIdsAndNamesTheirActorsAndNoEpochIsUsedAgain() {
    drill.confirm("west", SingleProbeRef.Requests.append("ana", 1, 0));
    int shard = ActorId.of(SingleProbeType.INSTANCE.id(), "ana").shard();
    Topology then = drill.cluster.directory().topology();
    Drill next = new Drill(2, "tern-2", 4, "north", "south", "west", "east");

    next.restore("east", backUp("all"));

    Topology now = next.cluster.directory().topology();
    assertThat(now.regions().subList(0, 3))
        .map(Topology.Region::name)
        .isEqualTo(then.regions().stream().map(Topology.Region::name).toList());
    assertThat(now.regions().getLast()).matches(it -> it.id() == 5 && it.name().equals("north"));
    assertThat(now.family()).isEqualTo(then.family()).isNotEqualTo(now.founderToken());
    assertThat(now.floor()).isGreaterThan(then.floor());
    assertThat(next.confirm("north", SingleProbeRef.Requests.append("ana", 2, 0)))
        .containsExactly(1L, 2L);
    assertThat(next.confirm("north", SingleProbeRef.Requests.append("bo", 3, 0)))
        .containsExactly(3L);
    assertThat(next.region("west").store().stored(shard).epoch())
        .isGreaterThan(StandbyGroup.EPOCHS_SKIPPED);
  }

  @Test
  void oneThatWasCutShortEndsOnlyWithTheSameBackup() {
    drill.confirm("west", SingleProbeRef.Requests.append("ana", 1, 0));
    BackupFolder first = backUp("first");
    drill.confirm("west", SingleProbeRef.Requests.append("ana", 2, 0));
    BackupFolder second = backUp("second");
    Drill next = new Drill(2, "tern-2", 3, "east", "west", "south");
    SimLinks.Cut cut = next.silence("east", "south");
    assertThatThrownBy(() -> next.restore("east", first)).hasMessageContaining("repeat");
    next.cluster.links().remove(cut);
    next.cluster.nodes().forEach(SimNode::losePower);
    next.cluster.nodes().forEach(SimNode::start);

    assertThatThrownBy(() -> next.restore("east", second))
        .hasMessageContaining("A restore from another backup was begun here");
    next.restore("east", first);

    assertThat(next.confirm("south", ANA)).containsExactly(1L);
    assertThatThrownBy(() -> next.restore("east", first)).hasMessageContaining("already");
  }

  @Test
  void aNewNodeThatIsDownDoesNotStopTheLoadOfALargeShard() {
    IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "p" + i)
        .filter(it -> ActorId.of(SingleProbeType.INSTANCE.id(), it).shard() == 7)
        .limit(24)
        .forEach(it -> drill.confirm("west", SingleProbeRef.Requests.append(it, 1, 600_000)));
    Drill next = new Drill(2, "tern-2", 3, "east", "west", "south");
    next.region("west").nodes().getLast().crash();

    assertThat(next.restore("east", backUp("all")).restored()).isEqualTo(24);
  }

  @Test
  void theSameBackupRestoresARegionThatTheNewClusterLoses() {
    drill.confirm("west", SingleProbeRef.Requests.append("ana", 1, 0));
    BackupFolder backup = backUp("all");
    drill.confirm("west", SingleProbeRef.Requests.append("ana", 2, 0));
    BackupFolder givenUp = backUp("later");
    Drill next = new Drill(2, "tern-2", 3, "east", "west", "south");
    next.restore("east", backup);
    next.region("west").destroy();
    next.declareLost("west");

    assertThatThrownBy(() -> next.restore("east", givenUp)).hasMessageContaining("another cluster");
    next.restore("east", backup);

    assertThat(next.confirm("south", ANA)).containsExactly(1L);
  }

  @Test
  void aPromotedRegionComesHomeAndOneThatWasLeavingLeaves() {
    drill.turnStandbysOn();
    drill.rejoin("north");
    drill.confirm("west", SingleProbeRef.Requests.append("ana", 1, 0));
    drill.world.runForMs(2000);
    drill.promote("west");
    // The region on whose machines the west now runs may not leave.
    Topology topology = drill.cluster.directory().topology();
    int north = topology.regions().getLast().id();
    String leaver = topology.guestsOf(north).isEmpty() ? "north" : "south";
    drill.confirm(leaver, SingleProbeRef.Requests.append("bo", 2, 0));
    drill
        .region(leaver)
        .nodes()
        .getFirst()
        .requestLeave(leaver.equals("north") ? "south" : "north");
    assertThat(
            drill.world.runUntil(() -> drill.region(leaver).is(Topology.Standing.LEAVING), 10_000))
        .isTrue();
    drill.world.runForMs(300);
    Drill next = new Drill(2, "tern-2", 4, "east", "west", "south", "north");

    next.restore("east", backUp("all"));

    assertThat(next.world.runUntil(() -> next.region(leaver).is(Topology.Standing.LEFT), 120_000))
        .isTrue();
    assertThat(next.confirm("east", ANA)).containsExactly(1L);
    assertThat(next.confirm("east", BO)).containsExactly(2L);
  }

  @Test
  void aDirectoryThatGoesBackToBeforeTheRestoreGivesNoNameAway() {
    drill.confirm("west", SingleProbeRef.Requests.append("ana", 1, 0));
    Drill next = new Drill(2, "tern-2", 3, "east", "west", "south");
    long waiting = next.world.nanos();
    next.restore("east", backUp("all"));

    next.cluster.directory().goBackTo(waiting);
    next.world.runForMs(20_000);

    assertThat(next.confirm("south", SingleProbeRef.Requests.append("ana", 2, 0)))
        .containsExactly(1L, 2L);
  }

  /** It has updated ana, and cannot reach bo. */
  private Request beginTask() {
    drill.confirm("west", ANA.withMoveHere());
    drill.confirm("south", BO.withMoveHere());
    drill.silence("west", "south");
    Request task =
        SingleProbeRef.Requests.relay("ana", 10, "bo", "lobby").withIdempotencyKey("once");
    drill.call("west", task);
    return task;
  }

  private BackupFolder backUp(String name) {
    return drill.backUpAtOnce(root.resolve(name));
  }
}
