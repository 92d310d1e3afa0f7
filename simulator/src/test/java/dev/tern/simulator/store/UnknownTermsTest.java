package dev.tern.simulator.store;

import static dev.tern.simulator.store.ScriptedStore.GROUP;
import static dev.tern.simulator.store.ScriptedStore.leaderFirst;
import static dev.tern.simulator.store.ScriptedStore.failuresOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.disk.SimDisk;
import dev.tern.testkit.world.Links;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group has gone on from old disks. A newer one is put back, with or without its lineage. */
final class UnknownTermsTest {
  private static final int TIMINGS = 3;

  @Test
  void aNewerDiskIsKeptAside() {
    putBackBehindTheGroup(_ -> {});
  }

  @Test
  //X@ExpectedToFail("S8")
  void alsoIfItsTermsAreUnknown() {
    putBackBehindTheGroup(UnknownTermsTest::forgetTerms);
  }

  @Test
  void aDiskOfALaterTermDisplacesNoSoundOne() {
    putBackAheadOfTheGroup(_ -> {});
  }

  @Test
  //X@ExpectedToFail("O42")
  void norIfItsTermsAreUnknown() {
    putBackAheadOfTheGroup(UnknownTermsTest::forgetTerms);
  }

  private static void putBackBehindTheGroup(Consumer<SimDisk> change) {
    assertThat(failuresOf(TIMINGS,
        (cluster, episodes) -> {
          StoreMachine returning = putBack(cluster, episodes, 1, 30_000, change);
          assertThat(keepsData(returning)).as("it is kept:%s", cluster.status()).isTrue();
        })).isEmpty();
  }

  private static void putBackAheadOfTheGroup(Consumer<SimDisk> change) {
    assertThat(failuresOf(TIMINGS,
        (cluster, episodes) -> {
          StoreMachine returning = putBack(cluster, episodes, 4, 4_000, change);
          assertThat(cluster.machines)
              .as(cluster.status())
              .noneMatch(it -> it != returning && keepsData(it));
        })).isEmpty();
  }

  private static StoreMachine putBack(
      StoreCluster cluster,
      StoreEpisodes episodes,
      int elections,
      int goesOnMs,
      Consumer<SimDisk> change) {
    List<StoreMachine> order = leaderFirst(cluster);
    List<StoreMachine> two = order.subList(0, 2);
    StoreMachine returning = two.getFirst();
    List<SimDisk> old = two.stream().map(it -> it.disk.copy()).toList();
    order.getLast().halt(true);
    for (int i = 0; i < elections; i++) {
      Links.Cut alone = episodes.nemesis.isolate(returning);
      cluster.world.runForMs(3_000);
      cluster.links.remove(alone);
      cluster.world.runForMs(5_000);
    }
    order.forEach(it -> it.halt(false));
    SimDisk newer = returning.disk;
    for (int i = 0; i < two.size(); i++) {
      two.get(i).disk = old.get(i);
    }
    long nowNanos = cluster.world.nanos();
    // The loss itself goes unnoticed, so what follows is checked as another life.
    cluster.regionLife++;
    cluster.directoryLife++;
    order.forEach(StoreMachine::start);
    assertThat(cluster.world.runUntil(() -> cluster.hasConfirmed(nowNanos), 30_000)).isTrue();
    cluster.world.runForMs(goesOnMs);

    cluster.quiet = true;
    returning.halt(false);
    change.accept(newer);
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
      Files.delete(disk.mount().resolve("store/" + GROUP + "/lineage"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    disk.unmount();
  }

  private static boolean keepsData(StoreMachine machine) {
    return machine.disk.files().keySet().stream().anyMatch(it -> it.contains(GROUP + ".kept"));
  }
}
