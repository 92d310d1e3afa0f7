package dev.tern.store.raft.table;

import dev.tern.core.store.Commit.Operation;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's recent writes, in the order in which they came. To write is only to copy. They are
 * indexed when someone reads, many at a time, which spares nearly all the misses of the processor's
 * cache that each would meet alone.
 *
 * <p>Any threads may read at once, but not while one writes.
 */
final class ShardWrites {
  /** What was written to the shard before. */
  interface Beneath {
    /**
     * Whether a key has no value there, and so needs no tombstone. It may always say false.
     *
     * @param likely whether that is likely enough to be worth a costly look
     */
    boolean surelyLacks(byte[] key, boolean likely);
  }

  // A row has a header of three integers, and then its key and its value.

  /** The place of the row that an append adds to. It is set as the row is indexed. */
  private static final int EARLIER = 0;

  private static final int KEY_LENGTH_AND_OPERATION = 4;
  private static final int VALUE_LENGTH = 8;
  static final int HEADER_BYTES = 12;

  /** The writer indexes a shard that has more, so that no reader keeps it waiting for long. */
  private static final int MOST_UNINDEXED_BYTES = 1 << 20;

  /** What more would fetch may be gone from the cache again before it is used. */
  private static final int MOST_PREFETCHED_BYTES = 2 << 20;

  private static final int OPERATION_BITS = 2;
  private static final int SHORT_KEY_BYTES = 64;
  private static final Operation[] OPERATIONS = Operation.values();
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private final PagedBytes rows;
  private final Beneath beneath;
  private final LongConsumer indexGrew;
  private final KeyIndex newest = new KeyIndex(this::isAt);

  /** Of the row that was last looked at. */
  private final byte[] header = new byte[HEADER_BYTES];

  private final byte[] shortKey = new byte[SHORT_KEY_BYTES];

  /** Where the last whole row ends. */
  private int written;

  private int indexed;

  /** Only written, so that the compiler keeps the reads. */
  int prefetched;

  ShardWrites(PagedBytes rows, Beneath beneath, LongConsumer indexGrew) {
    this.rows = rows;
    this.beneath = beneath;
    this.indexGrew = indexGrew;
  }

  /**
   * @param scratch has room for a header
   */
  void write(
      byte[] scratch,
      Operation operation,
      byte[] key,
      int keyAt,
      int keyLength,
      byte[] value,
      int valueAt,
      int valueLength) {
    INT.set(scratch, EARLIER, KeyIndex.ABSENT);
    INT.set(scratch, KEY_LENGTH_AND_OPERATION, keyLength << OPERATION_BITS | operation.ordinal());
    INT.set(scratch, VALUE_LENGTH, valueLength);
    rows.append(scratch, 0, HEADER_BYTES);
    rows.append(key, keyAt, keyLength);
    rows.append(value, valueAt, valueLength);
    written = rows.size();
    if (written - indexed > MOST_UNINDEXED_BYTES) {
      index();
    }
  }

  synchronized boolean holds(byte[] key) {
    index();
    return newest.get(key) != KeyIndex.ABSENT;
  }

  /** The net effect of all writes to a key. */
  synchronized @Nullable KeyChange get(byte[] key) {
    index();
    int last = newest.get(key);
    if (last == KeyIndex.ABSENT) {
      return null;
    }
    int length = valueLength(last);
    Operation first = operation();
    boolean revived = false;
    byte[] value = new byte[length];
    for (int place = last; place != KeyIndex.ABSENT; place = field(EARLIER)) {
      lookAt(place);
      revived |= first == Operation.DELETE && operation() == Operation.APPEND;
      length -= field(VALUE_LENGTH);
      rows.read(place + HEADER_BYTES + key.length, value, length, field(VALUE_LENGTH));
    }
    return new KeyChange(revived ? Operation.PUT : first, value);
  }

  /** The changed keys in no order, from {@code from} and below {@code to} if that is given. */
  synchronized List<byte[]> keys(byte[] from, byte @Nullable [] to) {
    index();
    List<byte[]> keys = new ArrayList<>();
    newest.near(
        from,
        to,
        place -> {
          lookAt(place);
          byte[] key = readKey(place, new byte[keyLength()]);
          if (Arrays.compareUnsigned(key, from) >= 0
              && (to == null || Arrays.compareUnsigned(key, to) < 0)) {
            keys.add(key);
          }
        });
    return keys;
  }

  /** Whether no more keys and bytes than these would be left of it if each key had one row. */
  synchronized boolean shrinksTo(int mostKeys, long mostBytes) {
    index();
    if (newest.count() > mostKeys) {
      return false;
    }
    long[] bytes = {0};
    newest.near(
        new byte[0], null, last -> bytes[0] += valueLength(last) + HEADER_BYTES + keyLength());
    return bytes[0] <= mostBytes;
  }

  /** It may not be used afterwards. */
  synchronized void free() {
    rows.free();
    indexGrew.accept(-newest.bytes());
  }

  int bytes() {
    return written;
  }

  /** For one who is about to read all of them. */
  synchronized void prefetch() {
    prefetched = rows.prefetch(0, Math.min(written, MOST_PREFETCHED_BYTES));
  }

  private synchronized void index() {
    if (indexed == written) {
      return;
    }
    prefetched = rows.prefetch(indexed, Math.min(written - indexed, MOST_PREFETCHED_BYTES));
    // With fewer new rows, most of the index would not be used.
    prefetched += written - indexed > newest.bytes() ? newest.prefetch() : 0;
    long bytesBefore = newest.bytes();
    byte[] key = new byte[SHORT_KEY_BYTES];
    while (indexed < written) {
      lookAt(indexed);
      int keyLength = keyLength();
      int rowBytes = HEADER_BYTES + keyLength + field(VALUE_LENGTH);
      key = readKey(indexed, keyLength > key.length ? new byte[keyLength] : key);
      add(indexed, operation(), key, keyLength);
      indexed += rowBytes;
    }
    indexGrew.accept(newest.bytes() - bytesBefore);
  }

  private void add(int place, Operation operation, byte[] key, int keyLength) {
    if (operation == Operation.DELETE) {
      // A key that comes and goes between two folds leaves no tombstone for scans to step over.
      byte[] deleted = Arrays.copyOf(key, keyLength);
      if (beneath.surelyLacks(deleted, newest.get(deleted) != KeyIndex.ABSENT)) {
        newest.remove(deleted);
        return;
      }
    }
    int earlier = newest.put(key, keyLength, place);
    if (operation == Operation.APPEND && earlier != KeyIndex.ABSENT) {
      INT.set(header, EARLIER, earlier);
      rows.overwrite(place, header, Integer.BYTES);
    }
  }

  /** Of the value that ends in this row. It looks last at the row that begins it. */
  private int valueLength(int last) {
    int length = 0;
    for (int place = last; place != KeyIndex.ABSENT; place = field(EARLIER)) {
      lookAt(place);
      length += field(VALUE_LENGTH);
    }
    return length;
  }

  private boolean isAt(int place, byte[] key, int keyLength) {
    lookAt(place);
    if (keyLength() != keyLength) {
      return false;
    }
    byte[] held = readKey(place, keyLength > SHORT_KEY_BYTES ? new byte[keyLength] : shortKey);
    return Arrays.equals(held, 0, keyLength, key, 0, keyLength);
  }

  private void lookAt(int place) {
    rows.read(place, header, 0, HEADER_BYTES);
  }

  private byte[] readKey(int place, byte[] into) {
    rows.read(place + HEADER_BYTES, into, 0, keyLength());
    return into;
  }

  private int keyLength() {
    return field(KEY_LENGTH_AND_OPERATION) >>> OPERATION_BITS;
  }

  private Operation operation() {
    return OPERATIONS[field(KEY_LENGTH_AND_OPERATION) & ((1 << OPERATION_BITS) - 1)];
  }

  private int field(int at) {
    return (int) INT.get(header, at);
  }
}
