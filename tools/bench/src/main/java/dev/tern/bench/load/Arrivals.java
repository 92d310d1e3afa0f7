package dev.tern.bench.load;

import dev.tern.bench.score.FaultState;
import dev.tern.bench.workload.Op;
import dev.tern.bench.world.LoginEvent;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One lane's schedule, a millisecond at a time. Each op is a Poisson process with a stream of its
 * own, so what is scheduled depends on the seed and never on how the cluster answers.
 */
final class Arrivals {
  private final GeneratorContext stage;
  private final CallFactory composer;
  private final int region;
  private final int lane;
  private final int lanes;
  private final SplittableRandom[] streams;

  /** By op: the expected number of calls that must pass before the next real one. */
  private final double[] untilNext;

  private int nextVisit;

  /** The schedule of one of the region's lanes, counted over all of its generators. */
  Arrivals(GeneratorContext stage, CallFactory composer, int region, int lane, int lanes) {
    this.stage = stage;
    this.composer = composer;
    this.region = region;
    this.lane = lane;
    this.lanes = lanes;
    List<Op> ops = stage.world().workload().ops();
    streams = new SplittableRandom[ops.size()];
    untilNext = new double[ops.size()];
    for (int op = 0; op < ops.size(); op++) {
      streams[op] = stage.world().streams().of("op " + ops.get(op).name(), region, lane);
      untilNext[op] = streams[op].nextExponential();
    }
  }

  /** Makes the calls of one millisecond. */
  void play(int timeMs) {
    FaultState situation = stage.rulebook().at(timeMs);
    List<LoginEvent> visits = stage.world().visits();
    for (; nextVisit < visits.size() && visits.get(nextVisit).atMs() <= timeMs; nextVisit++) {
      visit(visits.get(nextVisit), situation);
    }
    List<Op> ops = stage.world().workload().ops();
    for (int op = 0; op < ops.size(); op++) {
      double expected = stage.world().rate(ops.get(op), region, timeMs) / 1000 / lanes;
      for (; untilNext[op] < expected; untilNext[op] += streams[op].nextExponential()) {
        composer.call(
            op,
            Math.min(timeMs + untilNext[op] / expected, Math.nextDown(timeMs + 1.0)),
            situation,
            streams[op]);
      }
      untilNext[op] -= expected;
    }
  }

  private void visit(LoginEvent visit, FaultState situation) {
    GeneratorShare part = stage.part();
    int itsLane =
        (stage.world().workload().sockets() == null ? nextVisit : visit.session()) % lanes;
    if (visit.region() == region && itsLane == lane) {
      composer.visit(visit, situation);
    } else if (visit.login()
        && (!part.regions().contains(visit.region()) || itsLane % part.of() != part.index())
        && lane == part.index()) {
      int anchor = stage.whereabouts().anchor(visit.player());
      if (situation.connects(visit.region(), anchor)) {
        stage.whereabouts().presumeLogin(visit.player(), visit.region(), visit.atMs());
      }
    }
  }
}
