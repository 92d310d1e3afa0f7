package dev.tern.recovery;

import static dev.tern.recovery.Merchants.deal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.core.data.ActorRow;
import dev.tern.core.data.ScanRange;
import dev.tern.core.data.StateReader;
import dev.tern.core.state.StateRestore;
import dev.tern.testkit.trades.Merchant;
import dev.tern.testkit.trades.MerchantType;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A region goes on confirming while it is cut off, and is then promoted. Its old disks have higher
 * versions than its new site, and trades and letters that the cluster has given up.
 */
final class GivenUpSiteTest {
  private final Drill drill = new Drill(1, "tern", 0, "west", "east", "south", "north");
  private final Merchants market = Merchants.open(drill);
  private final Merchants south = market.in("south");
  @TempDir Path parent;
  private BackupFolder before;
  private BackupFolder oldSite;

  private void promoteAfterACut(boolean savedWhileItRuns) {
    drill.turnStandbysOn();
    south.create("ana", "bo", "cy", Merchant.NOTARY);
    market.create("wes");
    before = drill.backUp(parent.resolve("before"));
    south.confirm(deal(1, 10, "ana", "bo"));
    drill.world.runForMs(5000);
    drill.cutOff("south");
    LongStream.of(11, 12, 13).forEach(it -> south.confirm(deal(it, 10, "ana", "bo")));
    oldSite = new BackupFolder(parent.resolve("old-site"));
    if (savedWhileItRuns) {
      drill.await(Backup.take(drill.envoyIn("south"), "tern", List.of("south"), oldSite, _ -> {}));
    } else {
      StoppedBackup.take(drill.region("south").store().asStopped(), "tern", Instant.EPOCH, oldSite);
    }
    drill.promote("south");
    south.confirm(deal(2, 1, "ana", "wes"));
    drill.world.runForMs(5000);
  }

  @Test
  void aWholeBackupFromAfterThePromotionIsAllThatCounts() {
    promoteAfterACut(true);
    BackupFolder since = drill.backUp(parent.resolve("since"));

    Merchants next = Merchants.open(new Drill(2, "tern-2", 4, "west"));
    next.drill().restore("west", before, oldSite, since);

    assertThat(next.deals("ana")).containsExactly(1L, 2L);
    assertThat(next.deals("bo")).containsExactly(1L);
    assertThat(next.holdings(Merchant.NOTARY).attested()).containsExactly(1L, 1L, 2L, 2L);
    assertThat(next.drill().restoreProgress)
        .anyMatch(it -> it.startsWith("Leaving out " + oldSite.path()));
  }

  @Test
  void theLossOfAnotherRegionBringsBackNoTradeThatWasGivenUp() {
    promoteAfterACut(false);
    String far = bystander();
    market.in(far).create("bo");
    drill.world.runForMs(5000);
    BackupFolder since = drill.backUp(parent.resolve("since"), far);
    market.lose(far);
    assertThatThrownBy(() -> drill.restore("west", before, oldSite, since))
        .hasMessageContaining("may hold updates that the promotion of south gave up");

    drill.acceptsLoss = true;
    drill.restore("west", before, oldSite, since);

    assertThat(market.deals("ana")).containsExactly(1L, 2L);
    assertThat(market.deals("bo")).containsExactly(1L);
    assertThat(drill.restoreProgress).noneMatch(it -> it.startsWith("Trade"));
  }

  @Test
  void withNoLaterBackupTheOldSiteNeedsAWordAndEachTornTradeIsNamed() {
    promoteAfterACut(false);
    market.create("bo");
    drill.world.runForMs(5000);
    BackupFolder others = drill.backUp(parent.resolve("others"), "west", "east", "north");
    Merchants next = Merchants.open(new Drill(2, "tern-2", 4, "west"));
    assertThatThrownBy(() -> next.drill().restore("west", before, oldSite, others))
        .hasMessageContaining(
            oldSite.path() + " may hold updates that the promotion of south gave up");

    next.drill().acceptsLoss = true;
    next.drill().restore("west", before, oldSite, others);

    assertThat(next.deals("ana")).containsExactly(1L, 11L, 12L, 13L);
    assertThat(next.deals("bo")).containsExactly(1L);
    assertThat(next.deals("wes")).containsExactly(2L);
    String ofBo = "'ana', 'bo': the part of 'bo' may be missing; check it by hand.";
    assertThat(next.drill().restoreProgress)
        .filteredOn(it -> it.startsWith("Trade"))
        .map(it -> it.substring(it.indexOf('\'')))
        .containsExactlyInAnyOrder(
            ofBo, ofBo, ofBo, "'ana', 'wes': the part of 'ana' may be missing; check it by hand.");
  }

  @Test
  void oneActorIsNotPutBackPastATradeWhoseVersionTheOldSiteHadUsed() {
    promoteAfterACut(false);
    StateReader reader =
        new StateReader((call, then) -> drill.region("west").nodes().getFirst().call(call, then));
    ActorRow now = drill.await(reader.get(MerchantType.INSTANCE, "ana", true));
    ScanRange ana = new ScanRange(now.actor().type(), "ana".getBytes(UTF_8), true, new byte[0]);
    ActorRow givenUp = BackupReader.open(oldSite).rows(now.actor().shard(), ana).getFirst();
    ActorRow since =
        BackupReader.open(drill.backUp(parent.resolve("since")))
            .rows(now.actor().shard(), ana)
            .getFirst();
    StateRestore restore = new StateRestore(MerchantType.INSTANCE);

    assertThatThrownBy(() -> drill.await(reader.call(restore.request(now, givenUp, now.version()))))
        .hasMessageContaining("last with 'wes'");
    assertThat(drill.await(reader.call(restore.request(now, since, now.version()))).version())
        .matches(it -> it > now.version() && (it - now.version()) % 1_000_000 == 1);
  }

  /** A region on whose machines neither the operator nor the promoted region is. */
  private String bystander() {
    return drill.region("south").machines().name().equals("east") ? "north" : "east";
  }
}
