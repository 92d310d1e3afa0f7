package dev.tern.recovery;

import static dev.tern.recovery.Merchants.deal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.testkit.trades.Merchant;
import dev.tern.testkit.trades.MerchantRef;
import dev.tern.testkit.world.SimLinks;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Much changes in an actor while its version stays. The backup that is named as newer wins. */
final class BackupOrderTest {
  private final Drill drill = new Drill(1, "tern", 0, "west", "east", "south");
  private final Merchants market = Merchants.open(drill);
  @TempDir Path parent;

  @Test
  void aLetterThatPassedBetweenTwoWholeBackupsHasOneTurn() {
    market.in("east").create(Merchant.NOTARY);
    market.create("ana", "bo");
    SimLinks.Cut cut = drill.silence("west", "east");
    market.confirm(deal(1, 10, "ana", "bo"));
    drill.world.runForMs(30_000);
    BackupFolder earlier = dated(2000, drill.backUpAtOnce(parent.resolve("earlier")));
    drill.cluster.links().remove(cut);
    drill.world.runForMs(20_000);
    market.confirm(MerchantRef.Requests.dealAlone(Merchant.NOTARY, 0));
    BackupFolder later = dated(1000, drill.backUp(parent.resolve("later")));

    Merchants next = Merchants.open(new Drill(2, "tern-2", 3, "west"));
    assertThatThrownBy(() -> next.drill().restore("west", earlier, later))
        .hasMessageContaining("is dated before it");
    next.drill().choices = Restore::ignoringDates;
    next.drill().restore("west", earlier, later);
    next.drill().world.runForMs(10_000);

    assertThat(next.holdings(Merchant.NOTARY).attested()).containsExactly(1L, 1L);
  }

  @Test
  void aRejectionBetweenTwoBackupsOfALostRegionStands() {
    Merchants south = market.in("south");
    south.create("ana");
    market.create("bo");
    BackupFolder earlier = dated(2000, drill.backUp(parent.resolve("earlier"), "south"));
    Request tooDear = deal(1, -150, "ana", "bo").withIdempotencyKey("once");
    assertThat(drill.call("south", tooDear).getFirst()).isInstanceOf(Answer.Rejected.class);
    drill.world.runForMs(2000);
    BackupFolder later = dated(1000, drill.backUp(parent.resolve("later"), "south"));
    market.confirm(deal(2, 100, "cy", "bo"));
    market.lose("south");

    drill.choices = Restore::ignoringDates;
    drill.restore("west", earlier, later);

    assertThat(drill.call("west", tooDear).getFirst()).isInstanceOf(Answer.Rejected.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupThatARestoreWentWithoutStillServesAnActorThatHadMovedAway(boolean wasTheLater) {
    BackupFolder first = drill.backUp(parent.resolve("first"), "south");
    market.in("south").create("ana");
    market.confirm(MerchantRef.Requests.dealAlone("ana", 1));
    drill.rejoin("north");
    BackupFolder whole = drill.backUp(parent.resolve("whole"));
    market.in("north").create("ana");
    market.holdings("ana");
    BackupFolder used = wasTheLater ? first : drill.backUp(parent.resolve("last"), "south");
    market.lose("south");
    drill.restore("west", used);

    market.lose("north");
    drill.restore("west", wasTheLater ? used : whole, wasTheLater ? whole : used);

    assertThat(market.deals("ana")).containsExactly(1L);
  }

  /** The backup as it would be had its machine's clock been so far ahead. */
  private static BackupFolder dated(long aheadS, BackupFolder backup) {
    BackupManifest was = backup.describe();
    assertThat(backup.path().resolve("manifest").toFile().delete()).isTrue();
    backup.finish(
        new BackupManifest(
            was.format(),
            was.layout(),
            was.cluster(),
            was.startedAt().plusSeconds(aheadS),
            was.topology(),
            was.regions(),
            was.actors(),
            was.inTransit(),
            was.digests(),
            was.stopped(),
            was.unshipped(),
            was.untrusted(),
            was.cut(),
            was.cutNumber(),
            was.disks()));
    return backup;
  }
}
