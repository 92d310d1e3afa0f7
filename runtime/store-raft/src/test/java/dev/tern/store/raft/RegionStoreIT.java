package dev.tern.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.config.StoreSettings.Node;
import dev.tern.testkit.contract.Batch;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A region's store, as its nodes stop, lose their disks, come and go. */
@Execution(ExecutionMode.CONCURRENT)
class RegionStoreIT {
  private static final String GROUP = "shards-0";

  @TempDir Path folder;
  private Rig rig;
  private List<Node> founders;

  @BeforeEach
  void nameFounders() {
    rig = new Rig(folder);
    founders = rig.nodes("home", 3);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void keepsWhatWasConfirmedAcrossARestartOfEveryNode() {
    Rig.Caller caller = found();
    Owner owner = new Owner(caller, 5);
    owner.write(60, 50_000);

    founders.forEach(rig::stop);
    founders.forEach(rig::restart);

    owner.outliveColdStart();
    owner.verify(caller);
    owner.write(5, 10);
    founders.forEach(node -> owner.verify(rig.callerBeside(node)));
  }

  @Test
  void aReplicaThatLostItsDiskIsRebuiltFromASnapshot() throws IOException {
    Owner owner = new Owner(found(), 5);
    Node wiped = founders.getFirst();
    rig.stop(wiped);
    rig.wipe(wiped);
    owner.write(200, 50_000);

    rig.restart(wiped);
    rig.awaitReady();

    founders.subList(1, 3).forEach(rig::stop);
    owner.verify(rig.callerBeside(wiped));
  }

  @Test
  void aDamagedReplicaServesNothingWrongAndIsHealed() throws IOException {
    Owner owner = new Owner(found(), 5);
    owner.write(200, 50_000);
    Node damaged = founders.getFirst();
    rig.stop(damaged);
    assertThat(flipBitsInSortedFiles(rig.folder(damaged).resolve(GROUP))).isPositive();
    rig.restart(damaged);
    rig.awaitReady();
    Rig.Caller beside = rig.callerBeside(damaged);

    owner.verify(beside);

    owner.write(5, 10);
    rig.awaitReady();
    owner.verify(beside);
    founders.subList(1, 3).forEach(rig::stop);
    owner.verify(beside);
  }

  @Test
  void movesOnFromALeaderThatFallsSilent() {
    Rig.Caller caller = found();
    Owner owner = new Owner(caller, 5);
    owner.write(5, 10);

    CompletableFuture<Void> resume = rig.pause(rig.leader(GROUP));
    try {
      owner.write(5, 10);
      owner.verify(caller);
    } finally {
      resume.complete(null);
    }
    owner.write(5, 10);
    owner.verify(caller);
  }

  @Test
  void refusesABadCommitAndCarriesOn() {
    Rig.Caller caller = found();
    Owner owner = new Owner(caller, 5);
    Batch batch = new Batch(6, 1, 1).put("k", "v");

    for (Commit bad :
        List.of(
            new Commit(new byte[] {5, 1, 1, 9}),
            Batch.commitOf(batch, batch),
            Batch.commitOf(new Batch(5000, 1, 1)))) {
      Result<int[]> result =
          caller.attempt((adapters, done) -> adapters.store().commit(0, bad, done));
      assertThat(result).isInstanceOf(Result.Failed.class);
    }

    owner.write(5, 10);
    owner.verify(caller);
  }

  @Test
  void replacesANodeThatIsGoneAndRetiresItsReplicaIfItReturns() {
    Node spare = rig.nodes("home", 1).getFirst();
    List<Address> listed = Rig.addresses(List.of(spare));
    Stream.concat(founders.stream(), Stream.of(spare))
        .forEach(node -> rig.start(settings(node, 1).withSeeds(listed).withReplaceAfterMs(4000)));
    Owner owner = new Owner(rig.caller(founders, 1), 5);
    owner.write(60, 50_000);

    Node gone = founders.getFirst();
    rig.stop(gone);
    rig.eventually("the spare serving", () -> rig.serving(GROUP).contains(spare));
    rig.restart(gone);
    rig.eventually("the old replica retired", () -> !Files.exists(rig.folder(gone).resolve(GROUP)));

    rig.stop(founders.get(1));
    owner.write(5, 10);
    rig.stop(founders.get(2));
    owner.verify(rig.callerBeside(spare));
  }

  @Test
  void outlivesAllItsFounders() {
    List<Node> heirs = rig.nodes("home", 3);
    Stream.concat(founders.stream(), heirs.stream())
        .forEach(node -> rig.start(settings(node, 2).withSeeds(Rig.addresses(heirs))));
    Rig.Caller caller = rig.caller(founders, 2);
    List<Owner> owners = List.of(new Owner(caller, 5), new Owner(caller, 1000));
    owners.forEach(owner -> owner.write(30, 50_000));
    DirectoryIT.admit(caller, "home");

    CompletableFuture<?> drained =
        CompletableFuture.allOf(
            founders.stream()
                .map(node -> rig.store(node).drain())
                .toArray(CompletableFuture[]::new));
    rig.eventually(
        "the founders drained",
        () -> {
          owners.forEach(owner -> owner.write(1, 10));
          return drained.isDone();
        });
    founders.forEach(rig::stop);
    heirs.forEach(rig::stop);
    heirs.forEach(rig::restart);

    Rig.Caller newcomer = rig.caller(heirs.subList(0, 1), 2);
    owners.forEach(Owner::outliveColdStart);
    owners.forEach(owner -> owner.write(1, 10));
    owners.forEach(owner -> owner.verify(newcomer));
    assertThat(newcomer.call(StoreAdapters::directoryMembers))
        .hasSameElementsAs(Rig.addresses(heirs));
  }

  @Test
  void spreadsLeadersOverNodes() {
    founders.forEach(node -> rig.start(settings(node, 3)));

    rig.eventually(
        "three different leaders",
        () ->
            Set.copyOf(
                        IntStream.range(0, 3)
                            .mapToObj(group -> rig.leader("shards-" + group))
                            .toList())
                    .size()
                == 3);
  }

  private Rig.Caller found() {
    founders.forEach(node -> rig.start(settings(node, 1)));
    rig.awaitReady();
    return rig.caller(founders, 1);
  }

  private StoreSettings settings(Node node, int groups) {
    return StoreSettings.defaults(node, founders, groups, Rig.addresses(founders), Rig.MEMORY_BYTES)
        .withSnapshotLogBytes(1 << 20);
  }

  private static int flipBitsInSortedFiles(Path replica) throws IOException {
    try (Stream<Path> files = Files.walk(replica)) {
      List<Path> sorted = files.filter(file -> file.toString().endsWith(".sst")).toList();
      for (Path path : sorted) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
          file.seek(file.length() / 2);
          file.write('/');
        }
      }
      return sorted.size();
    }
  }
}
