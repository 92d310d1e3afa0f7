package dev.tern.store.raft.table;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;

/** Pieces of memory outside the heap, passed from each folded overlay to the next. */
final class SlabPool implements AutoCloseable {
  static final int SLAB_BITS = 20;
  static final int SLAB_BYTES = 1 << SLAB_BITS;

  private final Arena arena = Arena.ofShared();
  private final Deque<MemorySegment> spare = new ArrayDeque<>();

  synchronized MemorySegment take() {
    return spare.isEmpty() ? arena.allocate(SLAB_BYTES, OffHeapChains.BLOCK_BYTES) : spare.pop();
  }

  synchronized void give(MemorySegment slab) {
    spare.push(slab);
  }

  @Override
  public void close() {
    arena.close();
  }
}
