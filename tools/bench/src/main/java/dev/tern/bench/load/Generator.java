package dev.tern.bench.load;

import dev.tern.bench.check.Checker;
import dev.tern.bench.check.HighestSeenVersions;
import dev.tern.bench.score.RuleSchedule;
import dev.tern.bench.score.Tally;
import dev.tern.bench.score.TallyKind;
import dev.tern.bench.world.WorkloadModel;
import dev.tern.client.TernClient;
import dev.tern.core.caller.CallerSettings;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Makes one part of a run's calls, over as many lanes as its rate needs. */
public final class Generator implements AutoCloseable {
  /** Fewer lanes make fuller messages, but a lane must never be too busy to keep its schedule. */
  private static final int CALLS_PER_LANE_S = 60_000;

  private static final int SOCKET_CALLS_PER_LANE_S = 8000;

  /** A lane must answer its players' pings, and bring a share of them back in seconds. */
  private static final int SOCKETS_PER_LANE = 5000;

  private static final int MOST_LANES = 64;
  private static final Duration CONNECT_PATIENCE = Duration.ofSeconds(3);
  private static final int REDIAL_MS = 500;
  private static final int LAST_PUSH_MS = 1000;

  /** How fast a generator's first sessions connect. */
  private static final int JOINING_A_SECOND = 250;

  private final GeneratorContext stage;
  private final ClusterEntry site;
  private final Checker checker;
  private final List<LoadClient> lanes = new ArrayList<>();
  private final List<Thread> diallers = new ArrayList<>();
  private final List<TernClient> clients = new CopyOnWriteArrayList<>();
  private volatile boolean dialling = true;

  public Generator(
      WorkloadModel world,
      ActorKeys roll,
      GeneratorShare part,
      ClusterEntry site,
      Checker checker) {
    this.stage =
        new GeneratorContext(
            world,
            new RuleSchedule(world.workload()),
            roll,
            new HighestSeenVersions(roll),
            new ActorLocations(world),
            new ConcurrentHashMap<>(),
            part);
    this.site = site;
    this.checker = checker;
  }

  /**
   * Connects, and has the calls start when the clock reaches 0, which must be a few seconds off.
   *
   * @param lanesARegion or 0 for as many as the rate needs
   */
  public void start(RunClock clock, int lanesARegion) {
    GeneratorShare part = stage.part();
    int callsPerLaneS = site.players() == null ? CALLS_PER_LANE_S : SOCKET_CALLS_PER_LANE_S;
    for (int region = 0; region < stage.world().workload().regions().size(); region++) {
      if (!part.regions().contains(region)) {
        dial(region, CallerSettings.defaults(), _ -> {}, clock);
        continue;
      }
      double needed =
          Math.max(
              stage.world().peakRate(region) / callsPerLaneS,
              site.players() == null
                  ? 0
                  : (double) stage.world().sessions().count(region, 0) / SOCKETS_PER_LANE);
      int count =
          Math.clamp(
              lanesARegion > 0 ? lanesARegion : (long) Math.ceil(needed / part.of()),
              1,
              MOST_LANES);
      for (int i = 0; i < count; i++) {
        LoadClient lane =
            new LoadClient(
                stage,
                region,
                i * part.of() + part.index(),
                count * part.of(),
                site.players() == null ? Math.max(1, (int) site.linger().toMillis()) : 1,
                clock,
                checker.feed(),
                site.players());
        lanes.add(lane);
        dial(region, lane.settings(), lane::start, clock);
      }
    }
  }

  /** How long before the clock reaches 0 the generator needs for its players to connect. */
  public static Duration timeForPlayers(WorkloadModel world, GeneratorShare part) {
    return world.workload().sockets() == null
        ? Duration.ZERO
        : Duration.ofMillis(joiningMs(world, part)).plusSeconds(2);
  }

  static long joiningMs(WorkloadModel world, GeneratorShare part) {
    long players = part.regions().stream().mapToLong(it -> world.sessions().count(it, 0)).sum();
    return 1000 * players / part.of() / JOINING_A_SECOND;
  }

  /** Call this once it has finished. */
  public PlayerCounts playerCounts() {
    return lanes.stream()
        .flatMap(LoadClient::playerCounts)
        .reduce(PlayerCounts.none(stage.world().workload()), PlayerCounts::plus);
  }

  /** How many real players are connected and watching. */
  public int playersWatching() {
    return lanes.stream().mapToInt(LoadClient::playersWatching).sum();
  }

  /** Whether every call has been made and has had its last answer. */
  public boolean drained() {
    return lanes.stream().allMatch(LoadClient::drained);
  }

  /**
   * A count so far, for showing progress. It is read without a lock, and may be a little behind.
   */
  public long peek(TallyKind counter, int second) {
    return lanes.stream().mapToLong(it -> it.scorecard().tally().count(counter, second)).sum();
  }

  /**
   * Gives up on what is still open, tells the checker the last of it, and returns a tally for each
   * lane.
   */
  public List<Tally> finish() throws InterruptedException {
    dialling = false;
    for (Thread dialler : diallers) {
      dialler.join();
    }
    if (site.players() != null) {
      // A lane may have found its watches up to date just before another's last update.
      Thread.sleep(LAST_PUSH_MS);
    }
    lanes.forEach(LoadClient::stop);
    return lanes.stream().map(it -> it.scorecard().tally()).toList();
  }

  @Override
  public void close() {
    dialling = false;
    clients.forEach(TernClient::close);
  }

  /** In the background, because a region may join long after the start, or never. */
  private void dial(
      int region, CallerSettings settings, Consumer<TernClient> connected, RunClock clock) {
    diallers.add(
        Thread.ofPlatform()
            .daemon()
            .name("dialler")
            .start(
                () -> {
                  while (dialling) {
                    try {
                      TernClient client =
                          site.withoutLinger().connect(region, settings, CONNECT_PATIENCE);
                      clients.add(client);
                      stage.roll().learn(region, client.mintKey());
                      stage.gates().putIfAbsent(region, client);
                      connected.accept(client);
                      return;
                    } catch (UncheckedIOException _) {
                      try {
                        clock.sleepUntil(clock.nowMs() + REDIAL_MS);
                      } catch (InterruptedException _) {
                        return;
                      }
                    }
                  }
                }));
  }
}
