package dev.tern.recovery;

import dev.tern.core.standby.LeftoverLog;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a standby can take of one group from stopped disks, and whether a cut keeps all of theirs.
 * journal/last-copies.md has the argument.
 *
 * @param stretches they follow on from what the standby and the spare hold, and from each other
 * @param end of what the standby then holds
 */
record LeftoverPlan(List<LeftoverLog> logs, List<Stretch> stretches, LogPoint end) {
  static final int PAGE_BYTES = 4 << 20;

  /** One request's worth of a log. */
  record Stretch(LeftoverLog log, long after, LogPoint through) {
    LogSpan read() {
      if (log.read(after, through.position(), PAGE_BYTES) instanceof LogSpan span
          && span.through().position() == through.position()) {
        return new LogSpan(after, through, span.entries());
      }
      throw new RecoveryFailed("A copy of the disks can no longer be read. Repeat the command.");
    }
  }

  /** For a group that takes no more. */
  static LeftoverPlan endingAt(LogPoint held, List<LeftoverLog> logs) {
    return new LeftoverPlan(logs, List.of(), held);
  }

  /**
   * @param held the last entry of the standby or the spare, whichever goes further
   * @param onlyGroup whether the store has no other. If it has, an entry there may need the one
   *     that replaced an unproved tail, and a position alone cannot tell the two apart.
   */
  static LeftoverPlan from(LogPoint held, List<LeftoverLog> logs, boolean onlyGroup) {
    List<Stretch> stretches = new ArrayList<>();
    LogPoint end = held;
    while (nextProved(end, logs) instanceof Stretch next) {
      stretches.add(next);
      end = next.through();
    }
    // A tail must come with the seal, and so in one request.
    if (onlyGroup
        && !logs.isEmpty()
        && next(end, logs.getFirst(), logs.getFirst().end()) instanceof Stretch tail) {
      stretches.add(tail);
      end = tail.through();
    }
    return new LeftoverPlan(logs, stretches, end);
  }

  private static @Nullable Stretch nextProved(LogPoint end, List<LeftoverLog> logs) {
    for (LeftoverLog log : logs) {
      if (next(end, log, log.provedThrough()) instanceof Stretch found) {
        return found;
      }
    }
    return null;
  }

  /** Only a log that has the very last entry is of the same history. */
  private static @Nullable Stretch next(LogPoint end, LeftoverLog log, long last) {
    return last > end.position()
            && has(log, end)
            && log.read(end.position(), last, PAGE_BYTES) instanceof LogSpan span
            && span.through().position() > end.position()
        ? new Stretch(log, end.position(), span.through().in(end.history()))
        : null;
  }

  private static boolean has(LeftoverLog log, LogPoint point) {
    return point.position() == 0
        || (log.pointAt(point.position()) instanceof LogPoint own && own.stamp() == point.stamp());
  }

  /** Whether a promotion that applies nothing beyond a position keeps all updates of the disks. */
  boolean keepsAll(long cut) {
    return logs.stream()
        .filter(it -> !it.isSuperseded())
        .noneMatch(it -> it.mayHoldUpdatesAfter(cut) || it.mayHoldUpdatesAfter(sharedThrough(it)));
  }

  /** The last position before a cold start parts a log from the standby's. */
  private long sharedThrough(LeftoverLog log) {
    long parted = Math.min(log.end(), end.position());
    if (has(log, end) || !isOtherAt(parted, log)) {
      return parted;
    }
    long shared = 0;
    while (shared + 1 < parted) {
      long middle = (shared + parted) / 2;
      if (isOtherAt(middle, log)) {
        parted = middle;
      } else {
        shared = middle;
      }
    }
    return shared;
  }

  private boolean isOtherAt(long position, LeftoverLog log) {
    return end.history().lacks(position, log.lineage().through(position));
  }
}
