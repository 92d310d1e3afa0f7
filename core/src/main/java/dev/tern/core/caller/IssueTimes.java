package dev.tern.core.caller;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * When a client's open updates of one actor were accepted, on its shard's clock, to about a minute.
 * By that time a copy tells an update that was lost from one whose outcome it has forgotten.
 */
final class IssueTimes {
  private static final long STRETCH_S = 60;

  /** For each stretch of numbers: its first, and the earliest time of any of its updates. */
  private final LongArrayList stretches = new LongArrayList(2);

  /** {@code highest} says that no higher number has been added. */
  void add(long number, long issuedAtS, boolean highest) {
    int at = stretchOf(number);
    if (at < 0 || (highest && issuedAtS >= stretches.getLong(at + 1) + STRETCH_S)) {
      stretches.add(number);
      stretches.add(issuedAtS);
    } else if (issuedAtS < stretches.getLong(at + 1)) {
      stretches.set(at + 1, issuedAtS);
    }
  }

  void clear() {
    stretches.clear();
  }

  void forgetBelow(long number) {
    while (stretches.size() > 2 && stretches.getLong(2) <= number) {
      stretches.removeElements(0, 2);
    }
  }

  /** No later than the update was accepted. */
  long of(long number) {
    return stretches.getLong(stretchOf(number) + 1);
  }

  /** No later than any of the updates was accepted. */
  long earliest() {
    long earliest = Long.MAX_VALUE;
    for (int at = 1; at < stretches.size(); at += 2) {
      earliest = Math.min(earliest, stretches.getLong(at));
    }
    return earliest;
  }

  /** The first number that was accepted notably later than the oldest. */
  long laterFrom() {
    return stretches.size() > 2 ? stretches.getLong(2) : Long.MAX_VALUE;
  }

  /** The first stretch also holds the numbers below it. Negative if there is none. */
  private int stretchOf(long number) {
    int at = stretches.size() - 2;
    while (at > 0 && stretches.getLong(at) > number) {
      at -= 2;
    }
    return at;
  }
}
