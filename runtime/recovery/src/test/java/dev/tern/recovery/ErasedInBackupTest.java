package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.data.Erasure;
import dev.tern.core.data.ErasureStep;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.CoinJarType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.trades.Merchant;
import dev.tern.testkit.trades.MerchantRef;
import dev.tern.testkit.trades.MerchantType;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Actors are erased after a backup. */
final class ErasedInBackupTest {
  private final Drill drill = new Drill(1, "tern", 0, "east", "west", "south");
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"east west south", "east west"})
  void aTradeOfTwoWhoAreNotErasedStaysWhole(String regions) {
    Merchants market = Merchants.open(drill);
    market.create("ana", Merchant.NOTARY);
    market.in("west").create("bo");
    market.in("south").create("cy");
    List<Merchant.Leg> legs =
        List.of(
            new Merchant.Leg("ana", 0, 0),
            new Merchant.Leg("bo", 30, 0),
            new Merchant.Leg("cy", -30, 0));
    drill.client("east").caller().call(MerchantRef.Requests.deal("ana", 1, legs), _ -> {});
    drill.world.runUntil(() -> drill.cluster.count(HostStats.Event.TRADE_MADE) > 0, 2000);
    drill.silence("east", "south");
    drill.world.runForMs(500);
    BackupFolder backup = drill.backUpAtOnce(root.resolve("all"));
    listAna(backup, MerchantType.INSTANCE);

    Merchants next = Merchants.open(new Drill(2, "tern-2", 3, regions.split(" ")));
    next.drill().acceptsLoss = !regions.contains("south");
    next.drill().heedingLists().restore("west", backup);
    next.drill().world.runForMs(60_000);

    assertThat(List.of(next.holdings("bo").gold(), next.holdings("cy").gold()))
        .containsExactly(130L, 70L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"east west south", "east west"})
  void itsLettersToOthersArriveAndItsTasksAreNamed(String regions) {
    withJars(drill);
    drill.call("east", CoinJarRef.Requests.note("ana", 0).withMoveHere());
    drill.call("south", CoinJarRef.Requests.note("bo", 0).withMoveHere());
    drill.silence("east", "south");
    drill.call("east", CoinJarRef.Requests.give("ana", 1, "bo"));
    drill.call("east", CoinJarRef.Requests.pay("ana", 2, "ana", "bo"));
    BackupFolder backup = drill.backUpAtOnce(root.resolve("all"));
    listAna(backup, CoinJarType.INSTANCE);

    Drill next = withJars(new Drill(2, "tern-2", 3, regions.split(" ")));
    next.acceptsLoss = !regions.contains("south");
    next.heedingLists().restore("west", backup);
    next.world.runForMs(60_000);

    var tags = (Answer.Confirmed) next.call("west", CoinJarRef.Requests.tags("bo")).getFirst();
    assertThat(CoinJarType.TAGS.decode(requireNonNull(tags.result()))).containsExactly(0, 1);
    assertThat(next.restoreProgress).filteredOn(it -> it.contains("task that 'ana'")).hasSize(1);
    assertThat(next.await(ErasureStep.take(next.reader(), CoinJarType.INSTANCE, "ana")).left())
        .isEmpty();
  }

  /** The key names the second id after the backup's. A region gets that at once, or joins later. */
  @ParameterizedTest
  @ValueSource(strings = {"east west south far near", "east west south far", "east west", "east"})
  void anErasedKeyOfARegionThatJoinedAfterTheBackupTakesNoCall(String regions) {
    BackupFolder backup = drill.backUpAtOnce(root.resolve("all"));
    drill.rejoin("far");
    drill.rejoin("near");
    String key = drill.client("near").caller().mintKey();
    drill.confirm("near", SingleProbeRef.Requests.append(key, 1, 0));
    drill.listBeside(backup).add(List.of(drill.erase(SingleProbeType.INSTANCE, key)));

    Drill next = new Drill(2, "tern-2", 3, regions.split(" ")).heedingLists();
    next.restore("east", backup);
    next.rejoin("north");

    assertThat(next.regionNames())
        .map(region -> next.call(region, SingleProbeRef.Requests.append(key, 2, 0)).getLast())
        .hasOnlyElementsOfType(Answer.Rejected.class);
  }

  private void listAna(BackupFolder backup, ActorType<?> type) {
    ErasureList list = drill.listBeside(backup);
    list.add(List.of(new Erasure(ActorId.of(type.id(), "ana"), list.family(), 9)));
  }

  private static Drill withJars(Drill in) {
    in.deploy(CoinJarType.INSTANCE);
    return in;
  }
}
