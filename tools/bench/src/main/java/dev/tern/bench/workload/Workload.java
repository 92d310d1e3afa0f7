package dev.tern.bench.workload;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A workload file, field for field and before scaling. tools/bench/README.md explains each. */
public record Workload(
    int schema,
    String name,
    long seed,
    SuggestedScale scale,
    Topology topology,
    Storage storage,
    Kinds kinds,
    List<Hot> hot,
    Sessions sessions,
    Groups groups,
    Client client,
    List<Op> ops,
    List<Phase> phases,
    List<Fault> faults,
    Pass pass,
    @Nullable PlayerSockets sockets) {

  /** The scales that the file's author suggests. */
  public record SuggestedScale(double oneMachine, double cluster) {}

  /** The regions and the links between them. */
  public record Topology(
      List<String> regions,
      List<List<Double>> rttMs,
      double jitterMs,
      double lossPct,
      double wanMbitS,
      int zones,
      List<Double> serverShare,
      List<String> absentAtStart) {}

  /** The delay added to each durable write. */
  public record Storage(LogNormal syncMs) {}

  /** The stored actors of each kind. */
  public record Kinds(Stock player, Stock match, Stock guild, Stock lobby) {
    public Stock of(Kind kind) {
      return switch (kind) {
        case PLAYER -> player;
        case MATCH -> match;
        case GUILD -> guild;
        case LOBBY -> lobby;
      };
    }
  }

  /** The stored actors of one kind. */
  public record Stock(
      long stored,
      long live,
      List<Double> homeShare,
      LogNormal stateBytes,
      double zipf,
      double reshuffleS) {}

  /** One extra actor that ops can name. */
  public record Hot(
      String name, Kind kind, String home, int stateBytes, List<Double> originShare) {}

  /** Who is online. */
  public record Sessions(
      long online,
      long onlineAtStart,
      double activitySigma,
      double roamShare,
      double doubleLoginShare) {}

  /** The one table that may be left out. With it, each session is a real player's WebSocket. */
  public record PlayerSockets(int tokenLifeS, int roomSize) {}

  /** How sessions gather in matches, and players in guilds. */
  public record Groups(
      int matchRoster, LogNormal matchLifeS, double matchRemoteShare, double guildRemoteShare) {}

  /** How callers retry. */
  public record Client(int timeoutMs, int retries, int backoffMs, boolean backoffJitter) {
    /** The longest that one call can stay open. */
    public long longestCallMs() {
      long backoffs = backoffJitter ? (1L << Math.min(retries + 1, 20)) - 1 : retries;
      return (retries + 1L) * timeoutMs + backoffs * backoffMs;
    }
  }

  /** A stretch of the run. */
  public record Phase(
      String name,
      double durationS,
      Check check,
      List<Double> load,
      List<Double> regionLoad,
      Map<String, Double> opLoad,
      Burst burst,
      double loginsPerS,
      double logoutsPerS,
      List<Double> loginShare) {}

  /** Which service rules hold in a phase. */
  public enum Check {
    NONE,
    STEADY,
    OVERLOAD
  }

  /** A periodic surge that leaves the mean rate as it is. */
  public record Burst(double everyS, double widthMs, double factor) {
    /** The multiplier at a time counted from the start of the phase. */
    public double at(double elapsedMs) {
      if (everyS == 0) {
        return 1;
      }
      double periodMs = everyS * 1000;
      return elapsedMs % periodMs < widthMs
          ? factor
          : (periodMs - factor * widthMs) / (periodMs - widthMs);
    }
  }

  /** The limits of the service rules. */
  public record Pass(
      double onTimePct,
      double coldDeadlineMs,
      double refuseMs,
      double confirmP99Ms,
      double visibleP99Ms,
      double graceS,
      double faultSuccessPct,
      double bystanderOnTimePct,
      double overloadGoodputPct,
      double drainS) {}

  public List<String> regions() {
    return topology.regions();
  }

  /** A region's place in every array that is ordered by region. */
  public int region(String regionName) {
    return regions().indexOf(regionName);
  }

  /** The named regions as a set of bits. */
  public int regionSet(List<String> names) {
    return names.stream().mapToInt(it -> 1 << region(it)).reduce(0, (a, b) -> a | b);
  }

  public int durationMs() {
    return phases.stream().mapToInt(it -> Timeline.millis(it.durationS())).sum();
  }

  public Workload withSeed(long other) {
    return new Workload(
        schema, name, other, scale, topology, storage, kinds, hot, sessions, groups, client, ops,
        phases, faults, pass, sockets);
  }
}
