package dev.tern.core.caller;

import java.util.ArrayList;
import java.util.List;

/**
 * When a client's open updates of one actor were accepted, on its shard's clock, to about a minute.
 * By that time a copy tells an update that was lost from one whose outcome it has forgotten.
 */
final class IssueTimes {
  private static final long STRETCH_S = 60;

  /** Some numbers in a row, and the earliest time of any of their updates. */
  private static final class Stretch {
    long first = Long.MAX_VALUE;
    long last = Long.MIN_VALUE;
    long issuedAtS = Long.MAX_VALUE;
  }

  private final List<Stretch> stretches = new ArrayList<>(1);

  /** Answers need not come in the order of their numbers. */
  void add(long number, long issuedAtS) {
    int at = stretchOf(number);
    if (at < 0
        || (number > stretches.get(at).last
            && issuedAtS >= stretches.get(at).issuedAtS + STRETCH_S)) {
      at++;
    }
    if (at == stretches.size()) {
      stretches.add(new Stretch());
    }
    Stretch stretch = stretches.get(at);
    stretch.first = Math.min(stretch.first, number);
    stretch.last = Math.max(stretch.last, number);
    stretch.issuedAtS = Math.min(stretch.issuedAtS, issuedAtS);
  }

  void clear() {
    stretches.clear();
  }

  void forgetBelow(long number) {
    while (stretches.size() > 1 && stretches.get(1).first <= number) {
      stretches.removeFirst();
    }
  }

  /** No later than the update was accepted. */
  long of(long number) {
    return stretches.get(stretchOf(number)).issuedAtS;
  }

  /** No later than any of the updates was accepted. */
  long earliest() {
    long earliest = Long.MAX_VALUE;
    for (Stretch stretch : stretches) {
      earliest = Math.min(earliest, stretch.issuedAtS);
    }
    return earliest;
  }

  /** The first number that was accepted notably later than the oldest. */
  long laterFrom() {
    return stretches.size() > 1 ? stretches.get(1).first : Long.MAX_VALUE;
  }

  /** The first stretch also holds the numbers below it. Negative if there is none. */
  private int stretchOf(long number) {
    int at = stretches.size() - 1;
    while (at > 0 && stretches.get(at).first > number) {
      at--;
    }
    return at;
  }
}
