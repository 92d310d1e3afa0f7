package dev.tern.bench.check;

import dev.tern.bench.actors.Chain;
import dev.tern.bench.check.Findings.Count;
import dev.tern.bench.check.Observation.View;

/**
 * The order in which one region's copy accepted updates of one actor during one epoch.
 *
 * <p>The ids are hashed into a chain of their own, so any run of them can be cut off a view in
 * constant time. What remains must be the confirmed chain at the view's prefix. A position that no
 * caller was told of is a hole; a view with a hole in it can be cut back only as far as the hole,
 * where it must agree with the view before it.
 */
final class Submissions {
  private static final long PLACED = 1;

  // A tag also holds the update's confirmed version, and how many positions back the last hole is.
  private static final int RUN_SHIFT = 1;
  private static final long LONGEST_RUN = (1L << 29) - 1;
  private static final int VERSION_SHIFT = 30;

  /** Answers overtake one another, so positions below the first one heard of may yet come. */
  private static final int OVERTAKING = 1 << 20;

  private final CheckContext court;
  private final int actor;
  private final int region;
  private final long epoch;

  /** Up to {@link #hashed} the values are the chain, and above it the ids. */
  private final PagedSequence positions;

  private long lowest;
  private long highest;
  private long hashed = -1;
  private long chain;
  private Cut lastCut = new Cut(-1, -1, -1, 0);

  /** A view with all that follows its last hole cut off. */
  private record Cut(long prefix, long version, long hole, long chain) {}

  Submissions(CheckContext court, View first) {
    this.court = court;
    this.actor = first.actor();
    this.region = first.region();
    this.epoch = first.place().epoch();
    this.lowest = first.place().position();
    this.highest = lowest;
    this.positions = new PagedSequence(Math.max(0, lowest - OVERTAKING));
  }

  boolean isOf(int otherRegion, long otherEpoch) {
    return region == otherRegion && epoch == otherEpoch;
  }

  int region() {
    return region;
  }

  long highest() {
    return highest;
  }

  /** Notes where a view ends, and which update is there if it answers one. */
  void place(View view, long nowMs) {
    long position = view.place().position();
    if (position > highest + CheckContext.WILDEST_LEAP) {
      violate(view, "is at a position far beyond any update sent");
      return;
    }
    highest = Math.max(highest, position);
    if (view.id() == 0 || position < positions.start()) {
      return;
    }
    if ((positions.tag(position) & PLACED) != 0) {
      violate(view, "takes the position of another update");
    } else if (position > hashed) {
      lowest = Math.min(lowest, position);
      positions.set(position, view.id(), positions.tag(position) | PLACED, nowMs);
    }
  }

  /** The sequencer must keep the order of submission. */
  void confirm(long position, long version, long nowMs) {
    if ((positions.tag(position) & PLACED) == 0) {
      return;
    }
    positions.set(
        position,
        positions.value(position),
        positions.tag(position) | version << VERSION_SHIFT,
        nowMs);
    long after = versionAt(position + 1);
    if (versionAt(position - 1) >= version || (after != 0 && after <= version)) {
      court.violate(
          2,
          actor,
          "reordered: region "
              + region
              + "'s update at position "
              + position
              + " was confirmed as version "
              + version
              + ", and its neighbours as "
              + versionAt(position - 1)
              + " and "
              + after);
    }
  }

  /**
   * Verifies a view with tentative updates in it, once the answers to those have had time to come.
   */
  void verify(View view, ConfirmedOrder order, long nowMs) {
    long end = view.place().position();
    long length = view.version() - view.prefix();
    if (end > highest) {
      return;
    }
    hashUpTo(end, nowMs);
    long run = positions.tag(end) >>> RUN_SHIFT & LONGEST_RUN;
    long cut = Math.min(run, length);
    if (end - cut < positions.start()) {
      court.count(Count.TOO_OLD_TO_VERIFY);
      return;
    }
    long rest = Chain.shift(view.chain() - positions.value(end), -cut) + positions.value(end - cut);
    if (cut == length) {
      court.count(Count.VIEWS_VERIFIED);
      if (!order.pin(view.prefix(), rest, nowMs)) {
        violate(view, "is not that prefix plus the region's own last " + length + " updates");
      }
    } else {
      court.count(Count.VIEWS_PARTLY_VERIFIED);
      Cut now = new Cut(view.prefix(), view.version() - cut, end - cut, rest);
      if (now.prefix() == lastCut.prefix()
          && now.version() == lastCut.version()
          && now.hole() == lastCut.hole()
          && rest != lastCut.chain()) {
        violate(view, "does not extend the view before it by the region's own updates");
      }
      lastCut = now;
    }
    verifySeam(view, end - length);
    positions.forgetBelow(Math.min(hashed, positions.passedBy(nowMs - court.horizonMs())));
  }

  /** The suffix must begin with the very first of the region's updates that the prefix lacks. */
  private void verifySeam(View view, long lastInPrefix) {
    long firstInSuffix = versionAt(lastInPrefix + 1);
    if (versionAt(lastInPrefix) > view.prefix()) {
      violate(
          view,
          "lacks the region's update at position "
              + lastInPrefix
              + ", confirmed as version "
              + versionAt(lastInPrefix));
    } else if (firstInSuffix != 0 && firstInSuffix <= view.prefix()) {
      violate(view, "holds the update of version " + firstInSuffix + " twice");
    }
  }

  private void hashUpTo(long end, long nowMs) {
    if (hashed < 0) {
      hashed = Math.max(lowest, positions.start()) - 1;
    }
    while (hashed < end) {
      long run = positions.tag(hashed) >>> RUN_SHIFT & LONGEST_RUN;
      long tag = positions.tag(++hashed);
      chain = Chain.after(chain, positions.value(hashed));
      positions.set(
          hashed,
          chain,
          (tag & PLACED) == 0 ? 0 : tag | Math.min(run + 1, LONGEST_RUN) << RUN_SHIFT,
          nowMs);
    }
  }

  /** 0 if it is not known to be confirmed. */
  private long versionAt(long position) {
    return positions.tag(position) >>> VERSION_SHIFT;
  }

  private void violate(View view, String problem) {
    court.violate(
        2,
        actor,
        "region "
            + region
            + "'s view of version "
            + view.version()
            + " on prefix "
            + view.prefix()
            + " (epoch "
            + epoch
            + ", position "
            + view.place().position()
            + ") "
            + problem);
  }
}
