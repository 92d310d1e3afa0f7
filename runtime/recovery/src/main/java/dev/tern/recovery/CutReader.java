package dev.tern.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.core.recovery.ClusterCut;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.recovery.RecoveryResponse;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.Store;
import dev.tern.core.store.StoredShard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Takes one cut of some regions through their hosts, and reads its shards. */
final class CutReader {
  private final RecoveryClient envoy;
  private final ClusterCut cut;

  /** By region id: the seeds that have not failed of late. */
  private final Map<Integer, List<Address>> hosts = new HashMap<>();

  /** By region id: the one host that has a database's view. */
  private final Map<Integer, Address> viewHolders = new HashMap<>();

  CutReader(RecoveryClient envoy, List<Topology.Region> regions) {
    this.envoy = envoy;
    this.cut = new ClusterCut(envoy.loop(), this::step, regions);
  }

  ClusterCut cut() {
    return cut;
  }

  /** Ends a sweep that is still going after its cut has been lost. */
  void requireHeld() {
    if (cut.hasEnded()) {
      throw new RecoveryFailed("This try of the backup has been given up.");
    }
  }

  CompletableFuture<StoredShard> read(Topology.Region region, int shard) {
    return readOn(region, shard, new ArrayList<>());
  }

  private CompletableFuture<StoredShard> readOn(
      Topology.Region region, int shard, List<Store.Entry> rows) {
    byte[] from = rows.isEmpty() ? new byte[0] : StoreKeys.after(rows.getLast().key());
    return RetryPolicy.retry(envoy, "back up shard " + shard, () -> page(region, shard, from))
        .thenCompose(
            read -> {
              rows.addAll(read.page().entries());
              return read.page().more()
                  ? readOn(region, shard, rows)
                  : completedFuture(new StoredShard(read.epoch(), rows));
            });
  }

  private CompletableFuture<Cuts.Rows> page(Topology.Region region, int shard, byte[] from) {
    requireHeld();
    return ask(
            hostFor(region, shard), region, shard, new RecoveryRequest.ReadCut(cut.number(), from))
        .thenApply(
            answer -> {
              if (answer instanceof RecoveryResponse.Trouble(String reason, boolean lasting)) {
                if (lasting) {
                  cut.lose(region.name() + " failed (" + reason + ")");
                }
                throw new TransientFailure(region.name() + ": " + reason);
              }
              return ((RecoveryResponse.CutRows) answer).rows();
            });
  }

  private void step(
      Topology.Region region, long number, Cuts.Step step, Consumer<Result<Cuts.Status>> done) {
    Address host = hostFor(region, 0);
    var _ =
        ask(host, region, 0, new RecoveryRequest.StepCut(number, step))
            .thenAccept(
                answer -> {
                  if (answer instanceof RecoveryResponse.Trouble it) {
                    done.accept(new Result.Failed<>(it.reason(), it.lasting()));
                    return;
                  }
                  Cuts.Status status = ((RecoveryResponse.CutStatus) answer).status();
                  if (!status.followsNumber()) {
                    viewHolders.put(region.id(), host);
                  }
                  done.accept(new Result.Ok<>(status));
                })
            .exceptionally(
                failure -> {
                  cut.lost().completeExceptionally(failure);
                  return null;
                });
  }

  private CompletableFuture<RecoveryResponse> ask(
      Address host, Topology.Region region, int shard, RecoveryRequest request) {
    return envoy
        .askHost(host, region, shard, request)
        .thenApply(
            answer -> {
              if (answer instanceof RecoveryResponse.Trouble) {
                hostsOf(region).remove(host);
              }
              return answer;
            });
  }

  private Address hostFor(Topology.Region region, int shard) {
    List<Address> all = hostsOf(region);
    return viewHolders.getOrDefault(region.id(), all.get(shard % all.size()));
  }

  private List<Address> hostsOf(Topology.Region region) {
    return hosts.compute(
        region.id(),
        (_, left) -> left == null || left.isEmpty() ? new ArrayList<>(region.seeds()) : left);
  }
}
