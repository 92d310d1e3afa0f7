package dev.tern.testkit.simulation;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.World;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Crashes a node at each step of a claim, a handover, a join and a leave. A rehearsal finds the
 * turns in which a node sends to another region, or a store acts on its request. A run replays
 * exactly, so it is then played again for each of them, with the node dying just before that turn,
 * and again with it dying just after.
 */
final class CrashPointTest {
  private static final Pattern STEP =
      Pattern.compile(
          "^ *[\\d.]+ (?:\\w+/)?(\\w+-\\d)(?::\\S+ -> .*? body=(\\w+)"
              + "| (fence|commit|claim|follow|propose) )");

  /** A step that a node takes once for each of its shards is tried this often, first to last. */
  private static final int MOST_OF_A_KIND = Integer.getInteger("tern.crashPoints", 8);

  private static final long PLAYS_FOR_MS = 5000;
  private static final SeedPlan CALM =
      new SeedPlan(
          Stream.of("virginia", "frankfurt", "tokyo").map(CrashPointTest::region).toList(),
          region("mumbai"),
          Set.of(),
          FaultRates.NONE,
          0,
          0,
          1);

  private record Step(String node, String kind, long turn) {}

  private record Crash(Step step, boolean before) {}

  @ParameterizedTest
  @EnumSource
  void everyPromiseHoldsWhereverANodeDies(Script script) {
    List<Step> steps = rehearse(script, Wiring.DIRECT);

    assertThat(steps).extracting(Step::kind).contains(script.landmarks.split(" ", -1));
    assertThat(crashes(steps).flatMap(crash -> failure(script, Wiring.DIRECT, crash)).toList())
        .isEmpty();
    System.out.printf("%s survived a crash on either side of %d steps%n", script, steps.size());
  }

  @Test
  void aHandoverThatDoesNotWaitForItsCommitsIsCaught() {
    Wiring bug = PlantedBug.REPLY_BEFORE_COMMIT;

    assertThat(
            crashes(rehearse(Script.HANDOVER, bug))
                .flatMap(crash -> failure(Script.HANDOVER, bug, crash))
                .anyMatch(it -> it.getCause() instanceof Violation))
        .isTrue();
  }

  private static List<Step> rehearse(Script script, Wiring wiring) {
    Set<Step> steps = new LinkedHashSet<>();
    Consumer<Simulation> listen =
        run -> {
          World world = run.cluster.world();
          world.traceTo(
              line -> {
                Matcher it = STEP.matcher(line);
                if (it.find()) {
                  String kind = it.group(2) != null ? it.group(2) : it.group(3);
                  steps.add(new Step(it.group(1), kind, world.turns()));
                }
              });
          world.runForMs(PLAYS_FOR_MS);
          world.traceTo(null);
        };
    assertThat(play(script, wiring, listen).failure()).isNull();
    return steps.stream().collect(groupingBy(it -> it.node() + it.kind())).values().stream()
        .flatMap(CrashPointTest::spread)
        .toList();
  }

  private static Stream<Step> spread(List<Step> ofAKind) {
    return IntStream.range(0, MOST_OF_A_KIND)
        .mapToObj(i -> ofAKind.get(i * (ofAKind.size() - 1) / (MOST_OF_A_KIND - 1)))
        .distinct();
  }

  private static Stream<Crash> crashes(List<Step> steps) {
    return steps.parallelStream()
        .flatMap(step -> Stream.of(new Crash(step, true), new Crash(step, false)));
  }

  private static Stream<AssertionError> failure(Script script, Wiring wiring, Crash crash) {
    return Stream.ofNullable(play(script, wiring, run -> strike(run, crash)).failure())
        .map(cause -> new AssertionError(crash + ": " + cause, cause));
  }

  private static void strike(Simulation run, Crash crash) {
    World world = run.cluster.world();
    long turn = crash.step().turn() - (crash.before() ? 1 : 0);
    assertThat(world.runUntil(() -> world.turns() == turn, PLAYS_FOR_MS)).isTrue();
    SimNode node =
        run.cluster.nodes().stream()
            .filter(it -> it.name().equals(crash.step().node()))
            .findFirst()
            .orElseThrow();
    // Back before its shards have moved, or only after.
    run.nemesis.takeDown(node, turn % 2 == 0 ? 100 : 2500, SimNode::losePower);
    world.runForMs(PLAYS_FOR_MS);
  }

  private static SeedReport play(Script script, Wiring wiring, Consumer<Simulation> meanwhile) {
    Simulation run = new Simulation(1, wiring, _ -> CALM);
    return run.run(
        () -> {
          run.cluster.world().runForMs(2000);
          script.prepare(run);
          run.cluster.world().runForMs(3000);
          script.begin(run);
          meanwhile.accept(run);
        });
  }

  private static RegionShape region(String name) {
    return new RegionShape(name, 2, 1, 1, 1 << 20);
  }
}
