package dev.tern.core.copy;

import dev.tern.core.sequencer.VerdictPage;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The pages of verdicts that follow on from those that a copy has recorded, with no gap. They wait
 * here until the state that contains their updates is saved. The sequencer bounds how many there
 * can be.
 */
final class EarlyVerdicts {
  private final ArrayDeque<VerdictPage> pages = new ArrayDeque<>(1);

  private long taken;

  void startAt(long position) {
    taken = position;
  }

  /** The position of the last update whose verdict has been taken out. */
  long taken() {
    return taken;
  }

  /** A page that does not follow on is a repeat, or will be sent again. */
  void add(List<byte[]> arrivals) {
    for (byte[] bytes : arrivals) {
      VerdictPage page = VerdictPage.of(bytes);
      if (page.first() == reach() + 1) {
        pages.add(page);
      }
    }
  }

  void clear() {
    pages.clear();
  }

  /** The position of the last update whose verdict is at hand. */
  long reach() {
    return pages.isEmpty() ? taken : pages.getLast().last();
  }

  /** Takes out the next page. There must be one. */
  VerdictPage take() {
    VerdictPage page = pages.remove();
    taken = page.last();
    return page;
  }
}
