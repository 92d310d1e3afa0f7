package dev.tern.bench.score;

import java.util.Locale;

/** How many of some calls did what a rule asks, against the share that had to. */
record Ratio(String what, double met, double of, double neededPct) {
  double pct() {
    return of == 0 ? 100 : 100 * met / of;
  }

  boolean missed() {
    // A hair of slack, since a percentage such as 99.9 has no exact double.
    return pct() < neededPct - 1e-9;
  }

  /** How much of the share that may fail did: over 1 is a miss. */
  double strain() {
    return (100 - pct()) / Math.max(100 - neededPct, 1e-9);
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT, "%s: %.3f%% of %,.0f (needs %s%%)", what, pct(), of, neededPct);
  }
}
