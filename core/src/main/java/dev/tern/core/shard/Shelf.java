package dev.tern.core.shard;

import dev.tern.api.spi.Output;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Where a host's idle actors lie: chains of small blocks in large arrays. The garbage collector
 * sees only the arrays, so an actor can be added, grow or go without anything being left for it to
 * copy. Any free block fits anywhere, so there is nothing to compact either.
 */
public final class Shelf {
  /** Names no chain. */
  public static final int NONE = 0;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final int BLOCK_BITS = 7;
  private static final int SLAB_BLOCK_BITS = 9;
  private static final int BLOCK_BYTES = 1 << BLOCK_BITS;

  /**
   * A block starts with the number of the next one, or in a chain's last block with minus its fill.
   */
  private static final int LINK_BYTES = Integer.BYTES;

  private static final int PAYLOAD_BYTES = BLOCK_BYTES - LINK_BYTES;

  /** What the table that names a chain spends on it, at its usual fullness. */
  private static final int INDEX_BYTES = 24;

  private final long limitBytes;
  private byte[][] slabs = new byte[1][];
  private int neverUsed = NONE + 1;
  private int free = NONE;
  private long usedBytes;

  public Shelf(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public boolean exceeded() {
    return usedBytes > limitBytes;
  }

  public long usedBytes() {
    return usedBytes;
  }

  /** Overwrites a chain, or starts one in place of {@link #NONE}, and returns its name. */
  public int write(int chain, Output bytes) {
    int head = chain;
    if (chain == NONE) {
      head = take();
      usedBytes += INDEX_BYTES;
    }
    int block = head;
    for (int at = 0; ; at += PAYLOAD_BYTES) {
      int left = bytes.size() - at;
      int next = link(block);
      System.arraycopy(
          bytes.array(),
          at,
          slab(block),
          offset(block) + LINK_BYTES,
          Math.min(left, PAYLOAD_BYTES));
      if (left <= PAYLOAD_BYTES) {
        setLink(block, -left);
        giveBack(next);
        return head;
      }
      if (next <= NONE) {
        next = take();
        setLink(block, next);
      }
      block = next;
    }
  }

  /**
   * Adds a chain's bytes to the output: all of them, or whole blocks until it holds {@code enough}.
   */
  public void read(int chain, int enough, Output out) {
    for (int block = chain; block > NONE && out.size() < enough; ) {
      int next = link(block);
      out.writeRaw(slab(block), offset(block) + LINK_BYTES, next > NONE ? PAYLOAD_BYTES : -next);
      block = next;
    }
  }

  public void remove(int chain) {
    giveBack(chain);
    usedBytes -= INDEX_BYTES;
  }

  private int take() {
    int block = free;
    if (block != NONE) {
      free = link(block);
    } else {
      block = neverUsed++;
      int slab = block >>> SLAB_BLOCK_BITS;
      if (slab == slabs.length) {
        slabs = Arrays.copyOf(slabs, 2 * slab);
      }
      if (slabs[slab] == null) {
        slabs[slab] = new byte[BLOCK_BYTES << SLAB_BLOCK_BITS];
      }
    }
    setLink(block, NONE);
    usedBytes += BLOCK_BYTES;
    return block;
  }

  /** Frees blocks in their order, so that neighbours are taken together again. */
  private void giveBack(int first) {
    if (first <= NONE) {
      return;
    }
    int last = first;
    for (usedBytes -= BLOCK_BYTES; link(last) > NONE; usedBytes -= BLOCK_BYTES) {
      last = link(last);
    }
    setLink(last, free);
    free = first;
  }

  private int link(int block) {
    return (int) INT.get(slab(block), offset(block));
  }

  private void setLink(int block, int link) {
    INT.set(slab(block), offset(block), link);
  }

  private byte[] slab(int block) {
    return slabs[block >>> SLAB_BLOCK_BITS];
  }

  private static int offset(int block) {
    return (block & ((1 << SLAB_BLOCK_BITS) - 1)) << BLOCK_BITS;
  }
}
