package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostThresholds;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reminder runs before whatever is made after its time. */
final class LateReminderTest {
  private static final String BOARD =
      """
      int done;
      String order = "";
      @Query String order() { return order; }
      @Update void open() {}
      @Update void begin(UpdateContext c) { c.remind("reset", Duration.ofSeconds(20), BoardRef.self().reset()); }
      @Update void reset() { done = 0; order += "reset;"; }
      @Update void finishOne() { done++; order += "done;"; }
      @Query int done() { return done; }
      """;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void thoughBothWaitedInOneJournal(boolean cut, boolean besideTheLoop) {
    orderBesideTheLoop(besideTheLoop);
    ActorType<?> board = deploy(Instances.MULTI, BOARD);
    String key = scenario.inWest.caller().mintKey();
    scenario.settled(scenario.inWest, request(board, key, "open"));
    scenario.settled(scenario.inEast, request(board, key, "open"));
    if (cut) {
      scenario.partition();
    }
    scenario.world.runForMs(20_000);
    scenario.call(scenario.inEast, request(board, key, "begin"));
    scenario.world.runForMs(30_000);
    List<Answer> finished = scenario.call(scenario.inEast, request(board, key, "finishOne"));
    scenario.heal();
    scenario.world.runForMs(60_000);

    assertThat(finished.getLast()).isInstanceOf(Answer.Confirmed.class);
    assertThat(
            scenario.confirmed(scenario.inEast, request(board, key, "order").withView(View.LATEST)))
        .isEqualTo("reset;done;");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thoughBothAreInOneBatch(boolean besideTheLoop) {
    orderBesideTheLoop(besideTheLoop);
    ActorType<?> board = deploy(Instances.MULTI, BOARD.replace("ofSeconds(20)", "ofSeconds(0)"));
    String key = scenario.inWest.caller().mintKey();
    scenario.settled(scenario.inEast, request(board, key, "open"));
    for (String method : List.of("begin", "finishOne", "begin", "finishOne", "finishOne")) {
      scenario.inEast.caller().call(request(board, key, method), _ -> {});
    }
    scenario.world.runForMs(5000);

    assertThat(scenario.confirmed(scenario.inWest, request(board, key, "order")))
        .isEqualTo("reset;done;reset;done;done;");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void andBeforeAPartOfATrade(String key) {
    ActorType<?> board =
        deploy(
            Instances.SINGLE,
            BOARD
                + "@Task static java.util.concurrent.CompletableFuture<Void> both(TaskContext c) {"
                + " return c.together(BoardRef.to(\"a\").finishOne(), BoardRef.to(\"b\").finishOne()).thenRun(() -> {}); }");
    scenario.confirmed(scenario.inWest, request(board, key, "begin"));
    scenario.world.runForMs(19_000);
    scenario.west.store().failNextScans(Integer.MAX_VALUE);
    scenario.world.runForMs(1200);

    scenario.confirmed(scenario.inWest, request(board, "c", "both"));
    scenario.west.store().failNextScans(0);
    scenario.world.runForMs(10_000);

    assertThat(scenario.confirmed(scenario.inWest, request(board, key, "done"))).isEqualTo(1);
  }

  private void orderBesideTheLoop(boolean always) {
    scenario.cluster.useThresholds(
        HostThresholds.DEFAULTS.withOffloadedUpdates(always ? 1 : 1 << 30));
  }

  private ActorType<?> deploy(Instances kind, String members) {
    ActorType<?> board = CompiledActors.type("Board", kind, members);
    scenario.deploy(new Catalog(List.of(board)));
    return board;
  }

  private static Request request(ActorType<?> type, String key, String method) {
    return CompiledActors.request(type, key, method, new Output());
  }
}
