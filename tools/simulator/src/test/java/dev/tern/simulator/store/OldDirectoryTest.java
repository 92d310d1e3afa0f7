package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.ActorId;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.group.guard.RejoinGuard;
import dev.tern.store.raft.identity.FoundingProgress;
import dev.tern.store.raft.table.AtomicFolders;
import dev.tern.testkit.world.SimLinks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The founding region comes back on disks from when it held all of the directory. */
final class OldDirectoryTest {
  private static final ActorId ANA = ActorId.of(1, "ana");
  private static final int ASIA = 2;
  private static final int AMERICA = 3;
  private static final int CLAIMS = 40;
  private static final int TIMINGS = 40;
  private static final SimLinks.Cut APART =
      (from, to) -> from.region().equals("eu") != to.region().equals("eu");

  /** G60. */
  @Test
  void noOtherRegionIsGivenANameThatIsTakenAndTheTrueDirectoryLastsUntilItIsStopped() {
    List<String> failures =
        ScriptedStore.failuresOf(
            TIMINGS,
            (cluster, episodes) -> {
              StoreMachine asia = goBack(cluster, episodes);
              assertThat(claims(cluster, asia, ASIA)).doesNotContain(new Location(ASIA, 1));

              cluster.machines.forEach(machine -> machine.halt(false));
              cluster.world.runForMs(20_000);
              assertThat(claims(cluster, asia, ASIA))
                  .as(cluster.status())
                  .containsOnly(new Location(AMERICA, 1));
            });

    assertThat(failures).isEmpty();
  }

  @Test
  void theOthersCanClaimNamesWhileThatRegionRuns() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          StoreMachine asia = goBack(cluster, episodes);
          cluster.world.runForMs(20_000);
          assertThat(claims(cluster, asia, ASIA))
              .as(cluster.status())
              .hasSize(CLAIMS)
              .containsOnly(new Location(AMERICA, 1));
        });
  }

  @Test
  void andOnceItIsStopped() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          StoreMachine asia = goBack(cluster, episodes);
          cluster.world.runForMs(20_000);
          cluster.machines.forEach(machine -> machine.halt(false));
          cluster.machines.forEach(episodes.operator::declareGone);
          cluster.world.runForMs(20_000);
          assertThat(claims(cluster, asia, ASIA)).containsOnly(new Location(AMERICA, 1));
        });
  }

  @Test
  void norIsANameGivenTwiceIfTheDisksKnowEveryRegionAndOnlyTheyCanBeReached() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          StoreMachine asia = reachOnlyOldDisksThatKnowEveryRegion(cluster, episodes);
          assertThat(claims(cluster, asia, ASIA)).doesNotContain(new Location(ASIA, 1));
        });
  }

  @Test
  void norCanThatDirectoryGrowOntoANodeWhichHasNoReplicaOfTheTrueOne() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          StoreMachine asia = reachOnlyOldDisksThatKnowEveryRegion(cluster, episodes);
          removeReplica(asia);
          cluster.world.runForMs(10_000);
          assertThat(claims(cluster, asia, ASIA)).doesNotContain(new Location(ASIA, 1));
        });
  }

  @Test
  void theOldReplicasAreKeptAsideAndTheRegionsMemberFollowsTheTrueDirectory() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          goBack(cluster, episodes);
          assertOneDirectory(cluster);
        });
  }

  @Test
  void alsoIfTheirTermsHaveJumped() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          goBack(cluster, episodes, () -> {}, () -> goOnWithoutAMember(cluster, episodes));
          assertOneDirectory(cluster);
        });
  }

  @Test
  void alsoIfEveryNodeThenRestarts() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          StoreMachine asia =
              goBack(cluster, episodes, () -> {}, () -> goOnWithoutAMember(cluster, episodes));
          cluster.everyone().forEach(it -> it.crash(false, 100));
          assertOneDirectory(cluster);
          assertThat(claims(cluster, asia, ASIA)).containsOnly(new Location(AMERICA, 1));
        });
  }

  @Test
  void alsoIfItHasOneMemberWhoseLogHasOvertakenTheTrueOne() {
    ScriptedStore.playOnOneNode(
        (cluster, episodes) -> {
          StoreMachine asia = goBack(cluster, episodes, () -> {}, () -> overtake(cluster));
          cluster.everyone().forEach(it -> it.crash(false, 100));
          assertOneDirectory(cluster);
          assertThat(claims(cluster, asia, ASIA)).containsOnly(new Location(AMERICA, 1));
        });
  }

  @Test
  void norIsTheNameGivenToThatRegionItselfBeforeItHearsOfTheOthers() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          StoreMachine own = cluster.machines.getFirst();
          List<Location> told = new ArrayList<>();
          goBack(
              cluster,
              episodes,
              () -> keepListing(cluster),
              () -> told.addAll(claims(cluster, own, 1)));
          assertThat(told).isEmpty();

          assertOneDirectory(cluster);
          assertThat(claims(cluster, own, 1)).containsOnly(new Location(AMERICA, 1));
        });
  }

  @Test
  void norIfItsDisksAreFromWhenAnEarlierRegionHadLeftItAlone() {
    ScriptedStore.playOnOneNode(
        (cluster, episodes) -> {
          leaveAlone(cluster, episodes);
          cluster.foreign.clear();
          StoreMachine own = cluster.machines.getFirst();
          List<Location> told = new ArrayList<>();
          goBack(
              cluster,
              episodes,
              () -> keepListing(cluster),
              () -> told.addAll(claims(cluster, own, 1)));
          assertThat(told).isEmpty();
        });
  }

  @Test
  void aRegionThatHasLeftHoldsUpNoRestartThoughItIsStillListed() {
    ScriptedStore.playOnOneNode(
        (cluster, episodes) -> {
          leaveAlone(cluster, episodes);
          keepListing(cluster);
          cluster.machines.forEach(it -> it.crash(true, 100));
          assertThat(claims(cluster, cluster.machines.getFirst(), 1))
              .containsOnly(new Location(1, 1));
        });
  }

  @Test
  void itComesBackAtItsAddressOnlyOnceDisksFromBetweenWouldAskIt() {
    ScriptedStore.playOnOneNode(
        (cluster, episodes) -> {
          leaveAlone(cluster, episodes);
          StoreMachine own = cluster.machines.getFirst();
          List<SimDisk> between = List.of(own.disk.copy());
          own.crash(true, 100);
          cluster.world.runForMs(10_000);
          keepListing(cluster);
          own.crash(true, 100);
          cluster.world.runForMs(10_000);
          cluster.foreign.clear();
          StoreMachine africa = assertNotFounded(cluster, "af", "store.rejoins");

          cluster.rejoins = 1;
          own.ask(node -> node.identity().nameRejoins(1));
          episodes.operator.require(
              "it was not founded",
              () -> africa.ask(node -> node.identity().found()),
              africa::isReady);

          africa.halt(false);
          putBack(cluster.machines, between);
          assertThat(claims(cluster, own, 1)).isEmpty();
        });
  }

  /** Two regions join, leave, and are stopped. */
  private static void leaveAlone(StoreCluster cluster, StoreEpisodes episodes) {
    cluster.quiet = true;
    StoreMachine africa = join(cluster, episodes, "af");
    join(cluster, episodes, "au");
    cluster.world.runForMs(20_000);
    assertThat(africa.health()).containsKey("directory");
    for (String region : List.of("af", "au")) {
      episodes.operator.setStanding(region, Topology.Standing.LEFT);
    }
    cluster.world.runForMs(20_000);
    assertThat(cluster.machines.getFirst().health().get("directory").members()).hasSize(1);
    cluster.foreign.forEach(it -> it.halt(false));
  }

  private static void keepListing(StoreCluster cluster) {
    cluster.listedAbroad.add(cluster.foreign.getFirst().self.address());
  }

  @Test
  void noSecondRegionIsFoundedUntilTheFirstListsIt() {
    ScriptedStore.playOnOneNode(
        (cluster, _) -> assertNotFounded(cluster, "as", "to name a store node of as"));
  }

  private static StoreMachine assertNotFounded(StoreCluster cluster, String region, String why) {
    StoreMachine machine = startAbroad(cluster, region);
    List<FoundingProgress> told = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      machine.ask(node -> node.identity().found().thenAccept(told::add));
      cluster.world.runForMs(1000);
    }
    assertThat(told.getLast().toString()).contains(why);
    assertThat(machine.store()).isNull();
    return machine;
  }

  @Test
  void aRegionThatIsListedAndHasNotJoinedHoldsUpNoRestartWhileItRuns() {
    ScriptedStore.play(
        (cluster, _) -> {
          startAbroad(cluster, "as");
          keepListing(cluster);
          cluster.machines.forEach(it -> it.crash(true, 100));
          cluster.world.runForMs(15_000);
          assertThat(claims(cluster, cluster.machines.getFirst(), 1))
              .containsOnly(new Location(1, 1));
        });
  }

  /** Rule 3 of the fault model: with its configuration back too, it is a cluster of one region. */
  @Test
  void thatRegionIsGivenATakenNameUntilItHearsOfTheOthersAndThenKnowsIt() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          StoreMachine own = cluster.machines.getFirst();
          List<Location> told = new ArrayList<>();
          goBack(cluster, episodes, () -> {}, () -> told.addAll(claims(cluster, own, 1)));
          assertThat(told).containsOnly(new Location(1, 1));

          assertOneDirectory(cluster);
          assertThat(ranSecondDirectory(cluster)).isNotEmpty();
          assertThat(claims(cluster, own, 1)).containsOnly(new Location(AMERICA, 1));
        });
  }

  @Test
  void disksThatKnowOfAnotherRegionGrantNothingEvenWhileItIsCutOff() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          cluster.quiet = true;
          episodes.operator.setStanding("as", Topology.Standing.ACTIVE);
          episodes.operator.setStanding("us", Topology.Standing.ACTIVE);
          StoreMachine own = cluster.machines.getFirst();
          List<Location> told = new ArrayList<>();
          goBack(cluster, episodes, () -> {}, () -> told.addAll(claims(cluster, own, 1)));
          assertThat(told).isEmpty();
        });
  }

  @Test
  void theRegionLearnsThatItRanASecondDirectoryAndNoRestartForgetsIt() {
    assertThat(ScriptedStore.failuresOf(10, OldDirectoryTest::assertRemembered)).isEmpty();
  }

  @Test
  void alsoIfItHasOneNode() {
    ScriptedStore.playOnOneNode(OldDirectoryTest::assertRemembered);
  }

  @Test
  void aNameThatTheSecondDirectoryGrantedIsNotGrantedAgainOnceThatHasGivenWay() {
    ScriptedStore.play((cluster, episodes) -> assertOneOwner(cluster, episodes, () -> {}));
  }

  @Test
  void norIfTheRegionHasOneNode() {
    ScriptedStore.playOnOneNode((cluster, episodes) -> assertOneOwner(cluster, episodes, () -> {}));
  }

  @Test
  void norIfItsNodesLosePowerAsItGivesWay() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          Runnable powerCuts =
              () -> {
                for (int cuts = 0; cuts < 3; cuts++) {
                  cluster.runMs(0, 2_000);
                  cluster.machines.forEach(it -> it.crash(true, 100));
                }
              };
          assertOneOwner(cluster, episodes, powerCuts);
        });
  }

  @Test
  void norBeforeTheCutHasHealed() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          StoreMachine asia = goBackInACut(cluster, episodes, () -> keepListing(cluster));
          List<Location> told = claims(cluster, cluster.machines.getFirst(), 1);
          told.addAll(claims(cluster, asia, ASIA));
          assertThat(told.stream().distinct()).as("the owners").hasSize(1);
        });
  }

  private static StoreMachine goBackInACut(
      StoreCluster cluster, StoreEpisodes episodes, Runnable justBefore) {
    cluster.quiet = true;
    cluster.world.runForMs(3_000);
    List<SimDisk> copies = cluster.machines.stream().map(it -> it.disk.copy()).toList();
    StoreMachine asia = join(cluster, episodes, "as");
    join(cluster, episodes, "us");
    cluster.world.runForMs(20_000);
    justBefore.run();
    cluster.links.add(APART);
    putBack(cluster.machines, copies);
    cluster.world.runForMs(20_000);
    return asia;
  }

  /**
   * Rule 3 of the fault model: with the configuration back too, neither directory has heard of the
   * other's grant.
   */
  @Test
  void butBeforeTheCutHasHealedBothGrantItAndThenTheTrueOneStands() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          StoreMachine asia = goBackInACut(cluster, episodes, () -> {});
          assertThat(claims(cluster, cluster.machines.getFirst(), 1))
              .containsOnly(new Location(1, 1));
          assertThat(claims(cluster, asia, ASIA)).containsOnly(new Location(ASIA, 1));

          cluster.links.remove(APART);
          assertOneDirectory(cluster);
          assertThat(ranSecondDirectory(cluster)).isNotEmpty();
          assertThat(claims(cluster, asia, ASIA)).containsOnly(new Location(ASIA, 1));
        });
  }

  /** G161. */
  @Test
  void itStandsThroughAColdStartToo() {
    ScriptedStore.playOnOneNode(
        (cluster, episodes) -> {
          StoreMachine asia = goBackInACut(cluster, episodes, () -> {});
          assertThat(claims(cluster, cluster.machines.getFirst(), 1))
              .containsOnly(new Location(1, 1));
          assertThat(claims(cluster, asia, ASIA)).containsOnly(new Location(ASIA, 1));
          cluster.links.remove(APART);
          cluster.world.runForMs(30_000);
          assertThat(ranSecondDirectory(cluster)).isNotEmpty();

          cluster.everyone().forEach(it -> it.crash(true, 100));
          cluster.world.runForMs(20_000);

          assertThat(claims(cluster, asia, ASIA)).containsOnly(new Location(ASIA, 1));
        });
  }

  @Test
  void norIsAFounderTrustedThatWasCutOffWhileTheDirectorySpread() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          cluster.quiet = true;
          episodes.operator.setStanding("as", Topology.Standing.ACTIVE);
          episodes.operator.setStanding("us", Topology.Standing.ACTIVE);
          cluster.world.runForMs(3_000);
          StoreMachine founder =
              cluster.machines.stream()
                  .filter(it -> it.health().get("directory").phase() == ReplicaHealth.Phase.LEADING)
                  .findFirst()
                  .orElseThrow();
          List<StoreMachine> two = cluster.machines.stream().filter(it -> it != founder).toList();
          List<SimDisk> copies = two.stream().map(it -> it.disk.copy()).toList();
          SimLinks.Cut alone = episodes.nemesis.isolate(founder);
          // With the longest log it will lead again.
          founder.askAdapters(it -> it.directory().follow(ActorId.of(1, "bo"), new Location(1, 2)));
          StoreMachine asia = join(cluster, episodes, "as");
          StoreMachine america = join(cluster, episodes, "us");
          cluster.world.runForMs(30_000);
          assertThat(claims(cluster, america, AMERICA)).containsOnly(new Location(AMERICA, 1));

          america.halt(false);
          SimLinks.Cut apart = (from, to) -> !from.region().equals(to.region());
          cluster.links.add(apart);
          putBack(two, copies);
          cluster.links.remove(alone);
          cluster.world.runForMs(20_000);
          removeReplica(asia);
          cluster.links.remove(apart);
          cluster.world.runForMs(10_000);

          assertThat(claims(cluster, asia, ASIA)).doesNotContain(new Location(ASIA, 1));
        });
  }

  private static void assertOneOwner(
      StoreCluster cluster, StoreEpisodes episodes, Runnable onHealing) {
    ActorId bo = ActorId.of(1, "bo");
    StoreMachine own = cluster.machines.getFirst();
    List<Location> told = new ArrayList<>();
    StoreMachine asia =
        goBack(cluster, episodes, () -> {}, () -> told.addAll(claims(cluster, own, bo, 1)));
    onHealing.run();
    assertOneDirectory(cluster);
    told.addAll(claims(cluster, asia, bo, ASIA));
    assertThat(told.stream().distinct()).as("the owners").hasSize(1);
  }

  private static void assertRemembered(StoreCluster cluster, StoreEpisodes episodes) {
    goBack(cluster, episodes, () -> assertThat(ranSecondDirectory(cluster)).isEmpty(), () -> {});
    cluster.world.runForMs(60_000);
    List<StoreMachine> found = ranSecondDirectory(cluster);
    assertThat(found).as(cluster.status()).isNotEmpty().isSubsetOf(cluster.machines);

    cluster.everyone().forEach(it -> it.crash(true, 100));
    cluster.world.runForMs(10_000);
    assertThat(ranSecondDirectory(cluster)).isEqualTo(found);
  }

  static List<StoreMachine> ranSecondDirectory(StoreCluster cluster) {
    List<StoreMachine> found = new ArrayList<>();
    for (StoreMachine machine : cluster.everyone()) {
      machine.ask(
          node -> {
            if (node.ranSecondDirectory()) {
              found.add(machine);
            }
          });
      cluster.world.runForMs(100);
    }
    return found;
  }

  private static void overtake(StoreCluster cluster) {
    StoreMachine only = cluster.machines.getFirst();
    for (int i = 0; i < 5; i++) {
      only.crash(false, 100);
      cluster.world.runForMs(5_000);
      claims(cluster, only, Topology.FIRST_REGION);
    }
  }

  private static void goOnWithoutAMember(StoreCluster cluster, StoreEpisodes episodes) {
    StoreMachine away = cluster.machines.getLast();
    away.halt(false);
    cluster.machines.forEach(it -> it.crash(false, 100));
    cluster.world.runForMs(5_000);
    episodes.operator.declareGone(away);
    cluster.world.runForMs(15_000);
    assertThat(cluster.machines.getFirst().health().get("directory").term())
        .matches(term -> RejoinGuard.jumpsBefore(term) > 0);
    away.start();
    cluster.world.runForMs(20_000);
  }

  static void assertOneDirectory(StoreCluster cluster) {
    cluster.world.runForMs(60_000);
    List<ReplicaHealth> replicas =
        cluster.everyone().stream()
            .map(it -> it.health().get("directory"))
            .filter(Objects::nonNull)
            .toList();
    assertThat(replicas)
        .as(cluster.status())
        .hasSize(3)
        .allMatch(it -> it.detail().startsWith("led by"));
    assertThat(replicas.stream().map(ReplicaHealth::detail).distinct()).hasSize(1);
  }

  private static StoreMachine reachOnlyOldDisksThatKnowEveryRegion(
      StoreCluster cluster, StoreEpisodes episodes) {
    cluster.quiet = true;
    episodes.operator.setStanding("as", Topology.Standing.ACTIVE);
    episodes.operator.setStanding("us", Topology.Standing.ACTIVE);
    List<String> trueMembers = new ArrayList<>(List.of("us-1"));
    StoreMachine asia =
        goBack(
            cluster,
            episodes,
            () ->
                cluster.machines.stream()
                    .filter(it -> it.health().containsKey("directory"))
                    .forEach(it -> trueMembers.add(it.self.name())),
            () -> {});
    assertThat(trueMembers).hasSize(2);
    cluster.links.add(
        (from, to) ->
            !from.region().equals(to.region())
                && (trueMembers.contains(from.name()) || trueMembers.contains(to.name())));
    return asia;
  }

  private static StoreMachine goBack(StoreCluster cluster, StoreEpisodes episodes) {
    return goBack(cluster, episodes, () -> {}, () -> {});
  }

  /** Two regions join, and one claims the name. Returns the node of the other. */
  private static StoreMachine goBack(
      StoreCluster cluster, StoreEpisodes episodes, Runnable justBefore, Runnable whileApart) {
    cluster.quiet = true;
    cluster.world.runForMs(3_000);
    List<SimDisk> copies = cluster.machines.stream().map(it -> it.disk.copy()).toList();
    StoreMachine asia = join(cluster, episodes, "as");
    StoreMachine america = join(cluster, episodes, "us");
    cluster.world.runForMs(20_000);
    assertThat(claims(cluster, america, AMERICA)).containsOnly(new Location(AMERICA, 1));
    asia.askAdapters(it -> it.expectRegions(() -> AMERICA));
    justBefore.run();

    SimLinks.Cut apart = (from, to) -> !from.region().equals(to.region());
    cluster.links.add(apart);
    putBack(cluster.machines, copies);
    cluster.world.runForMs(20_000);
    whileApart.run();
    cluster.links.remove(apart);
    return asia;
  }

  static void putBack(List<StoreMachine> machines, List<SimDisk> copies) {
    for (int i = 0; i < copies.size(); i++) {
      machines.get(i).halt(false);
      machines.get(i).disk = copies.get(i);
    }
    machines.forEach(StoreMachine::start);
  }

  private static void removeReplica(StoreMachine machine) {
    machine.halt(false);
    try {
      AtomicFolders.delete(machine.disk.mount().resolve("store/directory"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    machine.disk.unmount();
    machine.start();
  }

  /** The founders list it until they restart, as if their configuration went back with them. */
  static StoreMachine join(StoreCluster cluster, StoreEpisodes episodes, String region) {
    StoreMachine machine = startAbroad(cluster, region);
    List<Address> listed =
        cluster.directoryWith(cluster.foreign.stream().map(it -> it.self.address()).toList());
    cluster.machines.forEach(it -> it.ask(node -> node.identity().nameDirectory(listed)));
    episodes.operator.require(
        region + " was not founded",
        () -> machine.ask(node -> node.identity().found()),
        machine::isReady);
    episodes.operator.setStanding(region, Topology.Standing.ACTIVE);
    return machine;
  }

  private static StoreMachine startAbroad(StoreCluster cluster, String region) {
    Address address = new Address(region, region + "-1", 7000, 0);
    StoreMachine machine =
        new StoreMachine(cluster, new StoreSettings.Node(region + "-1", "zone-1", address), 1);
    cluster.foreign.add(machine);
    machine.directorySeeds = cluster.machines.stream().map(it -> it.self.address()).toList();
    machine.start();
    return machine;
  }

  /** What a region is told as it claims the name again and again. */
  static List<Location> claims(StoreCluster cluster, StoreMachine machine, int region) {
    return claims(cluster, machine, ANA, region);
  }

  static List<Location> claims(
      StoreCluster cluster, StoreMachine machine, ActorId actor, int region) {
    List<Location> told = new ArrayList<>();
    for (int i = 0; i < CLAIMS; i++) {
      machine.askAdapters(
          adapters ->
              adapters
                  .directory()
                  .claim(
                      actor,
                      region,
                      result -> {
                        if (result instanceof Result.Ok<Claim>(Claim claim)) {
                          told.add(claim.location());
                          if (claim.binding() && claim.location().region() == region) {
                            cluster
                                .granted
                                .computeIfAbsent(
                                    machine.self.address().region(), _ -> new LinkedHashMap<>())
                                .put(actor, claim);
                          }
                        }
                      }));
      cluster.world.runForMs(500);
    }
    return told;
  }
}
