package dev.tern.core.caller;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Consecutively numbered slots, from the lowest that is filled to the last one added. They lie in a
 * ring of pages, so that growing to millions in a partition never stops the loop to copy them.
 */
final class SequenceRing<T> {
  private static final int PAGE_BITS = 10;
  private static final int PAGE_SLOTS = 1 << PAGE_BITS;
  private static final @Nullable Object[] NO_PAGE = {};

  /** Slots are counted from here, so that the one or two of most windows fit a tiny first page. */
  private final long origin;

  private @Nullable Object[][] ring = {NO_PAGE};
  private long first;
  private long next;

  SequenceRing(long first) {
    this.origin = first;
    this.first = first;
    this.next = first;
  }

  long first() {
    return first;
  }

  long next() {
    return next;
  }

  long span() {
    return next - first;
  }

  void add(T value) {
    if (page(next) - page(first) == ring.length) {
      growRing();
    }
    int at = place(next);
    if (slot(next) == ring[at].length) {
      ring[at] =
          Arrays.copyOf(ring[at], page(next) == 0 ? Math.max(2, 2 * slot(next)) : PAGE_SLOTS);
    }
    replace(next++, value);
  }

  @SuppressWarnings("unchecked") // Only values of T are ever stored.
  @Nullable T get(long number) {
    return number < first || number >= next ? null : (T) ring[place(number)][slot(number)];
  }

  void replace(long number, T value) {
    ring[place(number)][slot(number)] = value;
  }

  void remove(long number) {
    ring[place(number)][slot(number)] = null;
    for (; first < next && get(first) == null; first++) {
      if (slot(first) == PAGE_SLOTS - 1) {
        ring[place(first)] = NO_PAGE;
      }
    }
  }

  private void growRing() {
    @Nullable Object[][] grown = new Object[2 * ring.length][];
    Arrays.fill(grown, NO_PAGE);
    for (long page = page(first); page < page(next); page++) {
      grown[(int) page & (grown.length - 1)] = ring[(int) page & (ring.length - 1)];
    }
    ring = grown;
  }

  private long page(long number) {
    return (number - origin) >>> PAGE_BITS;
  }

  private int place(long number) {
    return (int) page(number) & (ring.length - 1);
  }

  private int slot(long number) {
    return (int) (number - origin) & (PAGE_SLOTS - 1);
  }
}
