package dev.tern.core.recovery;

import dev.tern.api.spi.Output;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Result;
import dev.tern.core.shard.HostContext;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import java.util.function.Consumer;

/**
 * Puts some of a backup's rows into a shard that has never been open, under an epoch of its own.
 */
record ShardLoad(
    HostContext host, int shard, RecoveryRequest.Load load, Consumer<RecoveryResponse> answer) {
  void start() {
    Topology topology = host.cluster().topology();
    if (topology.ancestry().backup() != load.backup()) {
      fail("the host has not yet heard of the restore");
    } else if (topology.awaitsBackup()) {
      host.store().fenceAbove(shard, load.part().epoch(), this::write);
    } else {
      reportOvertaken();
    }
  }

  private void write(Result<Store.Fence> fenced) {
    switch (fenced) {
      case Result.Failed<Store.Fence> it -> fail(it.reason());
      case Result.Ok<Store.Fence> it when it.value().epoch() == Store.DECLINED -> reportOvertaken();
      case Result.Ok<Store.Fence> _ when load.part().rows().isEmpty() ->
          answer.accept(new RecoveryResponse.Done());
      case Result.Ok<Store.Fence> it ->
          host.store().commit(host.store().groupOf(shard), commitUnder(it.value()), this::end);
    }
  }

  private Commit commitUnder(Store.Fence fence) {
    Output writes = new Output();
    for (Store.Entry row : load.part().rows()) {
      Commit.addWrite(writes, Commit.Operation.PUT, row.key(), row.value(), row.value().length);
    }
    Output batch = new Output();
    Commit.addBatch(batch, shard, fence.epoch(), fence.token(), 1, writes);
    return new Commit(batch.toBytes());
  }

  private void end(Result<int[]> stale) {
    switch (stale) {
      case Result.Failed<int[]> it -> fail(it.reason());
      case Result.Ok<int[]> it when it.value().length > 0 -> fail("the shard's epoch has ended");
      case Result.Ok<int[]> _ -> answer.accept(new RecoveryResponse.Done());
    }
  }

  private void fail(String reason) {
    answer.accept(new RecoveryResponse.Trouble(reason, false));
  }

  private void reportOvertaken() {
    answer.accept(RestoreParticipant.OVERTAKEN);
  }
}
