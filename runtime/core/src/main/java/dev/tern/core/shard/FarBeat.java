package dev.tern.core.shard;

import dev.tern.core.port.Loop;

/**
 * The beat of one loop's lanes whose replicas are distant. They share it, since the loop dozes for
 * all of them at once, and a lane of a few calls on the short beat would double its group's rounds.
 *
 * <p>A lane whose leader is on another node has a head start, so that its commit arrives with those
 * of the leader's own node, and neither waits for the other. journal/far-beat.md has the figures.
 */
final class FarBeat {
  private static final long LONGEST_SHORT_NANOS = 3_000_000;
  private static final long LONGEST_HEAD_START_NANOS = 2_000_000;

  /** To the leader, to a follower, and back. */
  private static final int LEGS_OF_A_CHECK = 4;

  /** For so many long beats, what a lane last did is taken to hold. */
  private static final int BEATS_REMEMBERED = 4;

  private static final int MOST_WEIGHT = 4;

  /**
   * With fewer outputs in a long beat, the loop keeps the short one. Callers who wait for their
   * answers overlap when a commit outlasts the beat, and nothing but their number tells them from a
   * crowd.
   */
  private static final int LEAST_OUTPUTS_TO_BEGIN = 9;

  private static final int LEAST_OUTPUTS_TO_GO_ON = 6;
  private static final int BEATS_COUNTED = 32;

  private final Loop loop;
  private final BeatLateness lateness;
  private final CheckFloor floorElsewhere =
      new CheckFloor(LEGS_OF_A_CHECK * LONGEST_HEAD_START_NANOS);

  /** By default every other short beat falls on a long one, so loops that differ share rounds. */
  private final long shortNanos;

  private final long longNanos;
  private final long rememberedNanos;
  private double meanOutputs = 1;
  private long countedOutputs;
  private long countedFromNanos;
  private boolean crowded;
  private long overlappedAtNanos;
  private long leftEarlyAtNanos;
  private long dozedHereAtNanos;

  /** The beat for which the loop last dozed, with no head start. */
  long dozedForNanos;

  /** {@code callNanos} is the time that a call may spend at its host. */
  FarBeat(Loop loop, long intervalNanos, long longIntervalNanos, double callNanos) {
    this.loop = loop;
    shortNanos = Math.max(intervalNanos / 2, Math.min(intervalNanos, LONGEST_SHORT_NANOS));
    longNanos =
        longIntervalNanos > intervalNanos ? (intervalNanos + longIntervalNanos) / 2 : shortNanos;
    lateness = BeatLateness.far(longNanos, shortNanos, callNanos);
    rememberedNanos = BEATS_REMEMBERED * longNanos;
    dozedForNanos = loop.nanos() - rememberedNanos;
    countedFromNanos = loop.nanos();
    overlappedAtNanos = dozedForNanos;
    leftEarlyAtNanos = dozedForNanos;
    dozedHereAtNanos = dozedForNanos;
  }

  long nanos() {
    return crowded && isRecent(overlappedAtNanos) && lateness.leavesTime() ? longNanos : shortNanos;
  }

  /**
   * Notes a commit, which counts by its outputs.
   *
   * @param tookNanos its time, and that of a caller's round trip
   * @param callsOverlap whether calls arrive during that lane's commits
   */
  void committed(long tookNanos, int outputs, boolean callsOverlap) {
    meanOutputs += (outputs - meanOutputs) / 64;
    double weight = Math.min(outputs / Math.max(1, meanOutputs), MOST_WEIGHT);
    lateness.committed(tookNanos, loop.busyShare(), weight);
    if (callsOverlap) {
      overlappedAtNanos = loop.nanos();
    }
    count(outputs);
  }

  private void count(int outputs) {
    countedOutputs += outputs;
    long spanNanos = loop.nanos() - countedFromNanos;
    if (spanNanos >= BEATS_COUNTED * longNanos) {
      int leastOutputs = crowded ? LEAST_OUTPUTS_TO_GO_ON : LEAST_OUTPUTS_TO_BEGIN;
      crowded = countedOutputs * longNanos >= leastOutputs * spanNanos;
      countedOutputs = 0;
      countedFromNanos = loop.nanos();
    }
  }

  /** Notes how long a fence check took whose leader is on another node. */
  void checkedElsewhere(long tookNanos) {
    floorElsewhere.note(tookNanos);
  }

  long headStartNanos(boolean ledHere) {
    return ledHere ? 0 : Math.min(floorElsewhere.nanos() / LEGS_OF_A_CHECK, shortNanos * 2 / 3);
  }

  /**
   * Notes that a commit has left, and returns whether the loop is to doze after it. It dozes after
   * the last lane of a beat.
   */
  boolean sealed(boolean ledHere, boolean wouldDoze) {
    if (!ledHere) {
      leftEarlyAtNanos = loop.nanos();
    } else if (wouldDoze) {
      dozedHereAtNanos = loop.nanos();
    }
    return wouldDoze && (ledHere || !isRecent(dozedHereAtNanos));
  }

  /** How long before a lane's beat the loop must wake, for the lanes that leave earlier. */
  long wakeEarlierNanos(boolean ledHere) {
    return ledHere && isRecent(leftEarlyAtNanos) ? headStartNanos(false) : 0;
  }

  private boolean isRecent(long atNanos) {
    return loop.nanos() - atNanos < rememberedNanos;
  }
}
