package dev.tern.bench.check;

import dev.tern.bench.check.Observation.Outcome;
import dev.tern.bench.check.Observation.View;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import java.util.ArrayList;
import java.util.List;

/**
 * What the regions' copies of one multi-instance actor accepted, and whether they saw it through.
 */
final class CopyHistories {
  private final CheckContext court;
  private final int actor;
  private final List<Submissions> submissions = new ArrayList<>(1);
  private final Int2LongArrayMap sentByRegion = new Int2LongArrayMap(1);
  private long awaitingVerdict;

  CopyHistories(CheckContext court, int actor) {
    this.court = court;
    this.actor = actor;
  }

  void accept() {
    awaitingVerdict++;
  }

  void end(Outcome outcome, long nowMs) {
    Observation.Write write = outcome.write();
    sentByRegion.put(write.region(), sentByRegion.get(write.region()) + 1);
    if (write.accepted() && !(outcome instanceof Observation.Doubted)) {
      awaitingVerdict--;
    }
    if (outcome instanceof Observation.Confirmed it) {
      for (Submissions order : submissions) {
        if (order.isOf(write.region(), it.place().epoch())) {
          order.confirm(it.place().position(), it.version(), nowMs);
        }
      }
    }
  }

  /** The submission order that the view's suffix is part of. */
  Submissions behind(View view) {
    for (Submissions order : submissions) {
      if (order.isOf(view.region(), view.place().epoch())) {
        return order;
      }
    }
    submissions.add(new Submissions(court, view));
    return submissions.getLast();
  }

  void close() {
    if (awaitingVerdict > 0) {
      court
          .findings()
          .violate(
              4,
              court.subjects().name(actor),
              awaitingVerdict + " tentative answers never got a verdict",
              awaitingVerdict);
    }
    for (Submissions order : submissions) {
      // Holes pass unverified, so there must be no more of them than the region's own updates can
      // fill.
      long sent =
          sentByRegion.get(order.region())
              + sentByRegion.get(Observation.UNKNOWN_REGION)
              + court.subjects().firstVersion(actor);
      if (court.seesAll() && order.highest() > sent) {
        court.violate(
            2,
            actor,
            "region "
                + order.region()
                + " showed "
                + order.highest()
                + " tentative updates, but was sent only "
                + sent);
      }
    }
  }
}
