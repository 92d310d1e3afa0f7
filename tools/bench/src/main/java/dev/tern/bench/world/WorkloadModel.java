package dev.tern.bench.world;

import dev.tern.bench.workload.BadWorkload;
import dev.tern.bench.workload.Kind;
import dev.tern.bench.workload.Op;
import dev.tern.bench.workload.Scale;
import dev.tern.bench.workload.Timeline;
import dev.tern.bench.workload.Workload;
import dev.tern.bench.workload.Workload.Hot;
import dev.tern.bench.workload.Workload.Phase;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A workload at a scale, with its actors and sessions. An actor is a number: the stored ones come
 * first, kind by kind, then the hot ones, then the matches that start during the run.
 */
public final class WorkloadModel {
  private static final Kind[] KINDS = Kind.values();
  private static final long MOST_ACTORS = 1_000_000_000;

  private final Workload workload;
  private final Scale scale;
  private final Timeline timeline;
  private final RandomStreams streams;
  private final ActorPopulation[] herds = new ActorPopulation[KINDS.length];
  private final int firstHot;
  private final int[] hotHomes;
  private final List<Shares> hotOrigins;
  private final Matches matches;
  private final Sessions sessions;
  private final List<LoginEvent> visits;

  public WorkloadModel(Workload workload, Scale scale) {
    if (Arrays.stream(KINDS).mapToLong(it -> scale.count(workload.kinds().of(it).stored())).sum()
        > MOST_ACTORS) {
      throw new BadWorkload("this scale stores over " + MOST_ACTORS + " actors; lower it");
    }
    this.workload = workload;
    this.scale = scale;
    this.timeline = new Timeline(workload);
    this.streams = new RandomStreams(workload.seed());
    int next = 0;
    for (Kind kind : KINDS) {
      herds[kind.ordinal()] = new ActorPopulation(workload, scale, kind, next);
      next = herd(kind).end();
    }
    firstHot = next;
    hotHomes = workload.hot().stream().mapToInt(it -> workload.region(it.home())).toArray();
    hotOrigins = workload.hot().stream().map(it -> new Shares(it.originShare())).toList();
    matches = new Matches(workload, herd(Kind.MATCH), firstHot + hotHomes.length);
    sessions = new Sessions(workload.regions().size(), timeline.endMs());
    visits = new SessionPlanner(workload, scale, sessions, matches).play(herd(Kind.PLAYER));
    sessions.seal(workload.sessions().activitySigma(), streams.of("activity"));
  }

  public Workload workload() {
    return workload;
  }

  public Scale scale() {
    return scale;
  }

  public Timeline timeline() {
    return timeline;
  }

  public RandomStreams streams() {
    return streams;
  }

  public Sessions sessions() {
    return sessions;
  }

  /** Logins and logouts in order of time. */
  public List<LoginEvent> visits() {
    return visits;
  }

  public int actors() {
    return storedActors() + matches.minted();
  }

  /** The actors below this number are loaded before the run. */
  public int storedActors() {
    return firstHot + hotHomes.length;
  }

  public int players() {
    return herd(Kind.PLAYER).end();
  }

  public boolean isHot(int actor) {
    return actor >= firstHot && actor < storedActors();
  }

  /** The place of a hot actor in the workload's list. */
  public int hotIndex(int actor) {
    return actor - firstHot;
  }

  public Kind kind(int actor) {
    for (Kind kind : KINDS) {
      if (actor < herd(kind).end()) {
        return kind;
      }
    }
    return isHot(actor) ? hot(actor).kind() : Kind.MATCH;
  }

  /** Where the actor was created, or where its match is hosted. */
  public int home(int actor) {
    if (actor < firstHot) {
      return herd(kind(actor)).home(actor);
    }
    return isHot(actor) ? hotHomes[hotIndex(actor)] : matches.hostOfMinted(actor);
  }

  /** Whether the actor is read from its home before the run. */
  public boolean isLive(int actor) {
    return actor < firstHot ? herd(kind(actor)).isLive(actor) : isHot(actor);
  }

  /** The key of a stored actor, and the tail of a minted one's. */
  public String name(int actor) {
    return isHot(actor)
        ? "hot-" + hot(actor).name()
        : kind(actor).name().charAt(0) + Integer.toString(actor);
  }

  public int bodyBytes(int actor) {
    return isHot(actor)
        ? hot(actor).stateBytes()
        : workload.kinds().of(kind(actor)).stateBytes().drawInt(streams.of("body", actor, 0));
  }

  /** An op's calls a second from a region. */
  public double rate(Op op, int region, int timeMs) {
    Phase phase = timeline.phaseAt(timeMs);
    double callers =
        op.target().choice() == Op.Choice.HOT
            ? hotCallers(op, region, timeMs)
            : sessions.count(region, timeMs);
    return op.ratePerS()
        * timeline.loadAt(timeMs)
        * phase.regionLoad().get(region)
        * phase.opLoad().getOrDefault(op.name(), 1.0)
        * callers
        / workload.sessions().online();
  }

  /** The most calls a second that a region ever makes, looked at every tenth of a second. */
  public double peakRate(int region) {
    return peakRate(region, _ -> 1);
  }

  /** The same, with each op's calls weighed. */
  public double peakRate(int region, ToDoubleFunction<Op> weight) {
    return IntStream.range(0, timeline.endMs() / 100)
        .mapToDouble(
            tenth ->
                workload.ops().stream()
                    .mapToDouble(op -> weight.applyAsDouble(op) * rate(op, region, tenth * 100))
                    .sum())
        .max()
        .orElse(0);
  }

  /**
   * Picks the actor for a call.
   *
   * @param session on whose behalf
   * @param region where the call comes from
   * @param place which member of the roster
   */
  public int pick(Op op, int session, int region, int place, int timeMs, RandomGenerator random) {
    return switch (op.target().choice()) {
      case OWN -> own(op.kind(), session, timeMs);
      case ANY -> herd(op.kind()).pick(true, region, op.remoteShare(), timeMs, random);
      case STORED -> herd(op.kind()).pick(false, region, op.remoteShare(), timeMs, random);
      case ROSTER -> sessions.player(matches.sitter(matches.matchOf(session, timeMs), place));
      case HOT -> firstHot + hotIndex(op);
    };
  }

  private int own(Kind kind, int session, int timeMs) {
    int player = sessions.player(session);
    return switch (kind) {
      case PLAYER -> player;
      case MATCH -> matches.actor(matches.matchOf(session, timeMs));
      // Drawn from the player's own stream and the first shuffle, so it is the same every time.
      case GUILD ->
          herd(kind)
              .pick(
                  false,
                  home(player),
                  workload.groups().guildRemoteShare(),
                  0,
                  streams.of("guild", player, 0));
      case LOBBY -> throw new IllegalArgumentException("no session has a lobby of its own");
    };
  }

  private double hotCallers(Op op, int region, int timeMs) {
    int populated = 0;
    long all = 0;
    for (int other = 0; other < workload.regions().size(); other++) {
      int count = sessions.count(other, timeMs);
      populated |= count > 0 ? 1 << other : 0;
      all += count;
    }
    return all * hotOrigins.get(hotIndex(op)).among(populated, region);
  }

  private int hotIndex(Op op) {
    int index = 0;
    while (!workload.hot().get(index).name().equals(op.target().hotName())) {
      index++;
    }
    return index;
  }

  private Hot hot(int actor) {
    return workload.hot().get(hotIndex(actor));
  }

  private ActorPopulation herd(Kind kind) {
    return herds[kind.ordinal()];
  }
}
