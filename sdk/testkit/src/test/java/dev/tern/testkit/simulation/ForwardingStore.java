package dev.tern.testkit.simulation;

import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import java.util.Optional;
import java.util.function.Consumer;

/** A store for a test to override in part. */
class ForwardingStore implements Store {
  private final Store store;

  ForwardingStore(Store store) {
    this.store = store;
  }

  @Override
  public int groups() {
    return store.groups();
  }

  @Override
  public boolean hasReplicaOn(int group, Address host) {
    return store.hasReplicaOn(group, host);
  }

  @Override
  public void fence(int shard, long assignment, Consumer<Result<Fence>> done) {
    store.fence(shard, assignment, done);
  }

  @Override
  public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
    store.commit(group, commit, done);
  }

  @Override
  public void check(int group, Commit commit, Consumer<Result<int[]>> done) {
    store.check(group, commit, done);
  }

  @Override
  public void read(Mark mark, byte[] key, Consumer<Result<Optional<byte[]>>> done) {
    store.read(mark, key, done);
  }

  @Override
  public void scan(Mark mark, byte[] from, byte[] to, int maxBytes, Consumer<Result<Page>> done) {
    store.scan(mark, from, to, maxBytes, done);
  }
}
