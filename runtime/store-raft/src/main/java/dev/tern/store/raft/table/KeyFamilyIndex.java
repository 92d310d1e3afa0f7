package dev.tern.store.raft.table;

import dev.tern.core.store.Commit.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Every row that the database holds in some families, a family being a shard's keys that share
 * their first byte. Outboxes have few rows and many deletes, and asking RocksDB's filters about
 * each delete took a third of the time spent applying entries.
 *
 * <p>A fold changes a copy, and then nobody changes that.
 */
final class KeyFamilyIndex {
  static final KeyFamilyIndex NONE = new KeyFamilyIndex(new BitSet(), new HashSet<>());

  private static final int FAMILY_BYTES = 3;
  private static final int FAMILIES = RocksDatabase.PARTS << 16;
  private static final int MOST_ROWS_A_FAMILY = 64;
  private static final int MOST_ROWS = 32_768;

  /** Counts the deletes in families that are not covered. A count lost to a race does no harm. */
  static final class Demand {
    /** These have cost about as much as counting their family would. */
    private static final int ENOUGH_DELETES = 16;

    /** A family that was too large seldom shrinks, and a task deletes three rows of such a one. */
    private static final int ENOUGH_FOR_RECOUNT = 4096;

    private final Map<Integer, Integer> deletes = new ConcurrentHashMap<>();

    void add(byte[] rowKey) {
      if (familyOf(rowKey) != FAMILIES) {
        deletes.merge(familyOf(rowKey), 1, Integer::sum);
      }
    }

    private void tooLarge(int family) {
      deletes.put(family, ENOUGH_DELETES - ENOUGH_FOR_RECOUNT);
    }

    private List<Integer> takeWanted() {
      List<Integer> wanted =
          deletes.keySet().stream().filter(it -> deletes.get(it) >= ENOUGH_DELETES).toList();
      wanted.forEach(deletes::remove);
      return wanted;
    }
  }

  private final BitSet families;
  private final Set<ByteBuffer> rows;

  private KeyFamilyIndex(BitSet families, Set<ByteBuffer> rows) {
    this.families = families;
    this.rows = rows;
  }

  boolean covers(byte[] rowKey) {
    return families.get(familyOf(rowKey));
  }

  /** For a row that is covered. */
  boolean holds(byte[] rowKey) {
    return rows.contains(ByteBuffer.wrap(rowKey));
  }

  KeyFamilyIndex copy() {
    return new KeyFamilyIndex((BitSet) families.clone(), new HashSet<>(rows));
  }

  /** Takes note of the rows on their way into the database. If they are many, it starts afresh. */
  RocksDatabase.Rows noting(RocksDatabase.Rows run) {
    return (operation, rowKey, value) -> {
      if (covers(rowKey) && operation == Operation.DELETE) {
        rows.remove(ByteBuffer.wrap(rowKey));
      } else if (covers(rowKey) && rows.add(ByteBuffer.wrap(rowKey)) && rows.size() > MOST_ROWS) {
        families.clear();
        rows.clear();
      }
      run.add(operation, rowKey, value);
    };
  }

  /** Covers the families in demand that turn out to be small. */
  void widen(Demand demand, RocksDatabase database) throws IOException {
    for (int family : demand.takeWanted()) {
      byte[] prefix = {(byte) (family >> 16), (byte) (family >> 8), (byte) family};
      List<byte[]> found = database.rowKeys(prefix, MOST_ROWS_A_FAMILY);
      if (found.size() < MOST_ROWS_A_FAMILY && rows.size() + found.size() <= MOST_ROWS) {
        families.set(family);
        found.forEach(rowKey -> rows.add(ByteBuffer.wrap(rowKey)));
      } else {
        demand.tooLarge(family);
      }
    }
  }

  /** A key that is empty, or starts with the highest byte, is in no family that can be covered. */
  private static int familyOf(byte[] rowKey) {
    return rowKey.length < FAMILY_BYTES || rowKey[2] == (byte) 0xFF
        ? FAMILIES
        : rowKey[0] << 16 | (rowKey[1] & 0xFF) << 8 | (rowKey[2] & 0xFF);
  }
}
