package dev.tern.bench.load;

import dev.tern.api.spi.Request;
import dev.tern.bench.actors.BenchSingleRef;
import dev.tern.bench.actors.BenchState;
import dev.tern.bench.actors.Noise;
import dev.tern.bench.actors.Step;
import dev.tern.bench.score.CallPath;
import dev.tern.bench.score.FaultState;
import dev.tern.bench.score.TallyRecorder;
import dev.tern.bench.workload.Op;
import dev.tern.bench.world.LoginEvent;
import dev.tern.bench.world.WorkloadModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Makes up each of a lane's calls: its caller, its actors, its payloads, and what the rules ask for
 * it.
 */
final class CallFactory {
  private static final int VISIT_BYTES = 64;
  private static final int ANY_SESSION = 0;
  private static final int MOST_DRAWS = 1024;

  private final LoadClient lane;
  private final WorkloadModel world;
  private final ActorLocations whereabouts;
  private final Map<String, Op> opsByName;
  private long lastId;

  /** Ids count up from the given one, which no other lane's may reach. */
  CallFactory(LoadClient lane, long firstId) {
    this.lane = lane;
    this.world = lane.stage().world();
    this.whereabouts = lane.stage().whereabouts();
    this.opsByName =
        world.workload().ops().stream().collect(Collectors.toMap(Op::name, Function.identity()));
    this.lastId = firstId;
  }

  void call(int opIndex, double scheduledMs, FaultState situation, RandomGenerator random) {
    Op op = world.workload().ops().get(opIndex);
    int timeMs = (int) scheduledMs;
    int session = mindsCaller(op) ? drawCaller(timeMs, random) : ANY_SESSION;
    Draft draft =
        new Draft(
            session,
            timeMs,
            new CallPath(situation, lane.region(), world.sessions().isDoubleLogin(session)),
            !op.then().isEmpty(),
            random);
    Step step =
        draft.step(
            op,
            lane.region(),
            op.target().choice() == Op.Choice.ROSTER ? random.nextInt(Integer.MAX_VALUE) : 0,
            0);
    TallyRecorder.Entry entry = entry(opIndex, scheduledMs, draft.itinerary, op.deadlineMs());
    if (!draft.allKeyed) {
      lane.forgo(entry, "the match's host region has never answered");
    } else if (draft.nested) {
      lane.send(entry, session, step.request(), new RelayedCall(lane, entry, draft.traces));
    } else {
      lane.send(entry, session, step.request(), new Call(entry, draft.traces.getFirst()));
    }
  }

  void visit(LoginEvent visit, FaultState situation) {
    int player = visit.player();
    CallPath itinerary = new CallPath(situation, lane.region(), visit.doubleLogin());
    boolean cold = whereabouts.call(player, lane.region(), visit.atMs());
    itinerary.toSingle(lane.region(), whereabouts.anchor(player), cold || visit.login(), 0);
    long id = ++lastId;
    String key = lane.stage().roll().name(player);
    byte[] payload = Noise.slice(id, VISIT_BYTES);
    Request request =
        visit.login()
            ? BenchSingleRef.Requests.logIn(key, id, payload).withMoveHere()
            : BenchSingleRef.Requests.write(key, id, BenchState.NO_CLAIM, 0, payload, 0, 0);
    int op = visit.login() ? lane.stage().rulebook().loginOp() : lane.stage().rulebook().logoutOp();
    TallyRecorder.Entry entry =
        entry(op, visit.atMs(), itinerary, lane.stage().rulebook().logoutDeadlineMs());
    lane.send(
        entry,
        visit.session(),
        request,
        new Call(entry, new CallObserver(lane, player, id, BenchState.NO_CLAIM, false)));
  }

  /** If the lane has hardly any of the region's sockets, another's session opens a second. */
  private int drawCaller(int timeMs, RandomGenerator random) {
    int session = world.sessions().draw(lane.region(), timeMs, random);
    for (int draws = 1; draws < MOST_DRAWS && !lane.carries(session); draws++) {
      session = world.sessions().draw(lane.region(), timeMs, random);
    }
    return session;
  }

  /**
   * Drawing a caller misses the cache several times, so it is left out where all callers are alike.
   */
  private boolean mindsCaller(Op op) {
    Op.Choice choice = op.target().choice();
    return choice == Op.Choice.OWN
        || choice == Op.Choice.ROSTER
        || !op.then().isEmpty()
        || world.workload().sockets() != null
        || world.sessions().hasDoubleLogins();
  }

  private TallyRecorder.Entry entry(
      int op, double scheduledMs, CallPath itinerary, double deadlineMs) {
    return new TallyRecorder.Entry(
        op,
        scheduledMs,
        itinerary.duty(),
        (float) itinerary.limitMs(deadlineMs, world.workload().pass().coldDeadlineMs()));
  }

  /** One client call in the making. */
  private final class Draft {
    private final int session;
    private final int timeMs;
    private final CallPath itinerary;
    private final boolean nested;
    private final RandomGenerator random;
    private final List<CallObserver> traces = new ArrayList<>(1);
    private boolean allKeyed = true;

    Draft(int session, int timeMs, CallPath itinerary, boolean nested, RandomGenerator random) {
      this.session = session;
      this.timeMs = timeMs;
      this.itinerary = itinerary;
      this.nested = nested;
      this.random = random;
    }

    Step step(Op op, int from, int place, double allowanceMs) {
      int actor = world.pick(op, session, from, place, timeMs, random);
      long serial = ++lastId;
      long id = op.action().writes() ? serial : 0;
      int round = op.action() == Op.Action.CLAIM ? timeMs / 1000 : BenchState.NO_CLAIM;
      traces.add(new CallObserver(lane, actor, id, round, nested));
      allKeyed &= lane.stage().roll().hasKey(actor);

      boolean cold = whereabouts.call(actor, from, timeMs);
      List<Step> then;
      if (op.kind().multiInstance()) {
        itinerary.toMulti(from, world.home(actor), cold);
        then = following(op, from, allowanceMs);
      } else {
        int anchor = whereabouts.anchor(actor);
        then = following(op, anchor, itinerary.toSingle(from, anchor, cold, allowanceMs));
      }
      return new Step(
          op.kind().multiInstance(),
          lane.stage().roll().name(actor),
          id,
          round,
          op.action() == Op.Action.READ_CONFIRMED,
          actor < world.storedActors() ? 0 : world.bodyBytes(actor),
          Noise.slice(serial, op.requestBytes().drawInt(random)),
          op.replyBytes().drawInt(random),
          op.cpuUs(),
          then);
    }

    private List<Step> following(Op op, int from, double allowanceMs) {
      if (op.then().isEmpty()) {
        return List.of();
      }
      List<Step> steps = new ArrayList<>();
      for (Op.Then then : op.then()) {
        Op callee = Objects.requireNonNull(opsByName.get(then.op()));
        for (int place = 0; place < then.count(); place++) {
          steps.add(step(callee, from, place, allowanceMs));
        }
      }
      return steps;
    }
  }
}
