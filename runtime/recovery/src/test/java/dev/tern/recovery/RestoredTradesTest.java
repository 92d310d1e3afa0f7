package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.ScanRange;
import dev.tern.core.data.StateReader;
import dev.tern.core.directory.Topology;
import dev.tern.core.effects.DeadLetter;
import dev.tern.core.effects.DeadLetterOrder;
import dev.tern.core.effects.DeadLetterOrder.Action;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.StateRestore;
import dev.tern.testkit.trades.Merchant;
import dev.tern.testkit.trades.Merchant.Leg;
import dev.tern.testkit.trades.MerchantRef;
import dev.tern.testkit.trades.MerchantType;
import dev.tern.testkit.world.SimLinks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup reads shards at different moments, and must hold each trade whole or not at all. */
final class RestoredTradesTest {
  private static final int MERCHANTS = 200;
  private static final int WEST = 0;
  private static final int EAST = 1;
  private static final int SOUTH = 2;

  /** A trade with this merchant has a record of nearly 2 KB. */
  private static final String LONG_KEY = "-".repeat(900);

  private static final ScanRange ALL =
      new ScanRange(MerchantType.INSTANCE.id(), new byte[0], true, new byte[0]);

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aBackupTakenAmidTradesConservesGold(long seed, @TempDir Path folder) {
    Drill drill = withMerchants(new Drill(seed, "tern", 0, "west", "east", "south"));
    Random random = new Random(seed);
    IntStream.range(0, MERCHANTS).forEach(i -> place(drill, drill.regionNames().get(i % 3), i));
    BackupFolder backup = new BackupFolder(folder.resolve("backup"));

    for (int i = 0; i < 500; i++) {
      trade(drill, random);
    }
    CompletableFuture<BackupManifest> taking = drill.beginBackup(backup);
    while (!taking.isDone()) {
      trade(drill, random);
    }

    // With one region for three it goes actor by actor, and lists the tasks that were running.
    Drill next = withMerchants(new Drill(seed, "tern-2", 3, "east"));
    next.acceptsLoss = true;
    next.restore("east", backup);
    List<Long> gains =
        IntStream.range(0, MERCHANTS)
            .mapToObj(i -> gold(next, "east", i) - Merchant.STARTING_GOLD)
            .toList();
    assertThat(gains).filteredOn(it -> it != 0).hasSizeGreaterThan(MERCHANTS / 4);
    assertThat(gains.stream().mapToLong(it -> it).sum()).isZero();
  }

  @Test
  void oneActorIsTakenBackPastATradeOnlyAtTheOperatorsWord() {
    Drill drill = withMerchants(new Drill(1, "tern", 0, "west", "east"));
    StateReader reader =
        new StateReader((call, then) -> drill.region("west").nodes().getFirst().call(call, then));
    List<ActorRow> states = new ArrayList<>();
    for (int deal = 1; deal <= 2; deal++) {
      drill.call(
          "west",
          MerchantRef.Requests.deal(
              "ana", deal, List.of(new Leg("ana", -1, 0), new Leg("bo", 1, 0))));
      drill.world.runForMs(2000);
      states.add(drill.await(reader.get(MerchantType.INSTANCE, "bo", true)));
    }
    StateRestore restore = new StateRestore(MerchantType.INSTANCE);
    ActorRow now = states.getLast();

    assertThatThrownBy(
            () -> drill.await(reader.call(restore.request(now, states.getFirst(), now.version()))))
        .hasMessageContaining("last with 'ana'");
    Request insisted =
        restore.request(now, states.getFirst(), now.version(), StateRestore.RefusedTrades.NONE);
    long restored = drill.await(reader.call(insisted)).version();
    assertThat(restored).matches(it -> it > now.version() && (it - now.version()) % 1_000_000 == 1);
    ActorRow back = drill.await(reader.get(MerchantType.INSTANCE, "bo", true));
    assertThatThrownBy(() -> drill.await(reader.call(restore.request(back, now, back.version()))))
        .hasMessageContaining("was put back past a trade");
    drill.call("west", MerchantRef.Requests.dealAlone("bo", 3));
    ActorRow later = drill.await(reader.get(MerchantType.INSTANCE, "bo", true));
    assertThat(drill.await(reader.call(restore.request(later, back, later.version()))).version())
        .as("a state from after the last trade, and after it was taken back")
        .isEqualTo(restored + 2);
  }

  @Test
  void aHoldThatIsAppliedAfterItWasReadIsAppliedInTheRestoreToo(@TempDir Path folder) {
    Drill drill = withMerchants(new Drill(1, "tern", 0, "west", "east", "south"));
    int voter =
        IntStream.iterate(1, i -> i + 1)
            .filter(i -> idOf(i).shard() == 0)
            .findFirst()
            .orElseThrow();
    place(drill, "south", 0);
    place(drill, "east", voter);
    drill
        .client("south")
        .caller()
        .call(
            MerchantRef.Requests.deal(
                "m0", 0, List.of(new Leg("m0", -30, 0), new Leg("m" + voter, 30, 0))),
            _ -> {});
    drill.world.runUntil(() -> drill.cluster.count(HostStats.Event.TRADE_MADE) > 0, 2000);
    SimLinks.Cut cut = drill.silence("south", "east");

    // The voter is read while it is held, and the coordinator once it has heard that it is no more.
    List<Runnable> scans = new ArrayList<>();
    drill.slowScan = new Drill.SlowRead(idOf(0), scans);
    BackupFolder backup = new BackupFolder(folder.resolve("backup"));
    CompletableFuture<BackupManifest> taking = drill.beginBackup(backup);
    assertThat(drill.world.runUntil(() -> !scans.isEmpty(), 60_000)).isTrue();
    drill.cluster.links().remove(cut);
    drill.world.runForMs(4000);
    assertThat(gold(drill, "east", voter)).isEqualTo(130);
    drill.slowScan = null;
    scans.forEach(Runnable::run);
    drill.await(taking);

    Drill next = withMerchants(new Drill(2, "tern-2", 3, "east"));
    next.restore("east", backup);
    assertThat(List.of(gold(next, "east", 0), gold(next, "east", voter)))
        .containsExactly(70L, 130L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReaderFindsAHeldPartIfItsTradeWasMade(boolean made, @TempDir Path folder) {
    Drill drill = withMerchants(new Drill(1, "tern", 0, "west", "east", "south"));
    drill.call("south", MerchantRef.Requests.dealAlone("m0", 1).withMoveHere());
    drill.call("east", MerchantRef.Requests.dealAlone("m1", 1).withMoveHere());
    long price = made ? 30 : 300;
    drill
        .client("south")
        .caller()
        .call(
            MerchantRef.Requests.deal(
                "m0", 0, List.of(new Leg("m0", -price, 0), new Leg("m1", price, 0))),
            _ -> {});
    var decision = made ? HostStats.Event.TRADE_MADE : HostStats.Event.TRADE_REJECTED;
    // The seller votes, and never hears the decision.
    drill
        .cluster
        .links()
        .add(
            (from, to) ->
                from.region().equals("south")
                    && to.region().equals("east")
                    && drill.cluster.count(decision) > 0);
    drill.world.runForMs(4000);
    assertThat(drill.call("east", MerchantRef.Requests.holdings("m1")).getFirst())
        .isInstanceOfSatisfying(
            Answer.Refused.class, it -> assertThat(it.reason()).contains("locked by a trade"));

    BackupReader reader = BackupReader.open(drill.backUp(folder.resolve("backup")));

    assertThat(List.of(gold(reader, 0), gold(reader, 1)))
        .isEqualTo(made ? List.of(70L, 130L) : List.of(100L, 100L));
    assertThat(reader.undecided(idOf(1).shard(), ALL)).isEmpty();
    BackupReader ofEast = BackupReader.open(drill.backUp(folder.resolve("east"), "east"));
    assertThat(ofEast.undecided(idOf(1).shard(), ALL)).containsExactly(idOf(1));
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, false"})
  void aRegionThatIsLostAmidTradesAndMovesLeavesNoneTorn(
      long seed, boolean hasBackup, @TempDir Path folder) {
    Drill drill = withMerchants(new Drill(seed, "tern", 0, "west", "east", "south"));
    Random random = new Random(seed);
    int merchants = 90;
    IntStream.range(0, merchants).forEach(i -> create(drill, drill.regionNames().get(i % 3), i));
    BackupFolder backup = drill.backUp(folder.resolve("backup"));
    for (int deal = 1; deal <= 300; deal++) {
      int[] three = random.ints(0, merchants).distinct().limit(3).toArray();
      var caller = drill.client(drill.regionNames().get(random.nextInt(3))).caller();
      caller.call(deal(deal, 1, three), _ -> {});
      if (deal % 5 == 0) {
        caller.call(MerchantRef.Requests.holdings("m" + three[1]).withMoveHere(), _ -> {});
      }
      if (deal == 280) {
        // Of two voters, only one will hear the decision.
        drill.silence("south", "east");
      }
      drill.world.runForMs(25);
    }

    lose(drill, "south");
    BackupFolder[] backups = hasBackup ? new BackupFolder[] {backup} : new BackupFolder[0];
    CompletableFuture<?> overtaken = drill.beginRestore("west", backups);
    drill.world.runUntil(() -> drill.restoreProgress.contains("512 of 1024 shards"), 60_000);
    assertThat(overtaken).isNotDone();
    drill.restore("west", backups);

    Map<Long, Long> partsByDeal =
        IntStream.range(0, merchants)
            .boxed()
            .flatMap(i -> holdings(drill, "west", "m" + i).deals().stream())
            .filter(deal -> deal > 0)
            .collect(Collectors.groupingBy(deal -> deal, Collectors.counting()));
    assertThat(partsByDeal.values()).hasSizeGreaterThan(50).containsOnly(3L);
    assertThat(drill.restoreProgress).anyMatch(it -> it.endsWith("is run again."));
  }

  @Test
  void aVoterThatNeverHeardALostCoordinatorFollowsOneThatDid(@TempDir Path folder) {
    Drill drill = withOneInEachRegion();
    BackupFolder backup = drill.backUp(folder.resolve("backup"));
    decideUnheardInEast(drill, deal(1, 30, SOUTH, EAST, WEST));

    lose(drill, "south");
    drill.restore("west", backup);

    assertThat(golds(drill)).containsExactly(130L, 130L, 40L);
  }

  @Test
  void soItDoesIfTheCoordinatorLacksMoreTradesThanItIsGivenAgain(@TempDir Path folder) {
    Drill drill = withOneInEachRegion();
    Merchants south = new Merchants(drill, "south");
    new Merchants(drill, "west").create(LONG_KEY);
    BackupFolder backup = drill.backUp(folder.resolve("backup"));
    IntStream.range(0, 350)
        .forEach(_ -> south.confirm(Merchants.deal(0, 0, "m" + SOUTH, LONG_KEY)));
    decideUnheardInEast(drill, deal(1, 30, SOUTH, EAST, WEST));

    lose(drill, "south");
    assertThatThrownBy(() -> drill.restore("west", backup))
        .hasMessageStartingWith("'m2' would lack its parts of")
        .hasMessageContaining("--accept-data-loss");
    assertThat(drill.restoreProgress).noneMatch(it -> it.startsWith("Trade"));
    drill.acceptsLoss = true;
    drill.restore("west", backup);

    assertThat(drill.restoreProgress).anyMatch(it -> it.endsWith("mend it by hand."));
    assertThat(golds(drill)).containsExactly(130L, 130L, 40L);
  }

  @Test
  void recordsThatWentAheadToALeaverReachItsHeir() {
    Drill drill = withOneInEachRegion();
    Merchants south = new Merchants(drill, "south");
    south.create(LONG_KEY);
    int trades = 1300;
    IntStream.range(0, trades)
        .forEach(_ -> south.confirm(Merchants.deal(0, 0, "m" + SOUTH, LONG_KEY)));
    drill.world.runForMs(10_000);
    Function<String, List<byte[]>> rows =
        region ->
            drill.region(region).store().keys(idOf(SOUTH).shard(), StoreKeys.trades(idOf(SOUTH)));
    ToIntFunction<String> records =
        region -> (int) rows.apply(region).stream().filter(not(StoreKeys::isTaskPartner)).count();

    drill
        .client("east")
        .caller()
        .call(MerchantRef.Requests.holdings("m" + SOUTH).withMoveHere(), _ -> {});
    assertThat(drill.world.runUntil(() -> records.applyAsInt("east") > 0, 10_000)).isTrue();
    SimLinks.Cut cut = drill.silence("south", "east");
    drill.region("east").nodes().getFirst().requestLeave("west");
    drill.world.runForMs(5000);
    drill.cluster.links().remove(cut);
    assertThat(drill.world.runUntil(() -> drill.region("east").is(Topology.Standing.LEFT), 60_000))
        .isTrue();
    drill.world.runForMs(20_000);

    assertThat(records.applyAsInt("east")).isLessThan(trades);
    assertThat(records.applyAsInt("west")).isEqualTo(trades);
    assertThat(rows.apply("west"))
        .filteredOn(StoreKeys::isTaskPartner)
        .singleElement()
        .matches(StoreKeys::isRegionContact);
  }

  @Test
  void aVoterIsFreedIfOnlyItsLostCoordinatorKnewTheDecision() {
    Drill drill = withOneInEachRegion();
    decideUnheardInEast(drill, deal(1, 30, SOUTH, EAST));

    lose(drill, "south");
    drill.restore("west");

    assertThat(golds(drill)).containsOnly(100L);
  }

  @Test
  void aRestoredHoldIsAppliedThoughItsCoordinatorHasForgottenIt(@TempDir Path folder) {
    Drill drill = withOneInEachRegion();
    SimLinks.Cut cut = decideUnheardInEast(drill, deal(1, 30, SOUTH, EAST));
    BackupFolder backup = drill.backUp(folder.resolve("backup"));
    drill.cluster.links().remove(cut);
    drill.world.runForMs(5000);
    confirm(drill, deal(2, 130, EAST, WEST));

    lose(drill, "east");
    drill.restore("west", backup);

    assertThat(golds(drill)).containsExactly(230L, 0L, 70L);
    assertThat(holdings(drill, "west", Merchant.NOTARY).attested())
        .containsExactlyInAnyOrder(1L, 1L, 2L, 2L);
  }

  @Test
  void aPartIsRunAgainOnlyInTheRestoresThatLackIt(@TempDir Path folder) {
    Drill drill = withOneInEachRegion();
    BackupFolder before = drill.backUp(folder.resolve("before"));
    confirm(drill, deal(1, 30, SOUTH, EAST));
    lose(drill, "south");
    drill.rejoin("south");
    drill.restore("west", before);
    BackupFolder after = drill.backUp(folder.resolve("after"), "south");

    // Only the actor whose part was run again now has a record of the trade.
    lose(drill, "east");
    drill.restore("west", before);
    lose(drill, "south");
    drill.restore("west", before, after);

    assertThat(golds(drill)).containsExactly(100L, 130L, 70L);
  }

  @Test
  void aPartThatNoLongerFitsIsADeadLetterThatCanBeRetried(@TempDir Path folder) {
    Drill drill = withOneInEachRegion();
    int neighbour = 3;
    create(drill, "south", neighbour);
    BackupFolder backup = drill.backUp(folder.resolve("backup"));
    confirm(drill, deal(1, 50, neighbour, SOUTH));
    confirm(drill, deal(2, 150, SOUTH, EAST));

    lose(drill, "south");
    drill.restore("west", backup);

    assertThat(drill.restoreProgress)
        .filteredOn(it -> it.startsWith("Trade"))
        .singleElement()
        .asString()
        .endsWith("of 'm2', 'm1': the part of 'm2' is run again.");
    assertThat(order(drill, Action.LIST).letters())
        .extracting(DeadLetter::cause)
        .containsExactly(DeadLetter.Cause.RESTORED);
    confirm(drill, deal(3, 50, WEST, SOUTH));
    assertThat(order(drill, Action.RETRY).letters()).isEmpty();
    assertThat(golds(drill)).containsExactly(50L, 250L, 0L);
  }

  @Test
  void suchAPartStaysListedForAsLongAsItsRetryIsRejected(@TempDir Path folder) {
    Drill drill = withOneInEachRegion();
    int neighbour = 3;
    create(drill, "south", neighbour);
    BackupFolder backup = drill.backUp(folder.resolve("backup"));
    confirm(drill, deal(1, 50, neighbour, SOUTH));
    confirm(drill, deal(2, 150, SOUTH, EAST));
    lose(drill, "south");
    drill.restore("west", backup);

    for (int deal = 3; deal <= 4; deal++) {
      order(drill, Action.RETRY);
      assertThat(order(drill, Action.LIST).letters())
          .extracting(DeadLetter::cause)
          .containsExactly(DeadLetter.Cause.RESTORED);
      confirm(drill, deal(deal, 25, WEST, SOUTH));
    }
    order(drill, Action.RETRY);

    assertThat(order(drill, Action.LIST).letters()).isEmpty();
    assertThat(golds(drill)).containsExactly(50L, 250L, 0L);
  }

  @Test
  void aRecordMovesWithItsActor(@TempDir Path folder) {
    Drill drill = withOneInEachRegion();
    int neighbour = 3;
    create(drill, "south", neighbour);
    BackupFolder backup = drill.backUp(folder.resolve("backup"));
    confirm(drill, deal(1, 50, neighbour, SOUTH));
    Request move = MerchantRef.Requests.holdings("m" + neighbour).withMoveHere();
    drill.world.runForMs(10_000);
    confirm(drill, move);

    lose(drill, "south");
    drill.restore("west", backup);

    assertThat(List.of(gold(drill, "west", neighbour), gold(drill, "west", SOUTH)))
        .containsExactly(50L, 150L);
  }

  private static Drill withOneInEachRegion() {
    Drill drill = withMerchants(new Drill(1, "tern", 0, "west", "east", "south"));
    IntStream.of(WEST, EAST, SOUTH).forEach(i -> create(drill, drill.regionNames().get(i), i));
    drill.call("west", MerchantRef.Requests.dealAlone(Merchant.NOTARY, 0).withMoveHere());
    return drill;
  }

  /** The first merchant pays each of the others. */
  private static Request deal(long number, long price, int... merchants) {
    List<Leg> legs =
        IntStream.of(merchants)
            .mapToObj(
                it ->
                    new Leg(
                        "m" + it, it == merchants[0] ? price * (1 - merchants.length) : price, 0))
            .toList();
    return MerchantRef.Requests.deal(legs.getFirst().merchant(), number, legs);
  }

  private static void confirm(Drill drill, Request deal) {
    assertThat(drill.call("west", deal).getFirst()).isInstanceOf(Answer.Confirmed.class);
    drill.world.runForMs(2000);
  }

  private static SimLinks.Cut decideUnheardInEast(Drill drill, Request deal) {
    long madeBefore = drill.cluster.count(HostStats.Event.TRADE_MADE);
    SimLinks.Cut cut =
        (from, to) ->
            from.region().equals("south")
                && to.region().equals("east")
                && drill.cluster.count(HostStats.Event.TRADE_MADE) > madeBefore;
    drill.cluster.links().add(cut);
    drill.client("south").caller().call(deal, _ -> {});
    drill.world.runForMs(4000);
    assertThat(drill.call("east", MerchantRef.Requests.holdings("m" + EAST)).getFirst())
        .isInstanceOf(Answer.Refused.class);
    return cut;
  }

  private static void lose(Drill drill, String region) {
    drill.await(drill.powerOff(region));
    drill.declareLost(region);
  }

  private static DeadLetterOrder.Report order(Drill drill, Action action) {
    List<Answer> answers = new ArrayList<>();
    Request order =
        new DeadLetterOrder(action, 0, Long.MAX_VALUE)
            .toRequest(MerchantType.INSTANCE, "m" + SOUTH);
    drill.region("west").nodes().getFirst().call(order, answers::add);
    drill.world.runForMs(3000);
    return DeadLetterOrder.Report.of(
        requireNonNull(((Answer.Confirmed) answers.getLast()).result()));
  }

  private static void create(Drill drill, String region, int merchant) {
    drill.call(region, MerchantRef.Requests.dealAlone("m" + merchant, 0).withMoveHere());
  }

  private static List<Long> golds(Drill drill) {
    return IntStream.of(WEST, EAST, SOUTH).mapToObj(i -> gold(drill, "west", i)).toList();
  }

  private static ActorId idOf(int merchant) {
    return ActorId.of(MerchantType.INSTANCE.id(), "m" + merchant);
  }

  private static void trade(Drill drill, Random random) {
    int buyer = random.nextInt(MERCHANTS);
    long price = random.nextInt(1, 20);
    List<Leg> legs =
        List.of(
            new Leg("m" + buyer, -price, 0), new Leg("m" + random.nextInt(MERCHANTS), price, 0));
    drill
        .client(drill.regionNames().get(buyer % 3))
        .caller()
        .call(MerchantRef.Requests.deal("m" + buyer, 0, legs), _ -> {});
    drill.world.runForMs(4);
  }

  private static void place(Drill drill, String region, int merchant) {
    drill.call(region, MerchantRef.Requests.holdings("m" + merchant).withMoveHere());
  }

  private static long gold(Drill drill, String region, int merchant) {
    return holdings(drill, region, "m" + merchant).gold();
  }

  private static Merchant.Holdings holdings(Drill drill, String region, String merchant) {
    Answer answer = drill.call(region, MerchantRef.Requests.holdings(merchant)).getFirst();
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return MerchantType.HOLDINGS.decode(requireNonNull(((Answer.Confirmed) answer).result()));
  }

  private static long gold(BackupReader reader, int merchant) {
    ActorId id = idOf(merchant);
    return reader.rows(id.shard(), ALL).stream()
        .filter(it -> it.actor().equals(id))
        .mapToLong(it -> MerchantType.INSTANCE.readState(new Input(it.state())).holdings().gold())
        .sum();
  }

  private static Drill withMerchants(Drill drill) {
    return Merchants.open(drill).drill();
  }
}
