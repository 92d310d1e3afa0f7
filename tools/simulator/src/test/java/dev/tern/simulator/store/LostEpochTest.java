package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.testkit.contract.Batch;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** After two bad disks, a group grants an epoch again while its first owner is cut off (T9601). */
final class LostEpochTest {
  /** No simulated client uses it. */
  private static final int SHARD = 77;

  /** Not the first, since a fence that fails may have taken one all the same. */
  private static final long EPOCH = 4;

  @Test
  void onlyItsSecondOwnerHasBatchesConfirmedAndChecksPassed() {
    ScriptedStore.play(
        (cluster, episodes) -> {
          StoreMachine old = cluster.machines.get(0);
          StoreMachine living = cluster.machines.get(1);
          cluster.quiet = true;
          cluster.world.runForMs(1_000);
          SimDisk copy = old.disk.copy();
          SimLinks.Cut lag = episodes.nemesis.isolate(cluster.machines.get(2));
          Store.Fence lost = fenceUpTo(EPOCH, cluster, living);
          assertThat(staleIn(cluster, living, lost, 1)).isEmpty();
          old.halt(false);
          old.disk = copy.copy();
          old.memory = new StoreMachine.Pages();
          episodes.nemesis.isolate(living);
          cluster.links.remove(lag);
          old.start();
          episodes.operator.require(
              "the two did not go on", () -> episodes.operator.declareGone(living), old::isReady);
          Store.Fence again = fenceUpTo(EPOCH, cluster, old);
          assertThat(again.epoch()).isEqualTo(lost.epoch());
          assertThat(staleIn(cluster, old, again, 1)).isEmpty();
          episodes.nemesis.calm();
          cluster.world.runForMs(10_000);

          for (int sequence = 0; sequence <= 2; sequence++) {
            assertThat(staleIn(cluster, living, lost, sequence)).containsExactly(SHARD);
          }
          assertThat(staleIn(cluster, old, again, 2)).isEmpty();
        });
  }

  private static Store.Fence fenceUpTo(long epoch, StoreCluster cluster, StoreMachine host) {
    Store.Fence fence = insist(cluster, host, (store, done) -> store.fence(SHARD, 1, done));
    return fence.epoch() < epoch ? fenceUpTo(epoch, cluster, host) : fence;
  }

  /** The sequence 0 is a check. */
  private static int[] staleIn(
      StoreCluster cluster, StoreMachine host, Store.Fence owner, int sequence) {
    Batch batch = new Batch(SHARD, owner.epoch(), sequence).bearing(owner.token());
    Commit commit = Batch.commitOf(sequence == 0 ? batch : batch.append("k", "v"));
    return insist(
        cluster,
        host,
        (store, done) -> {
          if (sequence == 0) {
            store.check(0, commit, done);
          } else {
            store.commit(0, commit, done);
          }
        });
  }

  private static <T> T insist(
      StoreCluster cluster, StoreMachine host, BiConsumer<Store, Consumer<Result<T>>> call) {
    for (int attempts = 0; attempts < 20; attempts++) {
      cluster.world.runForMs(500);
      List<Result<T>> results = new ArrayList<>();
      host.askAdapters(it -> call.accept(it.store(), results::add));
      assertThat(cluster.world.runUntil(() -> !results.isEmpty(), 10_000)).isTrue();
      if (results.getFirst() instanceof Result.Ok<T>(T value)) {
        return value;
      }
    }
    throw new AssertionError("the store does not answer " + host + ": " + cluster.status());
  }
}
