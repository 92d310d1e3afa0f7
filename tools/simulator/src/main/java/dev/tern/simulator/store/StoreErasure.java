package dev.tern.simulator.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Result;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.store.raft.StoreNode;
import dev.tern.store.raft.node.ReplicaPurge.PurgeProgress;
import dev.tern.testkit.invariant.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a secret into a shard of its own, and later erases it, wherever the shard has been. */
final class StoreErasure {
  private static final byte[] KEY = {'s'};
  private static final byte[] SECRET = "a secret to be erased".getBytes(ISO_8859_1);
  private static final long MARK = 7;

  private final StoreCluster cluster;
  private final StoreOperator operator;
  private final int shard;
  private final List<CompletableFuture<PurgeProgress>> answers = new ArrayList<>();
  private final Map<Integer, Long> positions = new TreeMap<>();

  StoreErasure(StoreCluster cluster, StoreOperator operator, int shard) {
    this.cluster = cluster;
    this.operator = operator;
    this.shard = shard;
    Output writes = new Output();
    Commit.addWrite(writes, Commit.Operation.PUT, KEY, SECRET, SECRET.length);
    commit(writes);
  }

  /** Returns once every replica says that it has purged its files, which must be true. */
  void erase(@Nullable StoreStandby holders) {
    Output writes = new Output();
    Commit.addWrite(writes, Commit.Operation.DELETE, KEY, KEY, 0);
    Commit.addWrite(
        writes,
        Commit.Operation.PUT,
        StoreKeys.erasureMark(),
        new Output().writeLong(MARK).toBytes(),
        Long.BYTES);
    commit(writes);
    List<StoreMachine> guests = holders == null ? List.of() : holders.machines();
    List<StoreMachine> all = Stream.concat(cluster.machines.stream(), guests.stream()).toList();
    int[] cleanRounds = {0};
    operator.require(
        "the replicas did not purge their files",
        () -> {
          answers.clear();
          all.forEach(machine -> machine.ask(node -> answers.add(purge(node, machine, holders))));
          // A log goes only as it grows.
          attempt(new Output(), () -> {});
        },
        () -> {
          boolean clean =
              answers.size() == all.size()
                  && answers.stream().allMatch(it -> it.isDone() && it.join().left().isEmpty());
          cleanRounds[0] = clean ? cleanRounds[0] + 1 : 0;
          return cleanRounds[0] == 2;
        });
    cluster.world.count("growth: a row was erased");
    all.forEach(StoreErasure::requireClean);
  }

  private CompletableFuture<PurgeProgress> purge(
      StoreNode node, StoreMachine machine, @Nullable StoreStandby holders) {
    if (machine.guestOf == null) {
      return node.purge(shard, MARK, false)
          .whenComplete(
              (it, _) ->
                  it.positions().forEach((group, at) -> positions.merge(group, at, Math::min)));
    }
    return holders != null && machine.guestOf.equals(holders.spare)
        ? node.purgeAsSpare(Map.copyOf(positions))
        : node.purge(shard, MARK, true);
  }

  /**
   * These tables rewrite their own file only now and then, and an operator deletes what is kept.
   */
  private static void requireClean(StoreMachine machine) {
    machine
        .disk
        .files()
        .forEach(
            (path, bytes) -> {
              if (machine.health().keySet().stream()
                      .anyMatch(group -> path.matches(".*/" + group + "/(log|snapshots|copied)/.*"))
                  && new String(bytes, ISO_8859_1).contains(new String(SECRET, ISO_8859_1))) {
                throw new Violation("Erased", path + " of " + machine + " has an erased row");
              }
            });
  }

  private void commit(Output writes) {
    boolean[] done = {false};
    operator.require(
        "a secret was not written", () -> attempt(writes, () -> done[0] = true), () -> done[0]);
  }

  private void attempt(Output writes, Runnable confirmed) {
    cluster
        .any(cluster.machines)
        .askAdapters(
            adapters ->
                adapters
                    .store()
                    .fence(
                        shard,
                        1,
                        fenced -> {
                          if (fenced instanceof Result.Ok<Store.Fence>(Store.Fence fence)) {
                            Output commit = new Output();
                            Commit.addBatch(commit, shard, fence.epoch(), fence.token(), 1, writes);
                            adapters
                                .store()
                                .commit(
                                    adapters.store().groupOf(shard),
                                    new Commit(commit.toBytes()),
                                    result -> {
                                      if (result instanceof Result.Ok<int[]>(int[] stale)
                                          && stale.length == 0) {
                                        confirmed.run();
                                      }
                                    });
                          }
                        }));
  }
}
