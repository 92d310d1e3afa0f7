package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.Services;
import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.schema.Catalog;
import dev.tern.core.task.StuckTask;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A player bets on blue, and repeats the key with red whenever his task is between two runs. */
final class RepeatedTaskStartTest {
  private static final String GAMBLER =
      """
      List<String> bets = new ArrayList<>();
      @Update void stake() {}
      @Update void settle(String side) { bets.add(side); }
      @Query String bets() { return String.join(" ", bets); }
      @Task static java.util.concurrent.CompletableFuture<String> bet(
          TaskContext context, String side, String padding) {
        GamblerRef me = GamblerRef.of(context, context.key());
        Runnable match = context.service(Runnable.class);
        return me.stake()
            .thenCompose(_ -> context.blocking(() -> { match.run(); return true; }))
            .thenCompose(_ -> me.settle(side))
            .thenApply(_ -> side);
      }
      """;

  private Scenario scenario = new Scenario(Wiring.DIRECT);
  private ActorType<?> type = CompiledActors.type("Gambler", Instances.SINGLE, GAMBLER);
  private boolean isDecided;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("tern.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyRunHasTheFirstArguments(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    scenario = new Scenario(Wiring.DIRECT, seed);
    boolean isSingle = random.nextInt(4) > 0;
    type = isSingle ? type : CompiledActors.type("Gambler", Instances.MULTI, GAMBLER);
    begin(random.nextBoolean() ? 0 : 600);
    if (isSingle && random.nextBoolean()) {
      takeOutStartFromLog();
    }
    for (int events = random.nextInt(4); events > 0; events--) {
      switch (random.nextInt(4)) {
        case 0 -> scenario.deploy(build());
        case 1 -> drop();
        case 2 -> scenario.world.runForMs(random.nextInt(20_000));
        default -> cheat(random, isSingle);
      }
    }

    isDecided = true;
    cheat(random, isSingle);
    scenario.world.runForMs(60_000);

    assertThat(scenario.confirmed(scenario.inWest, bet("red", 0))).isEqualTo("blue");
    Request bets = CompiledActors.request(type, "ana", "bets", new Output());
    assertThat(scenario.confirmed(scenario.inWest, bets.withView(View.LATEST))).isEqualTo("blue");
  }

  @Test
  void oneThatAnotherCallerRevivesIsStillHeldAgainstTheFirst() {
    begin(0);
    String first = drop().getFirst().caller();

    Request ofBo = bet("blue", 0).withCaller("player bo");
    scenario.west.nodes().getFirst().callAsTask(ofBo, CallId.named("once"), 0, _ -> {});

    assertThat(first).isNotEqualTo("player bo");
    assertThat(drop()).singleElement().extracting(StuckTask::caller).isEqualTo(first);
  }

  private void begin(int padding) {
    scenario.deploy(build());
    assertThat(scenario.settled(scenario.inWest, bet("blue", padding)))
        .isInstanceOf(Answer.InDoubt.class);
  }

  private void takeOutStartFromLog() {
    scenario.cluster.nodes().forEach(SimNode::crash);
    scenario.world.runForMs(100);
    TaskLogs.takeOutDigests(scenario.west, ActorId.of(type.id(), "ana"), CallId.named("once"));
    scenario.deploy(build());
  }

  private void cheat(SplittableRandom random, boolean mayMove) {
    SimClient client = random.nextBoolean() ? scenario.inWest : scenario.inEast;
    Request red = bet("red", random.nextBoolean() ? 0 : 700);
    scenario.settled(client, mayMove && random.nextBoolean() ? red.withMoveHere() : red);
  }

  private List<StuckTask> drop() {
    scenario.world.runForMs(120_000);
    List<StuckTask> stuck =
        scenario.cluster.nodes().stream().flatMap(it -> it.stuckTasks().stream()).toList();
    stuck.forEach(task -> scenario.cluster.nodes().forEach(it -> it.dropStuckTask(task.id())));
    scenario.world.runForMs(1000);
    return stuck;
  }

  private Request bet(String side, int padding) {
    Output arguments = CompiledActors.texts(side, " ".repeat(padding));
    return CompiledActors.request(type, "ana", "bet", arguments).withIdempotencyKey("once");
  }

  private Catalog build() {
    Runnable match =
        () -> {
          if (!isDecided) {
            throw new IllegalStateException("the match goes on");
          }
        };
    return new Catalog(List.of(type), List.of(), Services.NONE.with(Runnable.class, match));
  }
}
