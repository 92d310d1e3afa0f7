package dev.tern.store.raft.table;

import dev.tern.core.Check;
import dev.tern.core.store.Commit.Operation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Follows the log, and keeps the whole value of each key that was written lately, so that a shard's
 * next owner loads those actors from memory. The log mostly holds appends, so a thread of its own
 * reads what lies beneath a key's first one.
 *
 * <p>It shares the locks of its tables: a shard's to look at that shard, and the writer's too to
 * change anything.
 */
final class Standby implements AutoCloseable {
  private static final int MOST_WANTED = 1 << 14;
  private static final long FILL_EVERY_NANOS = 20_000_000;

  private record Wanted(int shard, byte[] key) {}

  private record Found(Wanted wanted, ShardState at, byte[] value) {}

  private record Generations(Overlay young, Overlay old) {}

  private final Tables tables;
  private final Lock writing;
  private final Lock[] shardLocks;
  private final long generationBytes;
  private final Slabs slabs = new Slabs();
  private final BlockingQueue<Wanted> wanted = new ArrayBlockingQueue<>(MOST_WANTED);
  private final Thread filler =
      Thread.ofPlatform().daemon().name("tern-standby").unstarted(this::fillUntilClosed);
  private volatile Generations held = new Generations(new Overlay(slabs), new Overlay(slabs));
  private volatile boolean closed;

  Standby(Tables tables, Lock writing, Lock[] shardLocks, long memoryBytes) {
    this.tables = tables;
    this.writing = writing;
    this.shardLocks = shardLocks;
    generationBytes = memoryBytes / 2;
  }

  void start() {
    filler.start();
  }

  /** The key's whole value, as a put or a delete, or null if it is not held. */
  @Nullable Change get(int shard, byte[] key) {
    Generations now = held;
    Change young = now.young().get(shard, key);
    return young != null ? young : now.old().get(shard, key);
  }

  void follow(
      int shard, Operation operation, byte[] bytes, int keyAt, int keyLength, int at, int length) {
    byte[] key = Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength);
    if (operation == Operation.APPEND && !held.young().holds(shard, key)) {
      Change old = held.old().get(shard, key);
      if (old == null) {
        boolean _ = wanted.offer(new Wanted(shard, key));
        return;
      }
      put(shard, key, old.value());
    }
    held.young().write(shard, operation, bytes, keyAt, keyLength, at, length);
  }

  /** Forgets the older half if the younger is full. Only between two entries. */
  void makeRoom() {
    Generations last = held;
    if (last.young().bytes() >= generationBytes) {
      held = new Generations(new Overlay(slabs), last.young());
      // Whoever still looks at the old half holds one of these.
      for (Lock lock : shardLocks) {
        lock.lock();
        try {
          Check.that(!held.equals(last), "a generation would be freed while it is in use");
        } finally {
          lock.unlock();
        }
      }
      last.old().release();
    }
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(filler);
    while (filler.isAlive()) {
      LockSupport.parkNanos(100_000);
    }
    slabs.close();
  }

  private void fillUntilClosed() {
    while (!closed) {
      LockSupport.parkNanos(FILL_EVERY_NANOS);
      List<Wanted> round = new ArrayList<>();
      wanted.drainTo(round);
      List<Found> found = new ArrayList<>();
      try {
        for (Wanted it : round) {
          ShardState at = tables.state(it.shard());
          if (tables.get(it.shard(), it.key()) instanceof byte[] value) {
            found.add(new Found(it, at, value));
          }
        }
      } catch (IOException _) {
        // A caller's read will meet the damage, and report it.
      }
      keep(found);
    }
  }

  /** A value is current only if its shard has had no batch since the read began. */
  private void keep(List<Found> found) {
    writing.lock();
    try {
      for (Found it : found) {
        int shard = it.wanted().shard();
        if (!tables.state(shard).equals(it.at())) {
          continue;
        }
        shardLocks[shard].lock();
        try {
          put(shard, it.wanted().key(), it.value());
        } finally {
          shardLocks[shard].unlock();
        }
      }
    } finally {
      writing.unlock();
    }
  }

  private void put(int shard, byte[] key, byte[] value) {
    byte[] both = Arrays.copyOf(key, key.length + value.length);
    System.arraycopy(value, 0, both, key.length, value.length);
    held.young().write(shard, Operation.PUT, both, 0, key.length, key.length, value.length);
  }
}
