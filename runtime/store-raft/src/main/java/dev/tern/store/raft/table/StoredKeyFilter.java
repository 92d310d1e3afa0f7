package dev.tern.store.raft.table;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One Bloom filter over all the keys of a database, for tables that are mostly asked for keys which
 * they lack. It says so by reading one word, where RocksDB asks the filter of each sorted run.
 *
 * <p>It is not stored. Once enough has been folded to repay the work, a thread of its own reads in
 * the keys that are there, a shard at a time, and each later fold adds its own. It says nothing of
 * a shard that has not been read. Its size is fixed, so it rules out fewer keys as it fills.
 */
final class StoredKeyFilter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoredKeyFilter.class);
  private static final VarHandle WORD = JAVA_LONG.varHandle();

  /** At a byte a key, it lets 3% of absent keys through. */
  private static final int BITS_A_KEY = 4;

  /** To read so much of the files takes about as long as the filter saves on a few new keys. */
  private static final int STORED_BYTES_A_FOLDED_KEY = 1024;

  private static final int LEAST_FOLDED_KEYS = 1024;

  private final RocksDatabase database;
  private final long wordsAShard;
  private final Arena arena = Arena.ofShared();

  /** Callers choose keys, and must not be able to choose ones that collide. */
  private final long seed = new SplittableRandom().nextLong();

  /** Set before the first shard is read. */
  private MemorySegment words = MemorySegment.NULL;

  private @Nullable CompletableFuture<Void> reader;
  private long foldedKeys;

  /** Each shard below this has all its keys in the filter. */
  private volatile int shardsRead;

  private volatile boolean closed;

  /** With too few bytes for a word a shard, it never rules out a key. */
  StoredKeyFilter(RocksDatabase database, long bytes) {
    this.database = database;
    wordsAShard = bytes / Long.BYTES / AppliedState.SHARDS;
  }

  long bytes() {
    return wordsAShard * Long.BYTES * AppliedState.SHARDS;
  }

  /** True only if no fold that has ended, and none before the database opened, had the key. */
  boolean rulesOut(int shard, byte[] key) {
    if (shard >= shardsRead) {
      return false;
    }
    long hash = KeyHash.of(seed, key, 0, key.length);
    return (bits(hash) & ~words.get(JAVA_LONG, offset(shard, hash))) != 0;
  }

  /** For a fold, with each key that it writes. */
  void add(int shard, byte[] key) {
    if (shard < shardsRead) {
      // The reader has left these words, and a plain write lets the misses of the cache overlap.
      long hash = KeyHash.of(seed, key, 0, key.length);
      long offset = offset(shard, hash);
      words.set(JAVA_LONG, offset, words.get(JAVA_LONG, offset) | bits(hash));
    } else if (reader != null) {
      setAtomically(shard, key);
    }
  }

  /** For a fold, once the database has its keys. */
  void folded(long keys) {
    foldedKeys += keys;
    if (reader == null
        && wordsAShard > 0
        && foldedKeys >= LEAST_FOLDED_KEYS + database.dataBytes() / STORED_BYTES_A_FOLDED_KEY) {
      words = arena.allocate(bytes(), Long.BYTES);
      reader =
          CompletableFuture.runAsync(
              this::readAll,
              task -> Thread.ofPlatform().daemon().name("tern-store-filter").start(task));
    }
  }

  private void readAll() {
    try {
      while (shardsRead < AppliedState.SHARDS && !closed) {
        int shard = shardsRead;
        database.forEachKey(shard, key -> setAtomically(shard, key));
        shardsRead = shard + 1;
      }
    } catch (IOException e) {
      LOG.warn("Could not read a table's keys, so new ones take longer until it is reopened", e);
    }
  }

  private void setAtomically(int shard, byte[] key) {
    long hash = KeyHash.of(seed, key, 0, key.length);
    long _ = (long) WORD.getAndBitwiseOr(words, offset(shard, hash), bits(hash));
  }

  /** A shard's words lie together, so that a fold finds them in the processor's cache. */
  private long offset(int shard, long hash) {
    return (shard * wordsAShard + Math.unsignedMultiplyHigh(hash, wordsAShard)) * Long.BYTES;
  }

  private static long bits(long hash) {
    long bits = 0;
    for (int i = 0; i < BITS_A_KEY; i++) {
      bits |= 1L << (hash >>> (6 * i));
    }
    return bits;
  }

  /** No fold may be under way. */
  @Override
  public void close() {
    closed = true;
    if (reader != null) {
      reader.exceptionally(_ -> null).join();
    }
    arena.close();
  }
}
