package dev.tern.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.api.spi.Utf8;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * Names and their scores, highest first, as a field of an actor's state. It is packed into three
 * arrays, so to load or encode it is to copy them, and a save stores about what has changed. An
 * entry takes 17 bytes and its name.
 */
public final class Ranking {
  public static final int MOST_NAME_BYTES = 255;

  private static final int HEAD_BYTES = Long.BYTES + 1;
  private static final VarHandle SCORE =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** A name and its score. */
  public record Entry(String name, long score) {}

  /** Each entry's score, the length of its name, and its name. A removed one leaves zeros. */
  private byte[] entries = {};

  /** Where the entries begin, in order of name. */
  private int[] byName = {};

  /** The same in order of rank, and then of name. */
  private int[] byRank = {};

  private int size;
  private int usedBytes;
  private int removedBytes;

  public int size() {
    return size;
  }

  /**
   * Sets a name's score.
   *
   * @throws Rejected if the name is too long, or has half of a surrogate pair
   */
  public void put(String name, long score) {
    byte[] key = keyOf(name);
    int place = search(byName, at -> compareName(at, key));
    int start;
    if (place >= 0) {
      start = byName[place];
      delete(byRank, placeInRank(key, scoreAt(start)));
      size--;
    } else {
      start = append(key);
      insert(byName, ~place, start);
    }
    SCORE.set(entries, start, score);
    insert(byRank, ~placeInRank(key, score), start);
    size++;
  }

  /** Returns whether the name had a score. */
  public boolean remove(String name) {
    byte[] key = keyOf(name);
    int place = search(byName, at -> compareName(at, key));
    if (place < 0) {
      return false;
    }
    int start = byName[place];
    delete(byRank, placeInRank(key, scoreAt(start)));
    delete(byName, place);
    size--;
    removedBytes += endOf(start) - start;
    Arrays.fill(entries, start, endOf(start), (byte) 0);
    if (removedBytes > usedBytes / 8) {
      compact();
    }
    return true;
  }

  public Optional<Long> scoreOf(String name) {
    byte[] key = keyOf(name);
    int place = search(byName, at -> compareName(at, key));
    return place < 0 ? Optional.empty() : Optional.of(scoreAt(byName[place]));
  }

  /** The best is 1. Equal scores share a rank, as in 1, 2, 2, 4. */
  public Optional<Integer> rankOf(String name) {
    return scoreOf(name).map(score -> countAbove(score) + 1);
  }

  /** How many entries have a higher score than this. */
  public int countAbove(long score) {
    return ~search(byRank, at -> scoreAt(at) > score ? -1 : 1);
  }

  /** Up to {@code count} entries, after the best {@code skipped}. Ties come in order of name. */
  public List<Entry> range(int skipped, int count) {
    int from = Math.clamp(skipped, 0, size);
    return Arrays.stream(byRank, from, from + Math.clamp(count, 0, size - from))
        .mapToObj(
            at ->
                new Entry(
                    new String(entries, at + HEAD_BYTES, endOf(at) - at - HEAD_BYTES, UTF_8),
                    scoreAt(at)))
        .toList();
  }

  private static byte[] keyOf(String name) {
    byte[] key = name.getBytes(UTF_8);
    if (key.length > MOST_NAME_BYTES || !Utf8.canEncode(name)) {
      throw new Rejected(
          "a name in a ranking is whole characters, in at most " + MOST_NAME_BYTES + " bytes");
    }
    return key;
  }

  private int placeInRank(byte[] key, long score) {
    return search(
        byRank,
        at -> scoreAt(at) == score ? compareName(at, key) : Long.compare(score, scoreAt(at)));
  }

  /**
   * As {@link Arrays#binarySearch}, given how the entry at an offset compares with the one sought.
   */
  private int search(int[] index, IntUnaryOperator comparison) {
    int low = 0;
    for (int high = size - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      int order = comparison.applyAsInt(index[middle]);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return ~low;
  }

  private long scoreAt(int start) {
    return (long) SCORE.get(entries, start);
  }

  private int endOf(int start) {
    return start + HEAD_BYTES + Byte.toUnsignedInt(entries[start + Long.BYTES]);
  }

  private int compareName(int start, byte[] key) {
    return Arrays.compareUnsigned(entries, start + HEAD_BYTES, endOf(start), key, 0, key.length);
  }

  private void insert(int[] index, int place, int start) {
    System.arraycopy(index, place, index, place + 1, size - place);
    index[place] = start;
  }

  private void delete(int[] index, int place) {
    System.arraycopy(index, place + 1, index, place, size - place - 1);
  }

  private int append(byte[] key) {
    int start = usedBytes;
    usedBytes += HEAD_BYTES + key.length;
    if (usedBytes > entries.length) {
      entries = Arrays.copyOf(entries, withRoom(usedBytes));
    }
    if (size == byName.length) {
      byName = Arrays.copyOf(byName, withRoom(size + 1));
      byRank = Arrays.copyOf(byRank, byName.length);
    }
    entries[start + Long.BYTES] = (byte) key.length;
    System.arraycopy(key, 0, entries, start + HEAD_BYTES, key.length);
    return start;
  }

  /** Spare room is stored too, so there is little of it. */
  private static int withRoom(int needed) {
    return needed + needed / 32;
  }

  private void compact() {
    int[] starts = Arrays.stream(byName, 0, size).sorted().toArray();
    int[] moved = new int[size];
    byte[] packed = new byte[usedBytes - removedBytes];
    usedBytes = 0;
    removedBytes = 0;
    for (int i = 0; i < size; i++) {
      moved[i] = usedBytes;
      usedBytes += endOf(starts[i]) - starts[i];
      System.arraycopy(entries, starts[i], packed, moved[i], usedBytes - moved[i]);
    }
    entries = packed;
    IntUnaryOperator move = at -> moved[Arrays.binarySearch(starts, at)];
    byName = Arrays.stream(byName, 0, size).map(move).toArray();
    byRank = Arrays.stream(byRank, 0, size).map(move).toArray();
  }
}
