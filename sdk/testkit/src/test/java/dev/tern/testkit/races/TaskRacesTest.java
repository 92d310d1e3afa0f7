package dev.tern.testkit.races;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Services;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.races.Racer.Finish;
import dev.tern.testkit.races.Racer.Kind;
import dev.tern.testkit.races.Racer.Lane;
import dev.tern.testkit.races.Racer.Leg;
import dev.tern.testkit.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The end of a run changes nothing that its task sees. Each seed draws races of sleeps, limits,
 * sleeping callees and work, whose runs end as they are held up, grow old or fall asleep. One
 * endless run would end each lane after the sum of its legs.
 */
final class TaskRacesTest {
  private static final int RACES = 6;

  /** A sleep may wait 2 s for a last try, and a new run knows a limit's start to 2 s more. */
  private static final long LATE_MS = 3000;

  private static final long LIMIT_LATE_MS = 5000;

  /** The longest pause of a task that is stuck. */
  private static final long PAUSE_MS = 305_000;

  private record Race(String key, List<Lane> lanes, boolean noted, long beganMs) {
    Request request() {
      return RacerRef.Requests.race(key, lanes, noted).withIdempotencyKey("once");
    }

    long earliestMs(int lane) {
      return lanes.get(lane).legs().stream().mapToLong(it -> it.seconds() * 1000L).sum();
    }

    long latestMs(int lane) {
      return earliestMs(lane) + lanes.get(lane).legs().stream().mapToLong(Race::lateMs).sum();
    }

    /** An answer that one more try would bring is heard ahead of a sleep or a limit. */
    long latestMsAgainst(int lane, int winner) {
      Kind last = lanes.get(winner).legs().getLast().kind();
      return isOnly(lane, Kind.FAILING_CALLEE) && (last == Kind.SLEEP || last == Kind.LIMIT)
          ? earliestMs(lane) + LATE_MS
          : latestMs(lane);
    }

    boolean isOnly(int lane, Kind kind) {
      return lanes.get(lane).legs().stream().map(Leg::kind).toList().equals(List.of(kind));
    }

    private static long lateMs(Leg leg) {
      return switch (leg.kind()) {
        case FAILING_WORK, FAILING_CALLEE -> PAUSE_MS;
        case LIMIT -> LIMIT_LATE_MS;
        default -> LATE_MS;
      };
    }
  }

  private final Map<String, Long> firstTriedMs = new HashMap<>();
  private final Map<String, Integer> timesDone = new HashMap<>();
  private World world;
  private SimNode node;
  private SimClient client;

  static LongStream seeds() {
    long first = Long.getLong("tern.races.seed", 1);
    return LongStream.range(first, first + Long.getLong("tern.races.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachLaneEndsWhenItWouldInOneEndlessRun(long seed) {
    start(seed);
    List<Kind> kinds =
        Stream.of(Kind.values()).filter(it -> it == Kind.SLEEP || world.chance(0.6)).toList();
    List<Race> races = IntStream.range(0, RACES).mapToObj(it -> begin("r" + it, kinds)).toList();
    boolean crashes = world.chance(0.25);
    if (crashes) {
      world.runForMs(world.random().nextLong(1000, 60_000));
      node.crash();
      world.runForMs(world.random().nextLong(120_000));
      node.start();
    }

    for (Race race : races) {
      List<Integer> order = outcomeOf(race);
      assertThat(order).as("%s", race).hasSameSizeAs(race.lanes());
      checkOrder(race, order, crashes);
      checkTimes(race, crashes);
    }
    if (!crashes) {
      assertThat(timesDone).allSatisfy((name, times) -> assertThat(times).as(name).isOne());
    }
  }

  private void start(long seed) {
    world = new World(seed);
    Racer.Track track = this::work;
    Services services = Services.NONE.with(Racer.Track.class, track);
    Catalog catalog = new Catalog(List.of(RacerType.INSTANCE), List.of(), services);
    SimCluster cluster = new SimCluster(world, catalog, Wiring.DIRECT);
    SimRegion region = cluster.start(new RegionShape("west", 1, 1, 1, 1 << 20));
    node = region.nodes().getFirst();
    client = region.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
  }

  private int work(String name, Leg leg) throws IOException {
    long firstMs = firstTriedMs.computeIfAbsent(name, _ -> world.millis());
    if (leg.kind() == Kind.SLOW_WORK) {
      node.process().work(leg.seconds() * 1000L);
    } else if (leg.kind() == Kind.LIMIT || world.millis() - firstMs < leg.seconds() * 1000L) {
      throw new IOException("the service is down");
    }
    return timesDone.merge(name, 1, Integer::sum);
  }

  private Race begin(String key, List<Kind> kinds) {
    List<Lane> lanes = Stream.generate(() -> lane(kinds)).limit(draw(2, 4)).toList();
    Race race = new Race(key, lanes, world.chance(0.6), world.millis());
    client.caller().call(race.request(), _ -> {});
    // A caller's repeat ends a pause, and its run ends like any other.
    for (int repeats = world.chance(0.3) ? draw(1, 5) : 0; repeats > 0; repeats--) {
      world.after(
          draw(1, 200) * 1000L * World.MS, () -> client.caller().call(race.request(), _ -> {}));
    }
    return race;
  }

  private Lane lane(List<Kind> kinds) {
    int longestS = world.chance(0.5) ? 40 : 130;
    return new Lane(
        Stream.generate(() -> new Leg(kinds.get(draw(0, kinds.size() - 1)), draw(1, longestS)))
            .limit(world.chance(0.5) ? 1 : draw(2, 3))
            .toList());
  }

  /** It asks only when the race should be over, so that asking does not help it along. */
  private List<Integer> outcomeOf(Race race) {
    long endMs =
        IntStream.range(0, race.lanes().size()).mapToLong(race::earliestMs).max().orElse(0);
    world.runForMs(Math.max(0, race.beganMs() + endMs + 15_000 - world.millis()));
    for (int tries = 0; tries < 60; tries++) {
      if (call(race.request()) instanceof Answer.Confirmed it) {
        return RacerType.RACE.decode(requireNonNull(it.result()));
      }
      world.runForMs(15_000);
    }
    throw new AssertionError(race + " has not ended");
  }

  /** An outage holds up all but a sleep that has begun, whose end is fixed. */
  private static void checkOrder(Race race, List<Integer> order, boolean crashed) {
    for (int first = 0; first < order.size(); first++) {
      int winner = order.get(first);
      for (int loser : order.subList(first + 1, order.size())) {
        if (!crashed || (race.isOnly(winner, Kind.SLEEP) && race.isOnly(loser, Kind.SLEEP))) {
          assertThat(race.earliestMs(winner))
              .as("lane %d beat lane %d in %s", winner, loser, race)
              .isLessThanOrEqualTo(race.latestMsAgainst(loser, winner));
        }
      }
    }
  }

  private void checkTimes(Race race, boolean crashed) {
    var read = (Answer.Confirmed) call(RacerRef.Requests.finishes(race.key()));
    List<Finish> finishes = RacerType.FINISHES.decode(requireNonNull(read.result()));
    assertThat(finishes).hasSize(race.noted() ? race.lanes().size() : 0);
    long beganWallMs = node.process().newLoop().wallMs() - world.millis() + race.beganMs();
    for (Finish it : finishes) {
      assertThat(it.wallMs() - beganWallMs)
          .as("lane %d of %s", it.lane(), race)
          .isBetween(
              race.earliestMs(it.lane()) - 100,
              crashed ? Long.MAX_VALUE : race.latestMs(it.lane()));
    }
  }

  private Answer call(Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(request, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 5000)).isTrue();
    return answers.getFirst();
  }

  private int draw(int least, int most) {
    return world.random().nextInt(least, most + 1);
  }
}
