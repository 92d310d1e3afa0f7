package dev.tern.core.sight;

import java.util.SplittableRandom;

/**
 * Picks the calls to be timed: all of them while they are few, and otherwise a few hundred in each
 * period. Each pick stands for the calls since the last, so weights add up to the true count.
 */
final class CallSampler {
  static final int PICKS_A_PERIOD = 512;

  /**
   * Gaps vary, or a client that alternates between two methods would have only one of them seen.
   */
  private final SplittableRandom gaps = new SplittableRandom(0);

  private long meanGap = 1;
  private long calls;
  private long nextPick = 1;
  private long lastPick;
  private long callsBeforePeriod;
  private int picks;

  /** Counts a call, and returns how many it stands for, which is 0 if it is not picked. */
  long weigh() {
    return ++calls < nextPick ? 0 : pick();
  }

  /** Fits the gaps to the period that has just ended. */
  void nextPeriod() {
    meanGap = 1 + (calls - callsBeforePeriod) / PICKS_A_PERIOD;
    nextPick = Math.min(nextPick, calls + meanGap);
    callsBeforePeriod = calls;
    picks = 0;
  }

  private long pick() {
    // A surge must not be timed call by call until the period ends.
    if (++picks > 2 * PICKS_A_PERIOD) {
      picks = PICKS_A_PERIOD;
      meanGap *= 4;
    }
    long weight = calls - lastPick;
    lastPick = calls;
    nextPick = calls + gaps.nextLong(1, 2 * meanGap);
    return weight;
  }
}
