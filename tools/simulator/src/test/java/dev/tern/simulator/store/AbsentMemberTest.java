package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.disk.SimDisk;
import dev.tern.testkit.world.SimLinks;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One member restarts or reopens while another is away. Every script also checks that no write is
 * lost.
 */
final class AbsentMemberTest {
  private static final int ROUNDS = 4;
  private static final int GO_ON_MS = 10_000;
  private static final int WAKE_EVERY_MS = 500;

  @Test
  void theOtherTwoGoOnThroughRestartsInTurn() {
    repeat(StoreEpisodes.Episode.RESTARTS_WITHOUT_A_ZONE);
  }

  @Test
  void aMemberThatMissedARunAdmitsNoOldDisk() {
    repeat(StoreEpisodes.Episode.OLD_DISK_AND_A_STALE_WITNESS);
  }

  private static void repeat(StoreEpisodes.Episode episode) {
    ScriptedStore.play(
        (_, episodes) -> {
          for (int round = 0; round < ROUNDS; round++) {
            episodes.play(episode);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldDiskWaitsForTheOnlyMemberThatHasItsWrites(boolean led) {
    ScriptedStore.play(
        (cluster, episodes) -> {
          List<StoreMachine> order = ScriptedStore.leaderFirst(cluster);
          StoreMachine victim = order.get(led ? 0 : 1);
          StoreMachine partner = order.get(led ? 1 : 0);
          SimDisk old = victim.disk.copy();
          episodes.nemesis.isolate(order.get(2));
          cluster.world.runForMs(2_000);
          partner.halt(true);
          victim.halt(false);
          victim.disk = old;
          episodes.nemesis.calm();
          victim.start();
          long sinceNanos = cluster.world.nanos();

          assertThat(cluster.world.runUntil(() -> cluster.hasConfirmed(sinceNanos), 20_000))
              .isFalse();

          partner.start();
          episodes.operator.heal();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatWasLongCutOffGoesOnWithTheSurvivor(boolean survivorRestarted) {
    ScriptedStore.play(
        (cluster, episodes) -> {
          List<StoreMachine> order = cluster.shuffled();
          episodes.nemesis.isolate(order.get(2));
          cluster.world.runForMs(30_000);
          if (survivorRestarted) {
            order.get(1).crash(false, 0);
            cluster.world.runForMs(8_000);
          }
          order.getFirst().halt(true);
          episodes.nemesis.calm();
          long sinceNanos = cluster.world.nanos();

          episodes.operator.require(
              "the two did not go on", () -> {}, () -> cluster.hasConfirmed(sinceNanos));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theTwoGoOnOnceTheirFullDisksHaveRoom(int full) {
    withOneAway(
        it -> {
          List<StoreMachine> filled = List.of(it.victim, it.partner).subList(0, full);
          it.fill(filled);
          filled.forEach(Trio::makeRoom);
          it.goesOn();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatIsStoppedOnAFullDiskKeepsItsRecord(boolean reboots) {
    withOneAway(
        it -> {
          it.fill(List.of(it.victim));
          it.victim.shutDown(reboots);
          Trio.makeRoom(it.victim);
          it.victim.start();
          it.goesOn();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberRestartsWhileItsPartnersDiskIsFull(boolean cleanly) {
    withOneAway(
        it -> {
          it.fill(List.of(it.partner));
          it.stopVictim(cleanly);
          it.victim.start();
          it.cluster.runMs(0, 3_000);
          Trio.makeRoom(it.partner);
          it.goesOn();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsThatWereNeverAdmittedDoNotSpoilTheRecord(boolean cleanly) {
    withOneAway(
        it -> {
          it.stopVictim(cleanly);
          for (int start = 0; start < 2; start++) {
            it.victim.start();
            it.runUntilVictimAsks();
            it.stopVictim(cleanly);
          }
          it.victim.start();
          it.goesOn();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aMemberThatMissedSeveralRunsGoesOnWithTheLast(int missedEarlier) {
    play(
        it -> {
          it.missRestarts(missedEarlier);
          it.episodes.nemesis.calm();
          it.cluster.world.runForMs(3_000);
          it.missRestarts(3);
          it.partner.halt(true);
          it.episodes.nemesis.calm();
          it.goesOn();
        });
  }

  @Test
  void aRunOnAnotherMachineIsNotHiddenByAStartThatWasNeverAdmitted() {
    play(
        it -> {
          it.victim.halt(false);
          StoreMachine.Pages firstMachine = it.victim.memory;
          it.victim.memory = new StoreMachine.Pages();
          it.victim.start();
          it.cluster.world.runForMs(3_000);
          SimDisk old = it.victim.disk.copy();
          SimLinks.Cut stale = it.episodes.nemesis.isolate(it.partner);
          it.goesOn();
          it.absent.halt(true);
          it.victim.halt(false);
          it.victim.disk = old;
          it.victim.memory = firstMachine;
          it.cluster.links.remove(stale);
          it.victim.start();
          it.runUntilVictimAsks();
          it.victim.crash(false, 0);
          it.waitsForTheAbsent();
          it.episodes.operator.heal();
        });
  }

  /** Only the victim's disk goes back, and it moves between two machines that keep their memory. */
  @Test
  void noOrderOfStopsFullDisksAndMovesLetsAnOldDiskLoseAWrite() {
    play(
        it -> {
          SimDisk old = it.victim.disk.copy();
          StoreMachine.Pages otherMachine = new StoreMachine.Pages();
          for (int step = 0; step < 40; step++) {
            StoreMachine any = it.cluster.any(it.cluster.machines);
            switch (it.cluster.world.random().nextInt(8)) {
              case 0 -> any.halt(false);
              case 1 -> any.shutDown(false);
              case 2 -> any.disk.setCondition(SimDisk.Condition.FULL);
              case 3 -> it.cluster.machines.forEach(Trio::makeRoom);
              case 4, 5 -> {
                it.episodes.nemesis.calm();
                it.episodes.nemesis.isolate(any);
                old = it.cluster.world.chance(0.5) ? it.victim.disk.copy() : old;
              }
              case 6 -> {
                it.stopVictim(it.cluster.world.chance(0.5));
                StoreMachine.Pages left = it.victim.memory;
                it.victim.memory = otherMachine;
                otherMachine = left;
              }
              default -> {
                it.stopVictim(it.cluster.world.chance(0.5));
                it.victim.disk = old.copy();
                it.episodes.nemesis.calm();
                it.episodes.nemesis.isolate(any);
              }
            }
            it.cluster.machines.forEach(StoreMachine::start);
            it.cluster.runMs(0, it.cluster.world.chance(0.3) ? 200 : 3_000);
          }
          it.cluster.machines.forEach(Trio::makeRoom);
          it.episodes.nemesis.calm();
          it.episodes.operator.heal();
        });
  }

  @Test
  @ExpectedToFail("KN15")
  void theTwoGoOnAfterOneOfThemLosesItsPower() {
    withOneAway(
        it -> {
          it.victim.crash(true, 0);
          it.goesOn();
        });
  }

  @Test
  @ExpectedToFail("S3101")
  void theTwoGoOnAfterTheirFullDisksAreMendedByRestartsInTurn() {
    withOneAway(
        it -> {
          List<StoreMachine> two = List.of(it.victim, it.partner);
          it.fill(two);
          for (StoreMachine one : two) {
            one.shutDown(false);
            Trio.makeRoom(one);
            one.start();
            it.cluster.world.runForMs(8_000);
          }
          it.goesOn();
        });
  }

  /** To the two, this is no different from being killed together at the time of the copies. */
  @Test
  void twoRecordsDoNotVouchForEachOther() {
    play(
        it -> {
          List<StoreMachine> two = List.of(it.victim, it.partner);
          two.forEach(one -> one.halt(false));
          List<SimDisk> old = two.stream().map(one -> one.disk.copy()).toList();
          List<StoreMachine.Pages> firstMachines = two.stream().map(one -> one.memory).toList();
          two.forEach(one -> one.memory = new StoreMachine.Pages());
          two.forEach(StoreMachine::start);
          it.goesOn();
          it.cluster.quiet = true;
          it.cluster.world.runForMs(300); // The third then has every write.
          it.cluster.machines.forEach(one -> one.halt(true));
          it.cluster.quiet = false;
          for (int i = 0; i < two.size(); i++) {
            two.get(i).disk = old.get(i);
            two.get(i).memory = firstMachines.get(i);
          }
          two.forEach(StoreMachine::start);
          it.waitsForTheAbsent();
          it.cluster.world.runForMs(5_000);
        });
  }

  private static void play(Consumer<Trio> script) {
    ScriptedStore.play((cluster, episodes) -> script.accept(new Trio(cluster, episodes)));
  }

  private static void withOneAway(Consumer<Trio> script) {
    play(
        it -> {
          it.absent.halt(true);
          it.goesOn();
          script.accept(it);
        });
  }

  /** The three machines, in parts that are drawn at random. */
  private static final class Trio {
    final StoreCluster cluster;
    final StoreEpisodes episodes;
    final StoreMachine victim;
    final StoreMachine partner;
    final StoreMachine absent;

    Trio(StoreCluster cluster, StoreEpisodes episodes) {
      this.cluster = cluster;
      this.episodes = episodes;
      List<StoreMachine> order = cluster.shuffled();
      victim = order.get(0);
      partner = order.get(1);
      absent = order.get(2);
    }

    void fill(List<StoreMachine> machines) {
      machines.forEach(it -> it.disk.setCondition(SimDisk.Condition.FULL));
      cluster.runMs(4_000, 8_000);
      assertThat(confirmsWithin(1_000)).as("confirmed on a full disk").isFalse();
    }

    static void makeRoom(StoreMachine machine) {
      machine.disk.setCondition(SimDisk.Condition.SOUND);
    }

    void stopVictim(boolean cleanly) {
      if (cleanly) {
        victim.shutDown(false);
      } else {
        victim.halt(false);
      }
    }

    /** Until its partner has heard of it, which is before it may go by a record. */
    void runUntilVictimAsks() {
      assertThat(cluster.world.runUntil(() -> !victim.health().isEmpty(), 5_000)).isTrue();
      cluster.world.runForMs(40);
    }

    void missRestarts(int restarts) {
      episodes.nemesis.isolate(absent);
      for (int i = 0; i < restarts; i++) {
        stopVictim(cluster.world.chance(0.5));
        victim.start();
        goesOn();
      }
    }

    /**
     * Both clients of a shard may idle for longer than the limit, and then nobody asks for a write.
     * So those that idle are woken in its second half.
     */
    void goesOn() {
      long sinceNanos = cluster.world.nanos();
      BooleanSupplier confirmed = () -> cluster.hasConfirmed(sinceNanos);
      for (int waitedMs = 0; waitedMs < GO_ON_MS; waitedMs += WAKE_EVERY_MS) {
        if (waitedMs >= GO_ON_MS / 2) {
          cluster.idleOwners.keySet().forEach(StoreClient::wakeEarly);
        }
        if (cluster.world.runUntil(confirmed, WAKE_EVERY_MS)) {
          break;
        }
      }
      assertThat(confirmed.getAsBoolean()).as("the two go on:%s", cluster.status()).isTrue();
    }

    void waitsForTheAbsent() {
      assertThat(confirmsWithin(20_000)).as("the two go on").isFalse();
      absent.start();
    }

    private boolean confirmsWithin(int ms) {
      long sinceNanos = cluster.world.nanos();
      return cluster.world.runUntil(() -> cluster.hasConfirmed(sinceNanos), ms);
    }
  }
}
