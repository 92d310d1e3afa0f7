package dev.tern.bench.check;

import dev.tern.bench.actors.Chain;
import dev.tern.bench.check.Observation.Place;
import dev.tern.bench.check.Observation.Write;
import java.util.ArrayList;
import java.util.List;

/** Tells an examiner what callers saw of one actor. An order is written out as the ids in it. */
final class Story {
  static final CheckedActors SUBJECTS =
      new CheckedActors() {
        @Override
        public int count() {
          return 1000;
        }

        @Override
        public boolean multiInstance(int actor) {
          return actor % 2 == 1;
        }

        @Override
        public long firstVersion(int actor) {
          return 0;
        }

        @Override
        public long firstChain(int actor) {
          return 0;
        }

        @Override
        public String name(int actor) {
          return "actor " + actor;
        }
      };

  private final int actor;
  private final List<Observation> observations = new ArrayList<>();

  private Story(int actor) {
    this.actor = actor;
  }

  static Story ofSingle() {
    return new Story(0);
  }

  static Story ofMulti() {
    return new Story(1);
  }

  static long chain(long... order) {
    long chain = 0;
    for (long id : order) {
      chain = Chain.after(chain, id);
    }
    return chain;
  }

  /** The last write of the order is confirmed. */
  Story wrote(long... order) {
    return wroteHavingSeen(Observation.NO_FLOOR, order);
  }

  Story wroteHavingSeen(long floor, long... order) {
    return add(
        new Observation.Confirmed(
            actor,
            write(order[order.length - 1], 0, false),
            order.length,
            chain(order),
            false,
            floor,
            Place.NONE));
  }

  Story claimed(int round, boolean won, long... order) {
    Write claim = new Write(order[order.length - 1], round, 0, false);
    return add(
        new Observation.Confirmed(
            actor, claim, order.length, chain(order), won, Observation.NO_FLOOR, Place.NONE));
  }

  Story readHavingSeen(long floor, long... order) {
    return add(new Observation.Read(actor, order.length, chain(order), floor));
  }

  /** The last update of the view gets a tentative answer. */
  Story accepted(int region, Place place, int prefix, long... view) {
    add(new Observation.Accepted(actor));
    return add(
        new Observation.View(
            actor, region, view[view.length - 1], prefix, view.length, chain(view), place));
  }

  Story viewed(int region, Place place, int prefix, long... view) {
    return add(new Observation.View(actor, region, 0, prefix, view.length, chain(view), place));
  }

  /** The last update of the order, which was accepted at the place, is confirmed. */
  Story verdict(int region, Place place, long... order) {
    return add(
        new Observation.Confirmed(
            actor,
            write(order[order.length - 1], region, true),
            order.length,
            chain(order),
            false,
            Observation.NO_FLOOR,
            place));
  }

  Story rejected(long id, boolean accepted) {
    return add(new Observation.Declined(actor, write(id, 0, accepted)));
  }

  Story doubted(long id) {
    return add(new Observation.Doubted(actor, write(id, 0, false)));
  }

  Story savedWithoutResult(long id) {
    return add(new Observation.Saved(actor, write(id, 0, false)));
  }

  Story readBack(long... order) {
    return add(new Observation.ReadBack(actor, order.length, chain(order)));
  }

  Story add(Observation observation) {
    observations.add(observation);
    return this;
  }

  CheckerWorker examined(boolean seesAll) {
    CheckerWorker examiner = new CheckerWorker(SUBJECTS, 1, 60_000, seesAll);
    observations.forEach(it -> examiner.examine(it, 0));
    examiner.close(0);
    return examiner;
  }

  /** Each violation, as its rule and its problem. */
  List<String> violations() {
    return examined(true).findings().examples().stream()
        .map(it -> it.rule() + ": " + it.problem())
        .toList();
  }

  private static Write write(long id, int region, boolean accepted) {
    return new Write(id, Observation.NO_CLAIM, region, accepted);
  }
}
