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

  private final LongSupplier allocation;
  private long run;
  private long allocatedBeforeBytes;
  private long mostRoomBytes;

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
    long takenBytes = allocatedBytes - allocatedBeforeBytes;
    if (takenBytes <= HeapReserve.RESERVE_BYTES / 2) {
      return false;
    }
    long roomBytes = HeapReserve.bytes();
    mostRoomBytes = Math.max(mostRoomBytes, roomBytes);
    long budgetBytes = Math.max(HeapReserve.FULL_BYTES, mostRoomBytes / 2);
    return (Math.min(takenBytes, mostRoomBytes - roomBytes) > budgetBytes
            && mostRoomBytes - HeapReserve.bytesAfterCollection() > budgetBytes)
        || (HeapReserve.reserveSpent() && HeapReserve.isFull());
  }
}
