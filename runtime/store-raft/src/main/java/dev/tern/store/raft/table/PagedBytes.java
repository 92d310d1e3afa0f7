package dev.tern.store.raft.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * A string of bytes outside the heap that grows at its end. Whoever reads it must have seen its
 * last write, as through a lock.
 */
final class PagedBytes {
  private static final int PAGE_BITS = 11;
  private static final int PAGE_BYTES = 1 << PAGE_BITS;
  private static final int PAGES_A_SLAB = SlabPool.SLAB_BYTES / PAGE_BYTES;
  static final int CACHE_LINE_BYTES = 64;

  /** The pages of many strings. One thread at a time writes them all. */
  static final class Pages {
    private final SlabPool source;
    private volatile MemorySegment[] slabs = new MemorySegment[0];
    private final IntArrayList freed = new IntArrayList();
    private int taken;

    Pages(SlabPool source) {
      this.source = source;
    }

    private int take() {
      if (!freed.isEmpty()) {
        return freed.popInt();
      }
      if (taken == slabs.length * PAGES_A_SLAB) {
        MemorySegment[] more = Arrays.copyOf(slabs, slabs.length + 1);
        more[slabs.length] = source.take();
        slabs = more;
      }
      return taken++;
    }

    /** Gives the memory back. No string may be read afterwards. */
    void release() {
      Arrays.stream(slabs).forEach(source::give);
      slabs = new MemorySegment[0];
    }
  }

  private final Pages source;
  private int[] pages = {};
  private int lastPage;
  private int size;

  PagedBytes(Pages source) {
    this.source = source;
  }

  int size() {
    return size;
  }

  void append(byte[] bytes, int at, int length) {
    for (int done = 0; done < length; ) {
      if (size % PAGE_BYTES == 0) {
        addPage();
      }
      int count = Math.min(length - done, leftInPage(size));
      MemorySegment.copy(
          bytes, at + done, slab(lastPage), JAVA_BYTE, offset(lastPage, size), count);
      size = Math.addExact(size, count);
      done += count;
    }
  }

  void read(int place, byte[] into, int at, int length) {
    for (int done = 0; done < length; ) {
      int from = place + done;
      int page = pages[from / PAGE_BYTES];
      int count = Math.min(length - done, leftInPage(from));
      MemorySegment.copy(slab(page), JAVA_BYTE, offset(page, from), into, at + done, count);
      done += count;
    }
  }

  /** Replaces bytes that it has. */
  void overwrite(int place, byte[] bytes, int length) {
    for (int i = 0; i < length; i++) {
      int page = pages[(place + i) / PAGE_BYTES];
      slab(page).set(JAVA_BYTE, offset(page, place + i), bytes[i]);
    }
  }

  /** Brings some into the processor's cache. The result means nothing. */
  int prefetch(int place, int length) {
    int sum = 0;
    for (int from = place, end = place + length; from < end; from += leftInPage(from)) {
      int page = pages[from / PAGE_BYTES];
      MemorySegment slab = slab(page);
      long start = offset(page, from);
      int count = Math.min(end - from, leftInPage(from));
      for (int at = 0; at < count; at += CACHE_LINE_BYTES) {
        sum += slab.get(JAVA_BYTE, start + at);
      }
    }
    return sum;
  }

  /** Leaves its pages to other strings. It may not be used afterwards. */
  void free() {
    source.freed.addElements(source.freed.size(), pages, 0, Math.ceilDiv(size, PAGE_BYTES));
  }

  private void addPage() {
    int number = size / PAGE_BYTES;
    if (number == pages.length) {
      pages = Arrays.copyOf(pages, 2 * number + 4);
    }
    lastPage = source.take();
    pages[number] = lastPage;
  }

  private MemorySegment slab(int page) {
    return source.slabs[page / PAGES_A_SLAB];
  }

  private static long offset(int page, int place) {
    return (long) (page % PAGES_A_SLAB) * PAGE_BYTES + place % PAGE_BYTES;
  }

  private static int leftInPage(int place) {
    return PAGE_BYTES - place % PAGE_BYTES;
  }
}
