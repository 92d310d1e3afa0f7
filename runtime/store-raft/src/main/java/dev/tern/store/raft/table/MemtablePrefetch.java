package dev.tern.store.raft.table;

import dev.tern.api.spi.Input;
import dev.tern.core.store.Commit;

/**
 * Brings what a commit will change in an {@link Memtable} into the processor's cache. Each write
 * would meet several misses in turn. Taken a step at a time for all the writes, the misses overlap.
 * It changes nothing, and only the writer may use it.
 */
final class MemtablePrefetch implements Commit.Visitor {
  /** What more would fetch may be gone from the cache again before it is used. */
  private static final int MOST_WRITES = 1024;

  private final int[] shards = new int[MOST_WRITES];
  private final int[] hashes = new int[MOST_WRITES];
  private Memtable overlay;
  private int shard;
  private int count;

  /** Only written, so that the compiler keeps the reads. */
  int touched;

  MemtablePrefetch(Memtable overlay) {
    this.overlay = overlay;
  }

  void prefetch(Memtable open, Input commit) {
    overlay = open;
    count = 0;
    Commit.accept(new Input(commit.array(), commit.position(), commit.remaining()), this);
    touched = open.prefetch(shards, hashes, count);
  }

  @Override
  public boolean batch(int next, long epoch, int token, long sequence) {
    shard = next;
    return count < MOST_WRITES;
  }

  @Override
  public void write(
      Commit.Operation operation, byte[] bytes, int keyAt, int keyLength, int valueAt, int length) {
    if (count < MOST_WRITES) {
      shards[count] = shard;
      hashes[count++] = overlay.hash(bytes, keyAt, keyLength);
    }
  }
}
