package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state that a group replicates. It need not fsync as it applies: after a crash, the log is
 * replayed from whatever {@link #appliedIndex} survived.
 *
 * <p>All methods but {@link #coldStart}, {@link #preview}, {@link #save}, {@link #files}, {@link
 * #sizeBytes}, {@link #verify} and {@link #hurry} are called one at a time, off the loop. A method
 * that throws {@link CorruptData} has the machine rebuilt from a sound copy. After any other
 * exception, such as a full disk, the machine is closed and opened again.
 */
public interface ReplicatedStateMachine extends AutoCloseable {
  /** Opens the machine kept in a folder, or an empty one if the folder is empty. */
  interface Opener {
    ReplicatedStateMachine open(Path folder) throws IOException;
  }

  /** Answers entries ahead of the machine, which may then apply them much later. */
  interface Preview {
    /**
     * It is given every entry in turn, beginning with the first that the machine lacks.
     *
     * @return what the proposer is told, or null if the entry must be applied now. The machine then
     *     has every entry before the next is given.
     */
    byte @Nullable [] answer(Input entry) throws IOException;
  }

  /** A new one. Most machines have every entry applied at once. */
  default Preview preview() {
    return _ -> null;
  }

  /**
   * The index of the last entry that the state contains, stored atomically with it; 0 if none.
   * Asked after opening and after {@link #load}. Entries up to it are not applied again.
   */
  long appliedIndex();

  /**
   * Applies a committed entry, deterministically. Indexes rise, with gaps.
   *
   * @param term in which the entry was written
   * @param entry valid only during this call
   * @return what the proposer is told
   */
  byte[] apply(long index, long term, Input entry) throws IOException;

  /**
   * The entry with which a leader records that the group may have gone back in time, before it
   * serves. It is asked for on the loop.
   *
   * @param id random, and never 0
   */
  byte[] coldStart(long id);

  /**
   * Ends a run of {@link #apply} calls, whose effects must now be visible to readers. None of their
   * results, and no barrier that waits for them, is reported before this returns.
   */
  default void endBatch() throws IOException {}

  /**
   * Writes a snapshot into a folder that does not exist yet, as plain files with no subfolders.
   * Runs on a background thread <em>while entries are being applied</em>: any consistent state that
   * includes every batch ended before the call will do. The files must never change afterwards, so
   * hard links to immutable files are welcome.
   */
  void save(Path folder) throws IOException;

  /** Replaces the whole state with a snapshot, leaving the snapshot's files as they are. */
  void load(Path folder) throws IOException;

  /** The files that hold the state and never change, for the scrubber. Some may since have gone. */
  default List<Path> files() {
    return List.of();
  }

  /**
   * Throws {@link CorruptData} if one of {@link #files}, or a file that {@link #save} wrote, fails
   * the machine's own checksums.
   */
  default void verify(Path file) throws IOException {}

  /** About the size of a snapshot taken now, or 0 if that is not known. It is asked on the loop. */
  default long sizeBytes() {
    return 0;
  }

  /** Saves all that it has applied, so that the log is no longer the only copy of that. */
  default void flush() throws IOException {}

  /** Says that it is about to be closed, so that a {@link #save} should not take its time. */
  default void hurry() {}

  @Override
  void close();
}
