package dev.tern.store.raft.table;

import dev.tern.api.spi.Input;
import dev.tern.core.store.Commit.Operation;
import dev.tern.core.store.Store.Page;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shards of one replica. One thread at a time writes; any may read meanwhile, and sees each
 * batch whole or not at all. Nothing may run during or after {@link #close}.
 */
public interface Tables extends AutoCloseable {
  /** The changes of one log entry. */
  interface Changes<T> {
    T make(Writer writer) throws IOException;
  }

  /** Takes the changes of one log entry. */
  interface Writer {
    /** Hints that a commit is about to be written. The input is left where it is. */
    default void prefetch(Input commit) {}

    /** Sets a shard's state, with no writes. */
    void fence(int shard, ShardState state);

    /** As {@link #fence}, for a shard that moves or is filled anew, whose state may go back. */
    default void reset(int shard, ShardState state) {
      fence(shard, state);
    }

    /** Ends any batch before it, and starts one after which the shard has the given state. */
    void batch(int shard, ShardState state);

    /**
     * Adds a write to the batch. Its key and value lie in {@code bytes}. It is never a {@code
     * PUT_STAGED}, which the rules carry out by other writes.
     */
    void write(
        Operation operation, byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength);

    /** Ends the batch early. A writer must do so before it reads. */
    default void endBatch() {}
  }

  /** The tables as they were between two entries. No call may overlap {@link #close}. */
  interface View extends AutoCloseable {
    /** Until it is, nothing can be scanned. It does not block. */
    boolean isReady();

    ShardState state(int shard);

    Page scan(int shard, byte[] from, byte[] to, int maxBytes) throws IOException;

    @Override
    void close();
  }

  long appliedIndex();

  /** Makes the changes, which survive a crash together with the index or not at all. */
  <T> T apply(long index, Changes<T> changes) throws IOException;

  /** From memory, without blocking. A read begun afterwards sees all the batches that it counts. */
  ShardState state(int shard);

  byte @Nullable [] get(int shard, byte[] key) throws IOException;

  Page scan(int shard, byte[] from, byte[] to, int maxBytes) throws IOException;

  /**
   * For the writer, between two entries. It waits for no disk. The view keeps replaced rows on the
   * disk until it is closed, which must be before the tables are.
   */
  View pin();

  /** Saves all that has been applied to a new folder, while writes go on. */
  void checkpoint(Path folder) throws IOException;

  /** Saves all that has been applied in place, unless closing does that. */
  default void flush() throws IOException {}

  /** Rewrites a shard's files, so that none holds a row that has been replaced. Writes go on. */
  void compact(int shard) throws IOException;

  /** Whether it is time to call {@link #reclaim}. It does not block. */
  default boolean mayReclaim() {
    return false;
  }

  /**
   * Rewrites all files if much of them is rows that are gone, and returns whether it did. It blocks
   * for long, and writes go on.
   */
  default boolean reclaim() throws IOException {
    return false;
  }

  /** The sorted files in use just now. They never change, but may be deleted at any time. */
  List<Path> files();

  /** Checks one of {@link #files}, or a file of a checkpoint, against its own checksums. */
  void verify(Path file) throws IOException;

  /** About how much it holds, or 0 if that is not known. It does not block. */
  default long sizeBytes() {
    return 0;
  }

  /** Stops pacing what it writes in the background, for good. Any thread may call it. */
  default void hurry() {}

  @Override
  void close();
}
