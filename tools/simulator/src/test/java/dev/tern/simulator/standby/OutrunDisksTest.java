package dev.tern.simulator.standby;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.directory.Topology;
import dev.tern.recovery.BackupFolder;
import dev.tern.recovery.Promotion;
import dev.tern.recovery.Restore;
import dev.tern.recovery.RestoreAccount;
import dev.tern.recovery.StoppedBackup;
import dev.tern.simulator.recovery.MemoryBackupFiles;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.CoinJarType;
import dev.tern.testkit.world.SimGroupLog;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A region that was cut off has left disks whose logs no longer reach back to its standby. */
final class OutrunDisksTest {
  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);
  private final SimRegion home = start("home");
  private final SimRegion other = start("abroad");
  private final List<String> poweredOff = new ArrayList<>();

  @BeforeEach
  void loseTheRegionInACut() {
    start("far");
    sites.awaitServing();
    world.runForMs(3000);
    sites.awaitProtected();
    ask(home, CoinJarRef.Requests.buy(home.mintedKey("purse"), 1));
    world.runForMs(1000);
    SimLinks.Cut cut = StandbyCluster.cutOff("home");
    sites.cluster.links().add(cut);
    ask(home, CoinJarRef.Requests.note(home.mintedKey("purse"), 2));
    home.destroyServers();
    world.runForMs(5000);
    sites.cluster.links().remove(cut);
  }

  @Test
  void itsPromotionIsRefusedBeforeTheFenceAndARestoreKeepsAll() {
    home.store().logs().forEach(SimGroupLog::truncate);
    Topology before = sites.topology();

    assertThatThrownBy(() -> promote(Promotion.Consent.IF_SILENT))
        .hasMessageContainingAll("Nothing was changed", "tern backup --stopped", "tern lose home");
    assertThat(poweredOff).isEmpty();
    assertThat(sites.topology()).isEqualTo(before);

    BackupFolder disks = new BackupFolder(Path.of("disks"), new MemoryBackupFiles());
    StoppedBackup.take(home.store().asStopped(), "tern", Instant.EPOCH, disks);
    lose();
    sites.run(
        other,
        envoy ->
            new Restore(
                    envoy,
                    "tern",
                    List.of(Restore.Source.verified(disks)),
                    "abroad",
                    Set.of("home"))
                .without(RestoreAccount.Waiver.STANDBY)
                .run(_ -> {})
                .thenApply(_ -> sites.topology()));
    assertThat(tags()).containsExactly(1, 2);
  }

  @Test
  void theOperatorMayGiveThemUp() {
    home.store().logs().forEach(SimGroupLog::truncate);

    promote(Promotion.Consent.EVEN_IF_ALIVE);

    assertThat(tags()).containsExactly(1);
  }

  @Test
  void disksThatAPromotionWouldKeepAreNoReasonForALoss() {
    assertThatThrownBy(this::lose).hasMessageContaining("tern promote home");
  }

  private void promote(Promotion.Consent consent) {
    sites.finish(sites.promoteWithDisks(other, List.of(home), _ -> true, this::powerOff, consent));
  }

  private void lose() {
    sites.finish(sites.lose(other, "home", this::powerOff, sites.leftOf(List.of(home), _ -> true)));
  }

  private CompletableFuture<Void> powerOff(String machines) {
    poweredOff.add(machines);
    return sites.powerOff(machines);
  }

  private SimRegion start(String name) {
    return sites.cluster.start(new RegionShape(name, 1, 1, 2, 1 << 20));
  }

  private List<Integer> tags() {
    world.runForMs(5000);
    return CoinJarType.TAGS.decode(
        requireNonNull(ask(other, CoinJarRef.Requests.tags(home.mintedKey("purse"))).result()));
  }

  private Answer.Confirmed ask(SimRegion through, Request request) {
    List<Answer> answers = new ArrayList<>();
    StandbyCluster.clientOf(through).caller().call(request, answers::add);
    sites.await(() -> !answers.isEmpty(), "an answer");
    return (Answer.Confirmed) answers.getFirst();
  }
}
