package dev.tern.simulator.store;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.recovery.ClusterCut;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Reads the clients' shards at one cut. What it finds is judged as any read that began with it. */
final class StoreBackup {
  private final StoreCluster cluster;
  private final Cuts cuts;
  private final ClusterCut cut;
  private final long askedNanos;
  private final Map<Integer, long[]> found = new TreeMap<>();

  StoreBackup(StoreCluster cluster, Loop loop, Store store) {
    this.cluster = cluster;
    askedNanos = cluster.world.nanos();
    cuts = Objects.requireNonNull(store.cuts());
    Topology.Region region =
        new Topology.Region(1, StoreCluster.REGION, Topology.Standing.ACTIVE, 0, List.of());
    cut =
        new ClusterCut(
            loop, (_, number, step, done) -> cuts.step(number, step, done), List.of(region));
    // Shards go on moving before they are read.
    var _ = cut.take().thenRun(() -> loop.scheduleMs(loop.random().nextInt(3_000), this::readNext));
  }

  private void readNext() {
    if (found.size() == cluster.shape.shards().size()) {
      var _ = cut.confirm().thenRun(this::finish);
      return;
    }
    int shard = cluster.shape.shards().get(found.size());
    cuts.scan(
        cut.number(),
        shard,
        new byte[0],
        result -> {
          switch (result) {
            case Result.Ok<Cuts.Rows>(Cuts.Rows rows) -> {
              found.put(
                  shard,
                  StoreClient.writesIn(
                      StoppedStore.valueIn(rows.page().entries(), StoreClient.KEY)));
              readNext();
            }
            case Result.Failed<Cuts.Rows> it -> cut.lose(it.reason());
          }
        });
  }

  private void finish() {
    var _ = cut.release();
    cluster.world.count("growth: a backup was read at one cut");
    found.forEach(
        (shard, writes) ->
            cluster.history.add(
                new StoreHistory.View(
                    cluster.subject(shard),
                    "a backup",
                    askedNanos,
                    cluster.world.nanos(),
                    writes)));
  }
}
