package dev.tern.simulator.store;

import static java.util.Objects.requireNonNull;

import dev.tern.api.spi.Output;
import dev.tern.core.link.CommitMark;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Commit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Has the clients' batches store their marks, as a host's do. */
final class BatchMarks {
  private static final int KEPT_EPOCHS = 64;

  private final Map<Long, CommitMark> ofWrites = new HashMap<>();

  CommitMark of(long write) {
    return requireNonNull(ofWrites.get(write));
  }

  /**
   * @param held the writes that the shard has before this one
   */
  void add(Output changes, long write, CommitMark mark, long[] held) {
    ofWrites.put(write, mark);
    if (held.length > 0 && !of(held[held.length - 1]).sameRun(mark)) {
      TreeMap<Long, CommitMark> ends = new TreeMap<>();
      for (long earlier : held) {
        ends.put(of(earlier).epoch(), of(earlier));
      }
      List<CommitMark> kept = ends.reversed().values().stream().limit(KEPT_EPOCHS).toList();
      put(
          changes,
          StoreKeys.earlierMarks(),
          new Output().writeList(kept.reversed(), CommitMark::write));
    }
    Output last = new Output();
    mark.write(last);
    put(changes, StoreKeys.lastMark(), last);
  }

  private static void put(Output changes, byte[] key, Output value) {
    Commit.addWrite(changes, Commit.Operation.PUT, key, value.toBytes(), value.size());
  }
}
