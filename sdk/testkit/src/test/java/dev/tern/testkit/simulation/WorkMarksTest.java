package dev.tern.testkit.simulation;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.Services;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Output;
import dev.tern.core.schema.Catalog;
import dev.tern.core.task.StuckTask;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.simulation.DrawnTask.Edit;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each seed draws a task, the work that it waits for, and an edit. Those of one batch are compiled
 * together, and meet the same faults and the same deploy. {@code -Dtern.firstSeed} and {@code
 * -Dtern.seeds} choose others.
 */
final class WorkMarksTest {
  private static final int BATCH = 50;

  private record Trial(DrawnTask before, Edit edit, DrawnTask after) {
    String key() {
      return before.name();
    }
  }

  private final Workshop shop = new Workshop();

  static LongStream batches() {
    long first = Long.getLong("tern.firstSeed", 0);
    long end = first + Long.getLong("tern.seeds", 3 * BATCH);
    return LongStream.iterate(first, it -> it < end, it -> it + BATCH);
  }

  @ParameterizedTest
  @MethodSource("batches")
  void noPieceHearsAnothersResultAndHarmlessEditsStrandNothing(long firstSeed) {
    List<Trial> trials =
        LongStream.range(firstSeed, firstSeed + BATCH).mapToObj(this::draw).toList();
    ActorType<?> first = compile(trials, Trial::before);
    Scenario scenario = new Scenario(Wiring.DIRECT, firstSeed);
    scenario.deploy(build(first));
    for (Trial it : trials) {
      scenario.call(
          scenario.inWest, CompiledActors.request(first, it.key(), it.key(), new Output()));
    }
    dealFaults(scenario, trials, first, new SplittableRandom(~firstSeed));
    List<String> endedBefore = List.copyOf(shop.ended);

    shop.starts++;
    scenario.deploy(build(compile(trials.reversed(), Trial::after)));
    shop.away.clear();
    scenario.world.runForMs(15 * 60_000);

    assertThat(shop.misheard).isEmpty();
    Map<String, String> stuck =
        scenario.cluster.nodes().stream()
            .flatMap(it -> it.stuckTasks().stream())
            .collect(toMap(it -> it.actor().key(), StuckTask::reason));
    trials.stream()
        .filter(it -> !endedBefore.contains(it.key()))
        .forEach(it -> judge(it, stuck.getOrDefault(it.key(), "")));
    assertThat(shop.ended).hasSizeGreaterThan(endedBefore.size());
    assertThat(stuck).isNotEmpty();
  }

  private void judge(Trial trial, String trouble) {
    if (!trouble.isEmpty()) {
      assertThat(trouble).as("%s", trial).contains("the same calls");
      assertThat(!trial.edit.isHarmless() || trial.after.restsOnOrderOfASet())
          .as("%s is stuck: %s", trial, trouble)
          .isTrue();
      return;
    }
    assertThat(shop.ended).as("%s is not listed", trial).contains(trial.key());
    for (String piece : trial.after.pieces()) {
      assertThat(shop.done.contains(trial.key() + " " + piece))
          .as("%s has done %s", trial, piece)
          .isTrue();
    }
  }

  private Trial draw(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    DrawnTask task = DrawnTask.draw("seed" + seed, random);
    List<String> pieces = task.pieces();
    if (!pieces.isEmpty() && random.nextInt(5) > 0) {
      shop.away.add(task.name() + " " + pieces.get(random.nextInt(pieces.size())));
    }
    Edit edit = DrawnTask.oneOf(Edit.values(), random);
    return new Trial(task, edit, task.after(edit, random));
  }

  private void dealFaults(
      Scenario scenario, List<Trial> trials, ActorType<?> type, SplittableRandom random) {
    for (int faults = random.nextInt(4); faults > 0; faults--) {
      switch (random.nextInt(3)) {
        case 0 -> {
          shop.starts++;
          scenario.deploy(build(type));
        }
        case 1 ->
            trials.stream()
                .filter(_ -> random.nextBoolean())
                .map(it -> CompiledActors.request(type, it.key(), "pay", new Output()))
                .forEach(it -> scenario.inEast.caller().call(it.withMoveHere(), _ -> {}));
        default -> scenario.world.runForMs(random.nextInt(40_000));
      }
      scenario.world.runForMs(random.nextInt(2000));
    }
  }

  private Catalog build(ActorType<?> type) {
    return new Catalog(List.of(type), List.of(), Services.NONE.with(Workshop.class, shop));
  }

  private static ActorType<?> compile(List<Trial> trials, Function<Trial, DrawnTask> version) {
    String tasks = trials.stream().map(version).map(DrawnTask::source).collect(joining());
    return CompiledActors.type("Drawn", Instances.SINGLE, DrawnTask.MEMBERS + tasks);
  }
}
