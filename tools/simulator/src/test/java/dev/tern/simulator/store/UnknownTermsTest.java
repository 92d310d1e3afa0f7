package dev.tern.simulator.store;

import static dev.tern.simulator.store.ScriptedStore.GROUP;
import static dev.tern.simulator.store.ScriptedStore.failuresOf;
import static dev.tern.simulator.store.ScriptedStore.leaderFirst;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.disk.SimDisk;
import dev.tern.testkit.world.SimLinks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A group has gone on from old disks. A newer one is put back, without its lineage. */
final class UnknownTermsTest {
  private static final int TIMINGS = 3;
  private static final String LINEAGE = "store/" + GROUP + "/lineage";
  private static final String COPY = LINEAGE + "-copy";

  @Test
  void aNewerDiskIsKeptAsideThoughItIsFromAnOlderRelease() {
    putBackBehindTheGroup(UnknownTermsTest::forgetTerms, UnknownTermsTest::forgetTerms);
  }

  @Test
  void orThoughItsLineageIsDamaged() {
    putBackBehindTheGroup(_ -> {}, disk -> damage(disk, LINEAGE));
  }

  @Test
  void orThoughItsCopyIsDamagedToo() {
    putBackBehindTheGroup(_ -> {}, UnknownTermsTest::damageBoth);
  }

  /** A stated limit (S8): neither history has a list of its terms. */
  @Test
  void butNotAlwaysIfTheGroupWentOnUnderThatReleaseToo() {
    assertThat(
            failuresOf(
                TIMINGS,
                (cluster, episodes) -> {
                  Consumer<SimDisk> upgrade =
                      newer -> {
                        forgetTerms(newer);
                        List<StoreMachine> others =
                            cluster.machines.stream().filter(StoreMachine::isReady).toList();
                        assertThat(others).hasSize(2);
                        others.forEach(it -> it.halt(false));
                        others.forEach(it -> forgetTerms(it.disk));
                        others.forEach(StoreMachine::start);
                      };
                  StoreMachine returning =
                      putBack(cluster, episodes, 1, 30_000, UnknownTermsTest::forgetTerms, upgrade);

                  assertThat(keepsData(returning)).as("it is kept:%s", cluster.status()).isTrue();
                }))
        .isNotEmpty();
  }

  @Test
  void aDiskOfALaterTermDisplacesNoSoundOneThoughItIsFromAnOlderRelease() {
    putBackAheadOfTheGroup(UnknownTermsTest::forgetTerms, UnknownTermsTest::forgetTerms);
  }

  @Test
  void norThoughItsLineageIsDamaged() {
    putBackAheadOfTheGroup(_ -> {}, disk -> damage(disk, LINEAGE));
  }

  @Test
  void norThoughItsCopyIsDamagedToo() {
    putBackAheadOfTheGroup(_ -> {}, UnknownTermsTest::damageBoth);
  }

  @Test
  void anUpgradeKeepsNoDiskAsideThoughOneMemberLags() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          cluster.runMs(1_000, 3_000);
          cluster.any(cluster.machines).halt(true);
          cluster.runMs(1_000, 5_000);
          cluster.machines.forEach(it -> it.halt(true));
          cluster.machines.forEach(it -> forgetTerms(it.disk));
          cluster.machines.forEach(StoreMachine::start);
          cluster.runMs(0, 6_000);
          cluster.machines.forEach(it -> it.crash(true, 100));

          long sinceNanos = cluster.world.nanos();
          assertThat(cluster.world.runUntil(() -> cluster.isWhole(sinceNanos), 60_000)).isTrue();
          assertThat(cluster.machines).noneMatch(UnknownTermsTest::keepsData);
        });
  }

  @Test
  void aSoundDiskWhoseListsAreBothDamagedIsKeptAsideAndItsGroupHealsByItself() {
    healsAfterAPowerCut(UnknownTermsTest::damageBoth);
  }

  @Test
  void soIsOneWhoseListsAreBothMissing() {
    healsAfterAPowerCut(UnknownTermsTest::forgetTerms);
  }

  private static void healsAfterAPowerCut(Consumer<SimDisk> toOne) {
    ScriptedStore.play(
        (cluster, episodes) -> {
          cluster.runMs(1_000, 3_000);
          StoreMachine damaged = cluster.any(cluster.machines);
          cluster.machines.forEach(it -> it.halt(true));
          toOne.accept(damaged.disk);
          cluster.machines.forEach(StoreMachine::start);

          long sinceNanos = cluster.world.nanos();
          assertThat(cluster.world.runUntil(() -> cluster.isWhole(sinceNanos), 60_000)).isTrue();
          assertThat(cluster.machines).allMatch(it -> keepsData(it) == (it == damaged));
        });
  }

  private static void putBackBehindTheGroup(Consumer<SimDisk> toOld, Consumer<SimDisk> toNewer) {
    assertThat(
            failuresOf(
                TIMINGS,
                (cluster, episodes) -> {
                  StoreMachine returning = putBack(cluster, episodes, 1, 30_000, toOld, toNewer);
                  assertThat(keepsData(returning)).as("it is kept:%s", cluster.status()).isTrue();
                }))
        .isEmpty();
  }

  private static void putBackAheadOfTheGroup(Consumer<SimDisk> toOld, Consumer<SimDisk> toNewer) {
    assertThat(
            failuresOf(
                TIMINGS,
                (cluster, episodes) -> {
                  StoreMachine returning = putBack(cluster, episodes, 4, 4_000, toOld, toNewer);
                  assertThat(cluster.machines)
                      .as(cluster.status())
                      .noneMatch(it -> it != returning && keepsData(it));
                }))
        .isEmpty();
  }

  private static StoreMachine putBack(
      StoreCluster cluster,
      StoreEpisodes episodes,
      int elections,
      int goesOnMs,
      Consumer<SimDisk> toOld,
      Consumer<SimDisk> toNewer) {
    List<StoreMachine> order = leaderFirst(cluster);
    List<StoreMachine> two = order.subList(0, 2);
    StoreMachine returning = two.getFirst();
    List<SimDisk> old = two.stream().map(it -> it.disk.copy()).toList();
    order.getLast().halt(true);
    for (int i = 0; i < elections; i++) {
      SimLinks.Cut alone = episodes.nemesis.isolate(returning);
      cluster.world.runForMs(3_000);
      cluster.links.remove(alone);
      cluster.world.runForMs(5_000);
    }
    order.forEach(it -> it.halt(false));
    SimDisk newer = returning.disk;
    for (int i = 0; i < two.size(); i++) {
      two.get(i).disk = old.get(i);
    }
    order.forEach(it -> toOld.accept(it.disk));
    long nowNanos = cluster.world.nanos();
    // The loss itself goes unnoticed, so what follows is checked as another life.
    cluster.regionLife++;
    cluster.directoryLife++;
    order.forEach(StoreMachine::start);
    assertThat(cluster.world.runUntil(() -> cluster.hasConfirmed(nowNanos), 30_000)).isTrue();
    cluster.world.runForMs(goesOnMs);

    cluster.quiet = true;
    returning.halt(false);
    toNewer.accept(newer);
    returning.disk = newer;
    returning.start();
    if (elections > 1) {
      order.forEach(it -> it.crash(false, 100));
    }
    cluster.world.runForMs(30_000);
    return returning;
  }

  /** As on a disk of format 3. */
  private static void forgetTerms(SimDisk disk) {
    try {
      Path root = disk.mount();
      Files.deleteIfExists(root.resolve(LINEAGE));
      Files.deleteIfExists(root.resolve(COPY));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    disk.unmount();
  }

  private static void damageBoth(SimDisk disk) {
    damage(disk, LINEAGE);
    damage(disk, COPY);
  }

  private static void damage(SimDisk disk, String file) {
    try {
      Files.write(disk.mount().resolve(file), new byte[8]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    disk.unmount();
  }

  private static boolean keepsData(StoreMachine machine) {
    return machine.disk.files().keySet().stream().anyMatch(it -> it.contains(GROUP + ".kept"));
  }
}
