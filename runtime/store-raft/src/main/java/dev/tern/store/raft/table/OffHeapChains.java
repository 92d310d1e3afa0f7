package dev.tern.store.raft.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Byte strings kept outside the heap, each as a chain of small equal blocks. Equal blocks never
 * fragment, an overwrite reuses the chain, and an append adds to its last block.
 *
 * <p>One thread changes chains. Others may read any chain that it is not changing.
 */
final class OffHeapChains {
  private static final int BLOCK_BITS = 7;
  static final int BLOCK_BYTES = 1 << BLOCK_BITS;

  /** Each block starts with the number of the next. */
  private static final int LINK_BYTES = Integer.BYTES;

  private static final int PAYLOAD_BYTES = BLOCK_BYTES - LINK_BYTES;
  private static final int SLAB_SHIFT = SlabPool.SLAB_BITS - BLOCK_BITS;
  private static final int NONE = -1;

  private final SlabPool source;
  private volatile MemorySegment[] slabs = new MemorySegment[0];
  private int firstUnused;
  private int firstFree = NONE;

  OffHeapChains(SlabPool source) {
    this.source = source;
  }

  /** Starts an empty chain, and returns its block. */
  int start() {
    int block = firstFree;
    if (block != NONE) {
      firstFree = next(block);
    } else {
      block = firstUnused++;
      if (block >> SLAB_SHIFT == slabs.length) {
        MemorySegment[] more = Arrays.copyOf(slabs, slabs.length + 1);
        more[slabs.length] = source.take();
        slabs = more;
      }
    }
    link(block, NONE);
    return block;
  }

  /** The last block of a chain's first {@code size} bytes. */
  int lastOf(int head, int size) {
    int block = head;
    for (int hops = (size - 1) / PAYLOAD_BYTES; hops > 0; hops--) {
      block = next(block);
    }
    return block;
  }

  /**
   * Writes after a chain's first {@code size} bytes, which end in the block {@code last}, over
   * whatever follows them. Returns the block in which the new bytes end.
   */
  int write(int last, int size, byte[] bytes, int at, int length) {
    int block = last;
    int used = usedInLast(size);
    for (int done = 0; done < length; ) {
      if (used == PAYLOAD_BYTES) {
        block = nextOrNew(block);
        used = 0;
      }
      int count = Math.min(length - done, PAYLOAD_BYTES - used);
      MemorySegment.copy(bytes, at + done, slab(block), JAVA_BYTE, payload(block) + used, count);
      used += count;
      done += count;
    }
    return block;
  }

  /** Frees any blocks after {@code last}; they run to {@code oldLast}. */
  void cut(int last, int oldLast) {
    int rest = next(last);
    if (rest != NONE) {
      link(oldLast, firstFree);
      firstFree = rest;
      link(last, NONE);
    }
  }

  byte[] read(int head, int from, int length) {
    byte[] bytes = new byte[length];
    int block = lastOf(head, from);
    int used = usedInLast(from);
    for (int done = 0; done < length; ) {
      if (used == PAYLOAD_BYTES) {
        block = next(block);
        used = 0;
      }
      int count = Math.min(length - done, PAYLOAD_BYTES - used);
      MemorySegment.copy(slab(block), JAVA_BYTE, payload(block) + used, bytes, done, count);
      used += count;
      done += count;
    }
    return bytes;
  }

  /** Whether a chain of at least {@code length} bytes starts with these. */
  boolean startsWith(int head, byte[] bytes, int at, int length) {
    MemorySegment wanted = MemorySegment.ofArray(bytes);
    for (int block = head, done = 0; done < length; block = next(block), done += PAYLOAD_BYTES) {
      int count = Math.min(length - done, PAYLOAD_BYTES);
      long held = payload(block);
      long from = (long) at + done;
      if (MemorySegment.mismatch(slab(block), held, held + count, wanted, from, from + count)
          >= 0) {
        return false;
      }
    }
    return true;
  }

  /** Brings a block into the processor's cache. The result means nothing. */
  int prefetch(int block) {
    return next(block) + slab(block).get(JAVA_BYTE, offset(block) + BLOCK_BYTES - 1);
  }

  long bytes() {
    return (long) firstUnused * BLOCK_BYTES;
  }

  /** Gives the memory back. No chain may be read afterwards. */
  void release() {
    Arrays.stream(slabs).forEach(source::give);
    slabs = new MemorySegment[0];
  }

  private static int usedInLast(int size) {
    return size == 0 ? 0 : (size - 1) % PAYLOAD_BYTES + 1;
  }

  private int nextOrNew(int block) {
    int next = next(block);
    if (next == NONE) {
      next = start();
      link(block, next);
    }
    return next;
  }

  private int next(int block) {
    return slab(block).get(JAVA_INT, offset(block));
  }

  private void link(int block, int next) {
    slab(block).set(JAVA_INT, offset(block), next);
  }

  private MemorySegment slab(int block) {
    return slabs[block >> SLAB_SHIFT];
  }

  private static long offset(int block) {
    return ((long) block << BLOCK_BITS) & (SlabPool.SLAB_BYTES - 1);
  }

  private static long payload(int block) {
    return offset(block) + LINK_BYTES;
  }
}
