package dev.tern.bench.check;

/**
 * What all the histories on one checker thread share.
 *
 * @param horizonMs how long a version is remembered after the actor has moved past it
 * @param seesAll whether this checker hears of every write; if not, gaps in an order prove nothing
 */
record CheckContext(CheckedActors subjects, long horizonMs, boolean seesAll, Findings findings) {
  /** No honest version or position is this far beyond all that was seen before it. */
  static final long WILDEST_LEAP = 1L << 29;

  void violate(int rule, int actor, String problem) {
    findings.violate(rule, subjects.name(actor), problem, 1);
  }

  /** The rule that promises the actor one order. */
  int orderRule(int actor) {
    return subjects.multiInstance(actor) ? 2 : 1;
  }

  void count(Findings.Count count) {
    findings.add(count, 1);
  }
}
