package dev.tern.server.guard;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/**
 * Judges whether a thread's run is filling the heap. The thread itself must have allocated a lot,
 * so a neighbour's appetite convicts nobody; and the heap must have filled, so garbage convicts
 * nobody. A run is measured from when it is first asked about, so a short one is never measured.
 */
final class RunMemory {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** Of each kind, for one run. Each stalls the node. */
  private static final int MOST_COLLECTIONS = 3;

  private final LongSupplier allocation;
  private long run;
  private long allocatedBeforeBytes;
  private long takenBytes;
  private long roomBytes;
  private long mostRoomBytes;
  private int earlyCollections;
  private int confirmations;

  RunMemory(Thread thread) {
    this(() -> allocatedBytes(thread));
  }

  RunMemory(LongSupplier allocation) {
    this.allocation = allocation;
  }

  static long allocatedBytes(Thread thread) {
    return THREADS.getThreadAllocatedBytes(thread.threadId());
  }

  /** Whether the run has taken half of the room that there was, or half of the reserve. */
  synchronized boolean exceeded(long number) {
    long allocatedBytes = allocation.getAsLong();
    if (number != run) {
      run = number;
      allocatedBeforeBytes = allocatedBytes;
      mostRoomBytes = HeapReserve.bytes();
    }
    takenBytes = allocatedBytes - allocatedBeforeBytes;
    if (takenBytes <= HeapReserve.RESERVE_BYTES / 2) {
      return false;
    }
    roomBytes = HeapReserve.bytes();
    mostRoomBytes = Math.max(mostRoomBytes, roomBytes);
    long budgetBytes = budgetBytes();
    return (Math.min(takenBytes, mostRoomBytes - roomBytes) > budgetBytes
            && mostRoomBytes - HeapReserve.bytesAfterCollection() > budgetBytes)
        || (HeapReserve.reserveSpent() && HeapReserve.isFull());
  }

  /**
   * The same for the one run of long work, which has its garbage promoted, so that only a whole
   * collection shows what it keeps. Work that has passed a few is judged again only once the
   * reserve is spent. One is too few: work that grows steadily comes to the first just as it nears
   * its budget, and often passes.
   */
  synchronized boolean exceededOnceCollected() {
    if (exceeded(1) && (confirmations < MOST_COLLECTIONS || HeapReserve.reserveSpent())) {
      confirmations++;
    } else if (earlyCollections < MOST_COLLECTIONS && fillsYoungGeneration()) {
      earlyCollections++;
    } else {
      return false;
    }
    System.gc();
    return exceeded(1);
  }

  /** As of the last judgement. */
  synchronized boolean isHalfwayThere() {
    return Math.min(takenBytes, mostRoomBytes - roomBytes) > budgetBytes() / 2;
  }

  /**
   * Half a budget has outlasted a collection, and well over a whole one may be alive by now. The
   * next collection may come only once the heap is full, when each step of a stop waits for
   * another.
   */
  private boolean fillsYoungGeneration() {
    long budgetBytes = budgetBytes();
    return takenBytes > budgetBytes
        && mostRoomBytes - roomBytes + HeapReserve.youngBytes() > budgetBytes / 4 * 5
        && mostRoomBytes - HeapReserve.bytesAfterCollection() > budgetBytes / 2;
  }

  private long budgetBytes() {
    return Math.max(HeapReserve.FULL_BYTES, mostRoomBytes / 2);
  }
}
