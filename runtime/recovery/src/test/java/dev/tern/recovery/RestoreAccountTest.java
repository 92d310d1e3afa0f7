package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.core.Limits;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.core.standby.StandbyLink;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import dev.tern.testkit.probe.SingleProbeRef;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore uses each of a lost region's last copies, or refuses until it is given up by name. */
final class RestoreAccountTest {
  private static final List<Integer> ALL = IntStream.range(0, Limits.SHARDS).boxed().toList();

  private final Drill drill = new Drill(1, "tern", 0, "east", "west", "south");

  @TempDir Path parent;
  private int folders;

  /** A store of which only some shards are left. */
  private record Partial(StoppedStore whole, IntPredicate isLeft, @Nullable StandbyCopy standby)
      implements StoppedStore {
    @Override
    public List<Store.Entry> entries(int shard) {
      return isLeft.test(shard) ? whole.entries(shard) : List.of();
    }

    @Override
    public Holding holding(int shard) {
      return isLeft.test(shard) ? Holding.HELD : Holding.MISSING;
    }
  }

  @Test
  void stoppedDisksAreUsedThoughAWholeBackupIsNamedAfterThem() {
    append(1);
    BackupFolder monday = drill.backUp(newFolder().path());
    append(2);
    BackupFolder tuesday = drill.backUp(newFolder().path());
    append(3);
    BackupFolder disks = save(disks());
    lose();

    drill.restore("east", monday, disks, tuesday);

    assertThat(readInEast()).containsExactly(1L, 2L, 3L, 9L);
  }

  @Test
  void butNotOnceABackupShowsThatTheyHaveBeenRestored() {
    append(1);
    BackupFolder disks = save(disks());
    lose();
    drill.giveUp("west");
    drill.restore("east", disks);
    BackupFolder later = drill.backUp(newFolder().path());

    Drill next = new Drill(2, "tern-2", 3, "east", "south");

    assertThat(next.restoreUnordered("east", later, disks).wholeCut()).isTrue();
  }

  @Test
  void shardsThatTheDisksLackAreGivenUpOnlyByName() {
    append(1);
    BackupFolder half = save(new Partial(disks(), it -> it >= 512, null));
    lose();
    drill.giveUp("west");
    drill.acceptsLoss = true;
    Topology before = topology();

    assertThatThrownBy(() -> drill.restore("east", half))
        .hasMessageContainingAll(
            "512 of the 1024 shards", "--without-missing-shards", "Nothing was changed");
    assertThat(topology()).isEqualTo(before);

    drill.choices = it -> it.without(RestoreAccount.Waiver.MISSING_SHARDS);
    drill.restore("east", half);
    assertThat(LostRegions.open(topology())).isEmpty();
  }

  @Test
  void aStandbyCountsOnlyOnceItsCopiesHaveEveryShard() {
    drill.turnStandbysOn();
    drill.readsStandbys = true;
    append(1);
    BackupFolder last = drill.backUp(newFolder().path());
    append(2);
    StoppedStore all = disks();
    Standby plan = west().standby();
    var current = sealed(plan.regionSince(), plan.term());
    var earlier = sealed(plan.regionSince(), plan.term() - 1);
    var former = sealed(plan.regionSince() - 1, plan.term());
    BackupFolder upper = save(new Partial(all, it -> it >= 512, current));
    BackupFolder lower = saveWithoutItsSystemShard(new Partial(all, it -> it < 512, current), last);
    lose();

    assertThatThrownBy(() -> drill.restoreUnordered("east", last, upper))
        .hasMessageContainingAll("lack 512 of the shards", "--without-standby");
    for (var other : List.of(earlier, former)) {
      assertThatThrownBy(
              () -> drill.restoreUnordered("east", last, save(new Partial(all, _ -> true, other))))
          .hasMessageContaining("west had a standby");
    }
    drill.restoreUnordered("east", last, upper, lower);

    assertThat(readInEast()).containsExactly(1L, 2L, 9L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStandbyCountsOnlyOnceItsCopiesAreProvedToReachItsEnd(boolean bySeal) {
    drill.turnStandbysOn();
    drill.readsStandbys = true;
    append(1);
    BackupFolder last = drill.backUp(newFolder().path());
    Standby plan = west().standby();
    BackupFolder lagging = save(new Partial(disks(), _ -> true, copy(plan, List.of(), List.of())));
    append(2);
    BackupFolder upper =
        save(new Partial(disks(), it -> it >= 512, sealed(plan.regionSince(), plan.term())));
    var proof = bySeal ? copy(plan, ALL, List.of()) : copy(plan, List.of(), ALL);
    BackupFolder proved = save(new Partial(disks(), _ -> true, proof));
    lose();
    Topology before = topology();

    assertThatThrownBy(() -> drill.restoreUnordered("east", last, lagging))
        .hasMessageContainingAll(
            "in 1024 of the shards", "--without-standby", "Nothing was changed");
    assertThatThrownBy(() -> drill.restoreUnordered("east", last, lagging, upper))
        .hasMessageContaining("in 512 of the shards");
    assertThat(topology()).isEqualTo(before);
    drill.restoreUnordered("east", last, lagging, proved);

    assertThat(readInEast()).containsExactly(1L, 2L, 9L);
  }

  @Test
  void aLossSealsTheStandbyOnceTheRegionIsFenced() {
    drill.turnStandbysOn();
    drill.region("west").destroy();
    drill.world.runForMs(5000);
    Topology.Region west = west();
    List<String> seals = new ArrayList<>();
    StandbySites sites =
        new StandbySites() {
          @Override
          public StandbyLink link(Topology topology, Topology.Region region) {
            return (holder, group, request, done) -> {
              boolean seal = request instanceof StandbyRequest.Seal;
              if (seal) {
                seals.add(
                    holder
                        + " "
                        + group
                        + " "
                        + topology().is(west.id(), Topology.Standing.FENCING));
              }
              // The first finds no leader, and the standby is not fit for a promotion.
              done.accept(new Result.Failed<>("no", !seal || seals.size() > 1));
            };
          }

          @Override
          public List<Address> seeds(Topology topology, Topology.Region region) {
            return List.of();
          }
        };

    drill.await(LostRegions.declare(drill.envoy, "west", drill::powerOff, sites, Leftovers.NONE));

    assertThat(seals)
        .hasSize(west.standby().allGroups() + 1)
        .containsOnly(
            IntStream.range(0, west.standby().allGroups())
                .mapToObj(it -> west.standby().region() + " " + it + " true")
                .toArray(String[]::new));
    assertThat(topology().is(west.id(), Topology.Standing.LOST)).isTrue();
  }

  @Test
  void theStepsThatSaveAPromotedRegionsDisksNameItsGuestStore() {
    drill.turnStandbysOn();
    Topology.Region atHome = west();
    drill.promote("west");

    assertThat(Leftovers.refusal(atHome, List.of(0))).hasMessageContaining("NODE.toml --to");
    assertThat(Leftovers.refusal(LostRegions.member(topology(), "west"), List.of(0)))
        .hasMessageContaining(
            "NODE.toml --guest guest-%d-site-1-since-%d --to"
                .formatted(atHome.id(), atHome.standby().regionSince()));
  }

  @Test
  void disksWithoutTheSystemShardAreNotTakenForAnotherSitesOrClusters() {
    BackupManifest last = drill.backUp(newFolder().path()).describe();

    assertThatThrownBy(() -> save(new Partial(disks(), it -> it < 512, null)))
        .hasMessageContaining("--since");
    assertThatThrownBy(() -> StoppedBackup.regionIn(last, "other", "west", 0))
        .hasMessageContaining("does not know");
    assertThatThrownBy(() -> StoppedBackup.regionIn(last, "tern", "west", 1))
        .hasMessageContaining("does not know");
  }

  @Test
  void aRegionThatJoinedAfterTheBackupIsFencedToo() {
    BackupFolder last = drill.backUp(newFolder().path());
    drill.rejoin("north");
    Drill next = new Drill(2, "tern-2", 3, "west");
    next.choices = it -> it.fencingBy(_ -> new FenceByRegions(drill::powerOff, drill::regionNames));

    next.restore("west", last);

    assertThat(drill.region("north").nodes()).noneMatch(it -> it.process().alive());
  }

  @Test
  void aFenceThatNeedsARegionsNameHasTheRestoreRefused() {
    BackupFolder last = drill.backUp(newFolder().path());
    Drill next = new Drill(2, "tern-2", 3, "west");
    RegionFence fence =
        region ->
            region.isEmpty()
                ? CompletableFuture.failedFuture(new RecoveryFailed("It exited with 1."))
                : drill.powerOff(region);
    next.choices = it -> it.fencingBy(_ -> new FenceByRegions(fence, () -> List.of("")));

    assertThatThrownBy(() -> next.restore("west", last))
        .hasMessageContainingAll("It exited with 1.", "east", "west", "south", "--without-fence");

    assertThat(next.cluster.directory().topology().awaitsBackup()).isTrue();
    assertThat(drill.cluster.nodes()).allMatch(it -> it.process().alive());
  }

  private static StoppedStore.StandbyCopy sealed(long since, long term) {
    return new StoppedStore.StandbyCopy(since, term, ALL, List.of());
  }

  private static StoppedStore.StandbyCopy copy(
      Standby plan, List<Integer> sealed, List<Integer> complete) {
    return new StoppedStore.StandbyCopy(plan.regionSince(), plan.term(), sealed, complete);
  }

  private void append(long tag) {
    drill.confirm("west", SingleProbeRef.Requests.append("stays", tag, 0));
  }

  private List<Long> readInEast() {
    drill.world.runForMs(3000);
    return drill.confirm("east", SingleProbeRef.Requests.append("stays", 9, 0));
  }

  private Topology topology() {
    return drill.cluster.directory().topology();
  }

  private Topology.Region west() {
    return drill.region("west").entry().orElseThrow();
  }

  private StoppedStore disks() {
    return drill.region("west").store().asStopped();
  }

  private void lose() {
    drill.region("west").destroy();
    drill.world.runForMs(5000);
    drill.declareLost("west");
  }

  private BackupFolder save(StoppedStore store) {
    BackupFolder folder = newFolder();
    StoppedBackup.take(store, "tern", Instant.EPOCH, folder);
    return folder;
  }

  private BackupFolder saveWithoutItsSystemShard(StoppedStore store, BackupFolder since) {
    BackupFolder folder = newFolder();
    StoppedBackup.take(
        store,
        "tern",
        Instant.EPOCH,
        folder,
        () -> Optional.of(StoppedBackup.regionIn(since.describe(), "tern", "west", 0)));
    return folder;
  }

  private BackupFolder newFolder() {
    return new BackupFolder(parent.resolve("backup-" + ++folders));
  }
}
