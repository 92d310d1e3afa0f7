package dev.tern.core.copy;

import dev.tern.core.sequencer.Verdicts;
import java.util.ArrayList;
import java.util.List;

/**
 * The pages of verdicts that follow on from what a journal has resolved, with no gap. They wait
 * here for the state that contains their updates. The sequencer bounds how many there can be.
 */
final class EarlyVerdicts {
  private final Journal journal;
  private final List<Verdicts> pages = new ArrayList<>(1);

  EarlyVerdicts(Journal journal) {
    this.journal = journal;
  }

  /** A page that does not follow on is a repeat, or will be sent again. */
  void add(List<byte[]> arrivals) {
    for (byte[] bytes : arrivals) {
      Verdicts page = Verdicts.of(bytes);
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
    return pages.isEmpty() ? journal.resolved() : pages.getLast().last();
  }

  /** Takes out the pages up to a position, which the journal must then resolve. */
  List<Verdicts> takeThrough(long position) {
    int count = 0;
    while (count < pages.size() && pages.get(count).last() <= position) {
      count++;
    }
    List<Verdicts> taken = List.copyOf(pages.subList(0, count));
    pages.subList(0, count).clear();
    return taken;
  }
}
