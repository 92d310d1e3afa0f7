package dev.tern.core.task;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * What a task's runs have found out about its failed calls, by their numbers, since its log last
 * grew. Code cannot be untold a failure, so it takes another run to act on that. Nothing here is
 * stored: the next host finds it out again.
 */
final class FailureFindings {
  /** Time for a few tries, so that a blip does not fail a task that lets the failure go on. */
  private static final long CALLS_HELD_FOR_MS = 5000;

  private long callsHeldSinceMs = Long.MAX_VALUE;
  private final Map<Integer, Integer> turns = new HashMap<>(0);
  private final Set<Integer> caught = new HashSet<>(0);
  private final SequencedSet<Integer> withheld = new LinkedHashSet<>(0);
  private final Set<Integer> needed = new HashSet<>(0);
  private final Set<Integer> ledToCalls = new LinkedHashSet<>(0);
  private final Set<Integer> toRenew = new HashSet<>(0);
  private int lastTurn;
  private int caughtWhenPutOff;

  void clear() {
    callsHeldSinceMs = Long.MAX_VALUE;
    turns.clear();
    caught.clear();
    caughtWhenPutOff = 0;
    ledToCalls.clear();
    toRenew.clear();
    withheld.clear();
    needed.clear();
  }

  /** Failures are told in the order of this. */
  int turnOf(int call) {
    return caught.contains(call) ? -1 : turns.getOrDefault(call, 0);
  }

  /**
   * Puts off failures that may be uncaught, and furthest those that led to calls, which could not
   * be taken back. Returns false if the next run would learn nothing by that.
   */
  boolean putOff(Collection<Integer> silent, Collection<Integer> withCalls) {
    int before = lastTurn;
    silent.forEach(it -> turns.computeIfAbsent(it, _ -> ++lastTurn));
    boolean moreAreCaught = !withCalls.isEmpty() && caught.size() > caughtWhenPutOff;
    caughtWhenPutOff = caught.size();
    if (ledToCalls.addAll(withCalls) || moreAreCaught || lastTurn > before) {
      ledToCalls.forEach(it -> turns.put(it, ++lastTurn));
    }
    return lastTurn > before;
  }

  /**
   * A handler of several branches runs when the last has ended, so only the last failure shows
   * whether it has one. Returns false if this one was to be last already.
   */
  boolean putLast(int call) {
    boolean moves = turns.getOrDefault(call, -1) != lastTurn;
    if (moves) {
      turns.put(call, ++lastTurn);
    }
    return moves;
  }

  /** Has an update that was lost submitted anew, since the code does not catch that. */
  void renew(int call) {
    toRenew.add(call);
  }

  boolean isToRenew(int call) {
    return toRenew.contains(call);
  }

  /** Whether a refund that the code does not await may wait for another try than this run's. */
  boolean mayHoldCalls(long runBeganMs) {
    callsHeldSinceMs = Math.min(callsHeldSinceMs, runBeganMs);
    return runBeganMs - callsHeldSinceMs < CALLS_HELD_FOR_MS;
  }

  void sawCaught(int call) {
    caught.add(call);
  }

  boolean wasSeenCaught(int call) {
    return caught.contains(call);
  }

  /**
   * Has replays leave out a logged failure, so that its call is made again. Returns false if the
   * logged calls are known to rest on it.
   */
  boolean withhold(int call) {
    if (needed.contains(call)) {
      return false;
    }
    withheld.add(call);
    return true;
  }

  boolean isWithheld(int call) {
    return withheld.contains(call);
  }

  /** Says that a replay made other calls, which it did not before the last was withheld. */
  void lastWithheldIsNeeded() {
    needed.add(withheld.removeLast());
  }
}
