package dev.tern.core.shard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a host's idle actors lie: each in one cell of a large array. The garbage collector sees
 * only the arrays, so an actor can be added, change or go without anything being left for it to
 * copy.
 *
 * <p>Cells come in sizes at most a sixteenth apart, and each size has its own rack. A rack has no
 * gaps, because its last item takes the place of any that leaves. So an item is known by a number
 * that stays, and memory that one size gives up is free for any other.
 */
public final class IdleActorArena {
  /** Names no item. */
  public static final int NONE = 0;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  /** A cell starts with the number of its item. */
  private static final int NUMBER_BYTES = Integer.BYTES;

  private static final int LEAST_STEP_BITS = 4;
  private static final int SIZES_A_DOUBLING_BITS = 4;
  private static final int PAGE_BYTES = 32 << 10;

  /** The garbage collector's, as a node is told to run it. */
  private static final int REGION_BYTES = 4 << 20;

  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int PREFETCHED_BYTES = 1024;
  private static final byte[] NO_PAGE = {};

  /** What the tables that find an item spend on it, at their usual fullness. */
  private static final int INDEX_BYTES = 32;

  private final long limitBytes;
  private @Nullable Rack[] racks = {};

  /** By item: its rack in the high half and its cell in the low. Or the next unused number. */
  private long[] places = new long[16];

  private int neverUsed = NONE + 1;
  private int unused = NONE;
  private long usedBytes;

  /** Items that nobody will read again. The first array has been removed up to {@code swept}. */
  private final ArrayDeque<int[]> abandoned = new ArrayDeque<>();

  private int swept;

  public IdleActorArena(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long limitBytes() {
    return limitBytes;
  }

  public long usedBytes() {
    return usedBytes;
  }

  /** Overwrites an item, or adds one in place of {@link #NONE}, and returns its number. */
  public int write(int item, Output bytes) {
    Rack rack = rackFor(NUMBER_BYTES + bytes.size());
    if (item == NONE) {
      item = takeNumber();
      rack.add(item);
    } else if (rack != rackOf(item)) {
      rackOf(item).remove(cellOf(item));
      rack.add(item);
    }
    int cell = cellOf(item);
    System.arraycopy(
        bytes.array(), 0, rack.page(cell), rack.offset(cell) + NUMBER_BYTES, bytes.size());
    return item;
  }

  /** An item's bytes, and perhaps some more. They are valid until the shelf is next changed. */
  public Input read(int item) {
    Rack rack = rackOf(item);
    int cell = cellOf(item);
    return new Input(
        rack.page(cell), rack.offset(cell) + NUMBER_BYTES, rack.cellBytes - NUMBER_BYTES);
  }

  /** Brings the start of some items into the processor's cache. The result means nothing. */
  public int prefetch(int[] items, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += cellOf(items[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += items[i] == NONE ? 0 : rackOf(items[i]).page(cellOf(items[i])).length;
    }
    for (int i = 0; i < count; i++) {
      if (items[i] != NONE) {
        Rack rack = rackOf(items[i]);
        byte[] page = rack.page(cellOf(items[i]));
        int first = rack.offset(cellOf(items[i]));
        int end = first + Math.min(rack.cellBytes, PREFETCHED_BYTES);
        for (int at = first; at < end; at += CACHE_LINE_BYTES) {
          sum += page[at];
        }
        sum += page[end - 1];
      }
    }
    return sum;
  }

  public void remove(int item) {
    rackOf(item).remove(cellOf(item));
    places[item] = unused;
    unused = item;
    usedBytes -= INDEX_BYTES;
  }

  /**
   * Leaves items for {@link #sweep} to remove. Each removal copies a cell, so removing a shard's
   * actors in one turn would keep the calls of all the other shards waiting.
   */
  public void abandon(int[] items) {
    if (items.length > 0) {
      abandoned.add(items);
    }
  }

  /** Removes at most so many abandoned items, and returns whether there was any. */
  public boolean sweep(int most) {
    boolean any = !abandoned.isEmpty();
    for (int i = 0; i < most && !abandoned.isEmpty(); i++) {
      remove(abandoned.element()[swept++]);
      if (swept == abandoned.element().length) {
        abandoned.remove();
        swept = 0;
      }
    }
    return any;
  }

  private int takeNumber() {
    usedBytes += INDEX_BYTES;
    if (unused != NONE) {
      int item = unused;
      unused = (int) places[item];
      return item;
    }
    if (neverUsed == places.length) {
      places = Arrays.copyOf(places, neverUsed + neverUsed / 2);
    }
    return neverUsed++;
  }

  private Rack rackFor(int bytes) {
    int doubling = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(bytes - 1);
    int stepBits = Math.max(LEAST_STEP_BITS, doubling - SIZES_A_DOUBLING_BITS);
    int steps = ((bytes - 1) >> stepBits) + 1;
    int number = ((stepBits - LEAST_STEP_BITS) << SIZES_A_DOUBLING_BITS) + steps;
    if (number >= racks.length) {
      racks = Arrays.copyOf(racks, number + 1);
    }
    Rack rack = racks[number];
    if (rack == null) {
      rack = new Rack(number, steps << stepBits);
      racks[number] = rack;
    }
    return rack;
  }

  /** What a cell takes of the heap. An array starts a new region if it does not fit in the last. */
  private static int heapBytes(int cellBytes) {
    if (cellBytes < REGION_BYTES / 16) {
      return cellBytes;
    }
    int arrayBytes = ARRAY_HEADER_BYTES + cellBytes;
    return arrayBytes > REGION_BYTES
        ? Math.ceilDiv(arrayBytes, REGION_BYTES) * REGION_BYTES
        : REGION_BYTES / (REGION_BYTES / arrayBytes);
  }

  private Rack rackOf(int item) {
    return Objects.requireNonNull(racks[(int) (places[item] >>> Integer.SIZE)]);
  }

  private int cellOf(int item) {
    return (int) places[item];
  }

  /** The cells of one size. The first {@code count} are in use. */
  private final class Rack {
    final int cellBytes;
    private final int heapBytes;
    private final int number;
    private final int pageBits;
    private byte[][] pages = new byte[1][];
    private int pageCount;
    private int count;

    Rack(int number, int cellBytes) {
      this.number = number;
      this.cellBytes = cellBytes;
      this.heapBytes = heapBytes(cellBytes);
      long pageBytes = Math.min(PAGE_BYTES, limitBytes / 256);
      this.pageBits = Long.numberOfTrailingZeros(Long.highestOneBit(pageBytes / cellBytes | 1));
    }

    void add(int item) {
      if (count >> pageBits == pageCount) {
        pages = pageCount < pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount);
        pages[pageCount++] = new byte[cellBytes << pageBits];
      }
      INT.set(page(count), offset(count), item);
      place(item, count++);
      usedBytes += heapBytes;
    }

    void remove(int cell) {
      int last = --count;
      if (cell != last) {
        System.arraycopy(page(last), offset(last), page(cell), offset(cell), cellBytes);
        place((int) INT.get(page(cell), offset(cell)), cell);
      }
      usedBytes -= heapBytes;
      // A page is kept until the one before it is half empty, so that none comes and goes.
      if (count + (1 << pageBits) / 2 <= (pageCount - 1) << pageBits) {
        pages[--pageCount] = NO_PAGE;
      }
    }

    byte[] page(int cell) {
      return pages[cell >> pageBits];
    }

    int offset(int cell) {
      return (cell & ((1 << pageBits) - 1)) * cellBytes;
    }

    private void place(int item, int cell) {
      places[item] = (long) number << Integer.SIZE | cell;
    }
  }
}
