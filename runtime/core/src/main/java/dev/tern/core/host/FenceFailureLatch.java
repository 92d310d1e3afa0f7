package dev.tern.core.host;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Result;
import dev.tern.core.shard.HostContext;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;

/**
 * Keeps a host stalled that lost shards which it could not fence, until the store answers it. With
 * no shards it would ask the store nothing, seem well, and be given some again.
 */
final class FenceFailureLatch {
  private static final int ASK_AGAIN_MS = 200;

  private final HostContext context;
  private boolean raised;

  FenceFailureLatch(HostContext context) {
    this.context = context;
  }

  boolean raised() {
    return raised;
  }

  void raise(int shard) {
    if (!raised) {
      raised = true;
      ask(shard);
    }
  }

  /** With no writes a batch changes nothing, whatever its epoch. */
  private void ask(int shard) {
    Output batch = new Output(16);
    Commit.addBatch(batch, shard, 1, 0, new Output(0));
    Store store = context.store();
    store.commit(
        store.groupOf(shard),
        new Commit(batch.toBytes()),
        result -> {
          if (result instanceof Result.Failed) {
            context.loop().scheduleMs(ASK_AGAIN_MS, () -> ask(shard));
          } else {
            raised = false;
          }
        });
  }
}
