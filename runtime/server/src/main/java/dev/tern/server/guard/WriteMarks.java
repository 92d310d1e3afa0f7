package dev.tern.server.guard;

/**
 * Tells whether an actor's method may have changed any object. Woven code calls the public methods.
 *
 * <p>A thread puts its id in its slot as the method begins, and any write clears the slot. Threads
 * may share a slot, but none stores another's id. So a race can only make a method seem to have
 * written, and no access needs a fence.
 */
public final class WriteMarks {
  private static final int SLOTS = 1024;
  private static final int LONGS_A_CACHE_LINE = 8;
  private static final long[] UNWRITTEN_BY = new long[SLOTS * LONGS_A_CACHE_LINE];

  private WriteMarks() {}

  public static void methodBegins() {
    long thread = Thread.currentThread().threadId();
    UNWRITTEN_BY[slotOf(thread)] = thread;
  }

  public static void mayWrite() {
    UNWRITTEN_BY[slotOf(Thread.currentThread().threadId())] = 0;
  }

  static boolean noneSinceMethodBegan() {
    long thread = Thread.currentThread().threadId();
    return UNWRITTEN_BY[slotOf(thread)] == thread;
  }

  private static int slotOf(long thread) {
    return ((int) thread * LONGS_A_CACHE_LINE) & (SLOTS * LONGS_A_CACHE_LINE - 1);
  }
}
