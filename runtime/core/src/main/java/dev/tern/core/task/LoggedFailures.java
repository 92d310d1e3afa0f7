package dev.tern.core.task;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Disk formats up to 7 logged failures that may pass, and a replay must tell them. If the code then
 * fails, one of them may be why. So the next run leaves one out. If the code still makes the logged
 * calls, none rested on that failure: the log retracts it, and its call is made again.
 *
 * <p>Calls are known by their numbers. Nothing here is stored, since the next host can find it out.
 */
final class LoggedFailures {
  private static final int NONE = -1;

  /** Those that logged calls rest on. */
  private final Set<Integer> needed = new HashSet<>(0);

  private int leftOut = NONE;

  /** Chooses the latest that may be needless, or returns false if all are needed. */
  boolean leaveOutOneOf(List<Integer> told) {
    leftOut = told.reversed().stream().filter(it -> !needed.contains(it)).findFirst().orElse(NONE);
    return leftOut != NONE;
  }

  boolean isLeftOut(int call) {
    return call == leftOut;
  }

  /** Says whether the code made the logged calls without it. */
  void tried(boolean madeSameCalls) {
    if (!madeSameCalls) {
      needed.add(leftOut);
    }
    leftOut = NONE;
  }
}
