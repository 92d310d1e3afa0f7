package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.shard.TradeRows;
import dev.tern.core.trade.TradeRecord;
import dev.tern.testkit.trades.Merchant;
import dev.tern.testkit.trades.MerchantType;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Actors that have more trades than there is room for, in their records or in a restore. */
final class FullTradeRecordsTest {
  private static final ActorId SELLER = ActorId.of(MerchantType.INSTANCE.id(), "seller");
  private static final long MINUTE_MS = 60_000;

  @TempDir Path folder;

  @Test
  void aRestoreIsRefusedUntilItHasABackupFromAfterTheDroppedRecords() {
    Merchants east = open();
    Drill drill = east.drill();
    BackupFolder early = backUpAndDropARecord(east);
    BackupFolder late = drill.backUp(folder.resolve("late"));
    east.lose("south");

    assertThatThrownBy(() -> drill.restore("east", early))
        .hasMessageStartingWith("'seller' has records of only its last 65536 trades")
        .hasMessageContaining("--accept-data-loss");
    drill.restore("east", early, late);

    assertThat(east.deals("buyer")).containsExactly(1L);
    assertThat(drill.restoreProgress).noneMatch(it -> it.contains("has records of only"));
  }

  @Test
  void oneThatAcceptsTheLossStillNamesTheActor() {
    Merchants east = open();
    Drill drill = east.drill();
    BackupFolder early = backUpAndDropARecord(east);
    east.lose("south");
    drill.acceptsLoss = true;

    drill.restore("east", early);

    assertThat(drill.restoreProgress).anyMatch(it -> it.startsWith("'seller' has records of only"));
  }

  @Test
  void aPartThatIsTooLargeToRunAgainMattersOnlyIfTheBackupLacksIt() {
    Merchants east = open();
    Drill drill = east.drill();
    String buyer = "b".repeat(1020);
    east.in("south").create(buyer);
    BackupFolder early = drill.backUp(folder.resolve("early"));
    east.confirm(Merchants.deal(1, 30, "seller", buyer));
    drill.world.runForMs(5000);
    BackupFolder late = drill.backUp(folder.resolve("late"));
    east.lose("south");

    assertThatThrownBy(() -> drill.restore("east", early))
        .hasMessageContaining("would lack its parts of 1 trades");
    drill.restore("east", late);

    assertThat(east.deals(buyer)).containsExactly(1L);
  }

  /** Trade n began in minute n. A backup has the first records, and the survivor its last. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, 0, false",
    "0, 1, 0, true",
    "5, 5, 0, false",
    "5, 6, 5, true",
    "0, 6, 6, true",
    "0, 6, 8, false"
  })
  void onlyARecordThatIsNowhereAndMayBeNewerThanTheBackupCounts(
      int backedUp, int dropped, int backupMinute, boolean named) {
    RecordGaps gaps = new RecordGaps();
    IntStream.concat(
            IntStream.rangeClosed(1, backedUp),
            IntStream.rangeClosed(dropped + 1, dropped + TradeRows.MOST_OF_AN_ACTOR))
        .forEach(it -> gaps.add(SELLER, it, new TradeRecord(it, List.of(), it * MINUTE_MS)));

    assertThat(gaps.since(Instant.ofEpochMilli(backupMinute * MINUTE_MS))).hasSize(named ? 1 : 0);
  }

  private BackupFolder backUpAndDropARecord(Merchants east) {
    Drill drill = east.drill();
    east.in("south").create("buyer");
    BackupFolder early = drill.backUp(folder.resolve("early"));
    east.confirm(Merchants.deal(1, 30, "buyer", "seller"));
    drill.world.runForMs(5000);
    overwriteSellersFirstRecord(drill);
    drill.world.runForMs(15_000);
    return early;
  }

  private static Merchants open() {
    Merchants east = Merchants.open(new Drill(1, "tern", 0, "east", "west", "south"));
    east.create("seller", Merchant.NOTARY);
    return east;
  }

  /** As the trade does that comes a full set later. */
  private static void overwriteSellersFirstRecord(Drill drill) {
    long number = TradeRows.MOST_OF_AN_ACTOR + 1;
    TradeRecord trade = new TradeRecord(number, List.of(), drill.envoyIn("east").loop().wallMs());
    StoredOutcome row = new StoredOutcome(0, 0, new Answer.Confirmed(number, trade.toBytes()));
    drill
        .region("east")
        .store()
        .poke(SELLER.shard(), StoreKeys.trade(SELLER, number), row.toBytes());
  }
}
