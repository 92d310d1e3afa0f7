package dev.tern.testkit.world;

import dev.tern.core.store.Store;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a shard's latest writes replaced, so that it can be read as it was some batches ago. */
final class UndoLog {
  private static final int MAX_WRITES = 256;

  private record Undo(long epoch, long sequence, byte[] key, byte @Nullable [] before) {
    boolean isAfter(Store.Mark mark) {
      return epoch != mark.epoch() ? epoch > mark.epoch() : sequence > mark.sequence();
    }
  }

  private final ArrayDeque<Undo> writes = new ArrayDeque<>(0);
  private @Nullable Undo lastDropped;

  void add(long epoch, long sequence, byte[] key, byte @Nullable [] before) {
    writes.add(new Undo(epoch, sequence, key, before));
    if (writes.size() > MAX_WRITES) {
      lastDropped = writes.remove();
    }
  }

  /** Says that the writes up to this batch are not here. */
  void startAt(long epoch, long sequence) {
    lastDropped = new Undo(epoch, sequence, new byte[0], null);
  }

  /** Whether every write since the mark is still here. */
  boolean reaches(Store.Mark mark) {
    return lastDropped == null || !lastDropped.isAfter(mark);
  }

  /** The keys in {@code [from, to)} as they were at the mark, given what they are now. */
  NavigableMap<byte[], byte[]> viewAt(
      Store.Mark mark, NavigableMap<byte[], byte[]> latest, byte[] from, byte[] to) {
    NavigableMap<byte[], byte[]> view = new TreeMap<>(latest);
    for (Undo undo : writes.reversed()) {
      if (!undo.isAfter(mark)) {
        break;
      }
      if (Arrays.compareUnsigned(undo.key, from) >= 0 && Arrays.compareUnsigned(undo.key, to) < 0) {
        view.compute(undo.key, (_, _) -> undo.before);
      }
    }
    return view;
  }
}
