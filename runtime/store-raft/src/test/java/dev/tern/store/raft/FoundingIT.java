package dev.tern.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.config.StoreSettings.Node;
import dev.tern.store.raft.identity.FoundingProgress;
import dev.tern.store.raft.identity.StoreIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Founding a region's store, and what its identity keeps out afterwards. */
class FoundingIT {
  @TempDir Path root;

  private Rig rig;
  private List<Node> nodes;

  @BeforeEach
  void nameFounders() {
    rig = new Rig(root);
    nodes = rig.nodes("home", 3);
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void aFoundingThatIsCutShortAfterItsFirstWriteEndsByItselfAndARepeatChangesNothing() {
    Node first = nodes.getFirst();
    nodes.forEach(node -> rig.startOnly(settings(node)));
    assertThat(found(nodes.getLast())).isInstanceOf(FoundingProgress.Refused.class);
    // The others have shown their disks, and stop before they can hear of the founding.
    rig.eventually(
        "the first write",
        () -> found(first).equals(new FoundingProgress.Waiting("writing the store's identity")));
    nodes.subList(1, 3).forEach(rig::stop);
    StoreIdentity store = Rig.await(rig.store(first).identity().known()).store();
    rig.stop(first);

    nodes.forEach(node -> rig.startOnly(settings(node)));
    rig.awaitReady();

    nodes.forEach(node -> assertThat(found(node)).isEqualTo(new FoundingProgress.Founded(store)));
  }

  /** A thread that has run one dependent of a future goes on to run those that are left. */
  @Test
  void aNodesReplicasOpenOnItsLoopWhoeverElseWaitsForItsIdentity() {
    nodes.forEach(node -> rig.startOnly(settings(node)));
    StoreNode first = rig.store(nodes.getFirst());
    CompletableFuture<Boolean> openedElsewhere = new CompletableFuture<>();
    Executor whileTheLoopWaits =
        dependent -> {
          CompletableFuture.runAsync(dependent, Thread.ofPlatform()::start).join();
          openedElsewhere.complete(!first.health().isEmpty());
        };
    var _ = first.identity().known().thenRunAsync(() -> {}, whileTheLoopWaits);

    rig.eventually("a store", () -> found(nodes.getFirst()) instanceof FoundingProgress.Founded);

    assertThat(Rig.await(openedElsewhere)).isFalse();
    rig.awaitReady();
  }

  @Test
  void aCommandRepeatedOnAWipedFirstFounderFoundsNothing() throws IOException {
    StoreIdentity store = foundAll();
    nodes.forEach(rig::stop);
    rig.wipe(nodes.getFirst());
    rig.forgetFounding(nodes);

    rig.restart(nodes.getFirst());
    assertThat(found(nodes.getFirst()).toString()).contains("to answer");
    nodes.subList(1, 3).forEach(rig::restart);
    rig.awaitReady();

    assertThat(rig.store(nodes.getFirst()).identity().store()).isEqualTo(store);
  }

  @Test
  void aStoreDoesNotAnswerTheHostsOfTheOneThatItReplaced() throws IOException {
    StoreIdentity former = foundAll();
    for (Node node : nodes) {
      rig.stop(node);
      rig.wipe(node);
    }
    rig.forgetFounding(nodes);
    StoreIdentity present = foundAll();
    var _ = fence(rig.callerOf(present, nodes));

    Result<Store.Fence> stray =
        rig.callerOf(former, nodes).attempt((adapters, done) -> adapters.store().fence(1, 1, done));

    assertThat(stray).isInstanceOf(Result.Failed.class);
  }

  @Test
  void aDiskOfAStoreOfOneStopsOnceTheStoreThatReplacedItSpeaksToIt()
      throws IOException, InterruptedException {
    List<Node> alone = nodes.subList(0, 1);
    Function<Node, StoreSettings> grown =
        node -> StoreSettings.defaults(node, alone, 1, Rig.addresses(alone), Rig.MEMORY_BYTES);
    Node first = alone.getFirst();
    rig.start(grown.apply(first));
    rig.awaitReady();
    rig.stop(first);
    Path shelf = Files.move(rig.folder(first), root.resolve("shelf"));
    rig.forgetFounding(alone);
    nodes.forEach(node -> rig.start(grown.apply(node)));
    // It starts next with no seeds, as if its configuration had been rolled back with its disk.
    rig.store(first).identity().nameSeeds(Rig.addresses(nodes));
    rig.eventually("three replicas", () -> rig.serving("shards-0").size() == 3);
    Thread.sleep(3000); // The last newcomer has caught up a moment before it becomes a member.

    rig.stop(first);
    rig.wipe(first);
    Files.move(shelf, rig.folder(first));
    rig.restart(first);

    assertThat(Rig.await(rig.store(first).identity().mismatch())).contains("from another cluster");
  }

  @Test
  void aDamagedCopyOfTheIdentityIsMendedAndAfterTwoTheReplicasAreTakenBack() throws IOException {
    StoreIdentity store = foundAll();
    Node node = nodes.getFirst();
    for (String copy : List.of("identity", "identity.copy")) {
      rig.stop(node);
      Files.write(rig.folder(node).resolve(copy), new byte[3]);
      rig.restart(node);
      assertThat(rig.store(node).identity().store()).isEqualTo(store);
    }

    rig.stop(node);
    Path witness = Files.createFile(rig.folder(node).resolve("shards-0/witness"));
    Files.delete(rig.folder(node).resolve("identity"));
    Files.write(rig.folder(node).resolve("identity.copy"), new byte[3]);

    rig.restart(node);
    rig.awaitReady();

    assertThat(rig.store(node).identity().store()).isEqualTo(store);
    assertThat(witness).exists();
    assertThat(rig.folder(node).resolve("unidentified.kept")).isEmptyDirectory();
  }

  @Test
  void aMemberThatWasDeclaredGoneCostsNoEpochAndIsSetAsideIfItTurnsUp() throws IOException {
    foundAll();
    Rig.Caller caller = rig.caller(nodes, 1);
    Node gone = nodes.getFirst();
    List<Node> two = nodes.subList(1, 3);
    Store.Fence before = fence(caller);
    nodes.forEach(rig::stop);
    two.forEach(rig::restart);

    rig.eventually(
        "two serving",
        () -> {
          two.forEach(node -> rig.store(node).declareGone(gone.address()));
          return rig.serving("shards-0").size() == 2;
        });

    Store.Fence fresh = fence(caller);
    assertThat(fresh.epoch()).isGreaterThan(before.epoch()).isLessThan(Store.EPOCHS_BETWEEN_LOSSES);
    assertThat(stale(caller, before)).containsExactly(1);

    rig.restart(gone);
    rig.awaitReady();
    assertThat(stale(caller, fresh)).isEmpty();
  }

  private static int[] stale(Rig.Caller caller, Store.Fence fence) {
    Output batch = new Output();
    Commit.addBatch(batch, 1, fence.epoch(), fence.token(), 0, new Output(0));
    Commit check = new Commit(batch.toBytes());
    return caller.call((adapters, done) -> adapters.store().check(0, check, done));
  }

  private static Store.Fence fence(Rig.Caller caller) {
    return caller.call((adapters, done) -> adapters.store().fence(1, 1, done));
  }

  private StoreIdentity foundAll() {
    nodes.forEach(node -> rig.start(settings(node)));
    rig.awaitReady();
    return rig.store(nodes.getFirst()).identity().store();
  }

  private FoundingProgress found(Node node) {
    return Rig.await(rig.store(node).identity().found());
  }

  private StoreSettings settings(Node node) {
    return StoreSettings.defaults(node, nodes, 1, Rig.addresses(nodes), Rig.MEMORY_BYTES);
  }
}
