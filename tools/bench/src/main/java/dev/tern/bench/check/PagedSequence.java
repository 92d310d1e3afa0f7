package dev.tern.bench.check;

import java.util.Arrays;

/**
 * A value and a tag for each number of a long sequence, in small pages that are dropped as they
 * age.
 */
final class PagedSequence {
  private static final int PAGE_ENTRIES = 64;

  /**
   * A page is the time it was made, and then the value and tag of each entry that it has needed.
   */
  private long[][] pages = new long[1][];

  private long firstPage;
  private int dropped;
  private int aged;

  /**
   * There is no page between the aged one and this, so a long gap is not walked again and again.
   */
  private int looked;

  PagedSequence(long firstIndex) {
    firstPage = firstIndex / PAGE_ENTRIES;
  }

  /** Entries below this are forgotten. */
  long start() {
    return (firstPage + dropped) * PAGE_ENTRIES;
  }

  long value(long index) {
    return cell(index, 0);
  }

  /** 0 for an entry that was never set, or is forgotten. */
  long tag(long index) {
    return cell(index, 1);
  }

  /** The index must be at least {@link #start}. */
  void set(long index, long value, long tag, long nowMs) {
    if (index / PAGE_ENTRIES - firstPage >= pages.length) {
      int needed = Math.toIntExact(index / PAGE_ENTRIES - firstPage) - dropped + 1;
      pages = Arrays.copyOfRange(pages, dropped, dropped + needed * 2);
      firstPage += dropped;
      aged -= dropped;
      looked -= dropped;
      dropped = 0;
    }
    int number = (int) (index / PAGE_ENTRIES - firstPage);
    looked = Math.min(looked, number);
    int at = offset(index);
    long[] page = pages[number] == null ? new long[] {nowMs} : pages[number];
    if (at >= page.length) {
      boolean busy = index >= PAGE_ENTRIES;
      page = Arrays.copyOf(page, 1 + 2 * (busy ? PAGE_ENTRIES : Math.min(PAGE_ENTRIES, at + 1)));
      pages[number] = page;
    }
    page[at] = value;
    page[at + 1] = tag;
  }

  /** An index such that the sequence had already passed it at the given time. */
  long passedBy(long timeMs) {
    for (looked = Math.max(looked, aged + 1); looked < pages.length; looked++) {
      if (pages[looked] != null) {
        if (pages[looked][0] > timeMs) {
          break;
        }
        aged = looked;
      }
    }
    return (firstPage + aged) * PAGE_ENTRIES;
  }

  /**
   * Forgets the whole pages below the index, which must be no higher than {@link #passedBy} gave.
   */
  void forgetBelow(long index) {
    while (firstPage + dropped < index / PAGE_ENTRIES) {
      pages[dropped++] = null;
    }
  }

  private long cell(long index, int part) {
    long number = index / PAGE_ENTRIES - firstPage;
    if (index < 0 || number < 0 || number >= pages.length) {
      return 0;
    }
    long[] page = pages[(int) number];
    return page == null || offset(index) >= page.length ? 0 : page[offset(index) + part];
  }

  private static int offset(long index) {
    return 1 + 2 * (int) (index % PAGE_ENTRIES);
  }
}
