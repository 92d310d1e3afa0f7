package dev.tern.simulator.standby;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.testkit.economy.ScorecardRef;
import dev.tern.testkit.economy.ScorecardType;
import dev.tern.testkit.economy.SharedScorecardRef;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Clients that publish events of actors, clear them and move them. However often an actor is
 * cleared, promoted or restored, a later version's event must have a higher number.
 */
final class ScoredRounds {
  private static final String SINGLE = "card";
  private static final String SHARED = "shared-card";
  private static final double MEAN_GAP_MS = 400;

  private record Point(long version, long number) {}

  private final StandbyCluster sites;
  private final World world;
  private final BooleanSupplier running;
  private final Map<String, List<Point>> points = new TreeMap<>();

  ScoredRounds(StandbyCluster sites, BooleanSupplier running) {
    this.sites = sites;
    this.world = sites.world;
    this.running = running;
    tick();
  }

  private void tick() {
    if (running.getAsBoolean()) {
      playBurst();
    }
    world.after((long) (world.random().nextExponential() * MEAN_GAP_MS * World.MS), this::tick);
  }

  /** Its calls share a commit. */
  private void playBurst() {
    String key = world.chance(0.5) ? SINGLE : SHARED;
    var caller = StandbyCluster.clientOf(sites.any(sites.sites())).caller();
    for (int left = world.random().nextInt(1, 6); left > 0; left--) {
      if (world.chance(0.3)) {
        world.count("backups: an actor was told to clear itself");
        caller.call(endRound(key), _ -> {});
      } else {
        caller.call(score(key, world.chance(0.2)), answer -> note(key, answer));
      }
    }
  }

  private Request endRound(String key) {
    if (key.equals(SHARED)) {
      return SharedScorecardRef.Requests.endRound(key);
    }
    Request request = ScorecardRef.Requests.endRound(key);
    return world.chance(0.2) ? request.withMoveHere() : request;
  }

  private static Request score(String key, boolean foul) {
    return key.equals(SHARED)
        ? SharedScorecardRef.Requests.score(key, foul)
        : ScorecardRef.Requests.score(key, foul);
  }

  private void note(String key, Answer answer) {
    if (answer instanceof Answer.Confirmed it && it.result() instanceof byte[] result) {
      points
          .computeIfAbsent(key, _ -> new ArrayList<>())
          .add(new Point(it.version(), ScorecardType.SCORE.decode(result)));
    }
  }

  void audit(StandbyCluster restored) {
    for (String key : List.of(SINGLE, SHARED)) {
      List<Answer> answers = new ArrayList<>();
      StandbyCluster.clientOf(restored.any(restored.sites()))
          .caller()
          .call(score(key, false), answers::add);
      restored.await(
          () -> answers.stream().anyMatch(it -> !(it instanceof Answer.Tentative)), "a verdict");
      note(key, answers.getLast());
    }
    points.forEach(ScoredRounds::requireRising);
  }

  private static void requireRising(String key, List<Point> points) {
    points.sort(Comparator.comparingLong(Point::version));
    for (int i = 1; i < points.size(); i++) {
      Point before = points.get(i - 1);
      Point after = points.get(i);
      MixedWorkload.require(
          before.version < after.version && before.number < after.number,
          "%s has used a number again: %s, then %s".formatted(key, before, after));
    }
  }
}
