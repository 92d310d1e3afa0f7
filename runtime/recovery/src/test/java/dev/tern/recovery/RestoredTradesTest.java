package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.core.ActorId;
import dev.tern.core.Catalog;
import dev.tern.core.data.ScanRange;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.trades.Merchant;
import dev.tern.testkit.trades.Merchant.Leg;
import dev.tern.testkit.trades.MerchantRef;
import dev.tern.testkit.trades.MerchantType;
import dev.tern.testkit.world.SimLinks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup reads shards at different moments, and must hold each trade whole or not at all. */
final class RestoredTradesTest {
  private static final int MERCHANTS = 200;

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

    Drill next = withMerchants(new Drill(seed, "tern-2", 3, "east"));
    next.restore("east", backup);
    List<Long> gains =
        IntStream.range(0, MERCHANTS)
            .mapToObj(i -> gold(next, "east", i) - Merchant.STARTING_GOLD)
            .toList();
    assertThat(gains).filteredOn(it -> it != 0).hasSizeGreaterThan(MERCHANTS / 4);
    assertThat(gains.stream().mapToLong(it -> it).sum()).isZero();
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
    Answer answer = drill.call(region, MerchantRef.Requests.holdings("m" + merchant)).getFirst();
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return MerchantType.HOLDINGS
        .decode(requireNonNull(((Answer.Confirmed) answer).result()))
        .gold();
  }

  private static long gold(BackupReader reader, int merchant) {
    ActorId id = idOf(merchant);
    return reader
        .rows(id.shard(), new ScanRange(id.type(), new byte[0], true, new byte[0]))
        .stream()
        .filter(it -> it.actor().equals(id))
        .mapToLong(it -> MerchantType.INSTANCE.readState(new Input(it.state())).holdings().gold())
        .sum();
  }

  private static Drill withMerchants(Drill drill) {
    drill.cluster.deployUnchecked(new Catalog(List.of(MerchantType.INSTANCE)));
    drill.cluster.nodes().forEach(SimNode::crash);
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
    return drill;
  }
}
