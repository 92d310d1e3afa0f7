package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** East's copy stops following, the gold moves to a new field, and the old one is dropped. */
final class RestingCopyDropTest {
  private static final String MOVING =
      "long gold = 2, coins; @Update void pay() { coins += gold + 1; gold = 0; }";
  private static final String MIGRATING =
      "long coins; @MigratedFrom(\"gold\") static long coins(long gold) { return gold; } @Update void pay() { coins++; }";
  private static final ActorType<?> FIRST =
      bank("", "long gold; @Update void pay() { gold++; } @Query long balance() { return gold; }");
  private static final ActorType<?> BEFORE_GOLD =
      bank("", "long coins; @Update void pay() {} @Query long balance() { return 1; }");
  private static final String LAST_MEMBERS =
      "long coins; @Update void pay() { coins++; } @Query long balance() { return coins; }";
  private static final ActorType<?> LAST = bank("@Dropped(discarded = \"gold\")", LAST_MEMBERS);

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @ParameterizedTest
  @ValueSource(strings = {MOVING, MIGRATING})
  void itCatchesUpUnaskedAndServesInALaterPartition(String second) {
    restAndMove(FIRST, second);
    MigrationTest.restart(scenario, LAST, scenario.cluster.nodes());
    scenario.world.runForMs(65 * 60_000);
    payInWest(LAST);
    assertThat(scenario.cluster.count(HostStats.Event.UNSUBSCRIBED)).isPositive();

    scenario.partition();
    MigrationTest.restart(scenario, LAST, scenario.east.nodes());

    assertThat(scenario.confirmed(scenario.inEast, request(LAST, "balance"))).isEqualTo(4L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void untilThenItShowsNothingThatNeverWas(boolean copyHasTheField) {
    restAndMove(copyHasTheField ? FIRST : BEFORE_GOLD, MOVING);
    scenario.west.nodes().forEach(it -> it.crash());
    MigrationTest.restart(scenario, LAST, scenario.east.nodes());

    for (String method : List.of("balance", "pay")) {
      List<Answer> answers = scenario.call(scenario.inEast, request(LAST, method));
      scenario.world.runUntil(() -> !answers.isEmpty(), 60_000);
      assertThat(answers.getFirst())
          .isInstanceOfSatisfying(
              Answer.Refused.class, it -> assertThat(it.reason()).contains("was dropped"));
    }
    scenario.west.nodes().forEach(it -> it.start());
    scenario.world.runForMs(90_000);
    scenario.partition();

    assertThat(scenario.confirmed(scenario.inEast, request(LAST, "balance"))).isEqualTo(3L);
  }

  /** The copy still follows, but hears nothing from before the move until after the drop. */
  @Test
  void norDoesOneThatWasCutOff() {
    ActorType<?> counted = bank("@Dropped(\"gold\")", LAST_MEMBERS);
    MigrationTest.restart(scenario, FIRST, scenario.cluster.nodes());
    payInWest(FIRST);
    assertThat(scenario.confirmed(scenario.inEast, request(FIRST, "balance"))).isEqualTo(1L);
    MigrationTest.restart(scenario, bank("", MOVING), scenario.cluster.nodes());
    scenario.partition();
    payInWest(FIRST);
    scenario.west.nodes().forEach(it -> it.crash());
    scenario.heal();
    restartEastAfterTheCount(counted);

    List<Answer> answers = scenario.call(scenario.inEast, request(counted, "balance"));
    scenario.world.runUntil(() -> !answers.isEmpty(), 60_000);
    assertThat(answers.getFirst())
        .isInstanceOfSatisfying(
            Answer.Refused.class, it -> assertThat(it.reason()).contains("was dropped"));
    scenario.west.nodes().forEach(it -> it.start());
    scenario.world.runForMs(90_000);
    assertThat(scenario.confirmed(scenario.inEast, request(counted, "balance"))).isEqualTo(2L);
  }

  @Test
  void butOneThatHasSeenTheMoveServesOn() {
    ActorType<?> counted = bank("@Dropped(\"gold\")", LAST_MEMBERS);
    MigrationTest.restart(scenario, FIRST, scenario.cluster.nodes());
    payInWest(FIRST);
    assertThat(scenario.confirmed(scenario.inEast, request(FIRST, "balance"))).isEqualTo(1L);
    MigrationTest.restart(scenario, bank("", MOVING), scenario.cluster.nodes());
    payInWest(FIRST);
    scenario.west.nodes().forEach(it -> it.crash());
    restartEastAfterTheCount(counted);

    assertThat(scenario.confirmed(scenario.inEast, request(counted, "balance"))).isEqualTo(2L);
  }

  private void restartEastAfterTheCount(ActorType<?> type) {
    scenario.cluster.deployUnchecked(new Catalog(List.of(type)));
    scenario.east.nodes().forEach(it -> it.crash());
    scenario.east.nodes().forEach(it -> it.start());
    scenario.world.runForMs(15_000);
  }

  private void restAndMove(ActorType<?> first, String second) {
    MigrationTest.restart(scenario, first, scenario.cluster.nodes());
    payInWest(first);
    assertThat(scenario.confirmed(scenario.inEast, request(first, "balance"))).isEqualTo(1L);
    scenario.world.runForMs(65 * 60_000);
    payInWest(first);
    MigrationTest.restart(scenario, bank("", second), scenario.cluster.nodes());
    payInWest(bank("", second));
  }

  private void payInWest(ActorType<?> type) {
    scenario.settled(scenario.inWest, request(type, "pay"));
    scenario.world.runForMs(5000);
  }

  private static Request request(ActorType<?> type, String method) {
    return CompiledActors.request(type, "b", method, new Output());
  }

  private static ActorType<?> bank(String annotations, String members) {
    return CompiledActors.type(annotations, "Bank", Instances.MULTI, members);
  }
}
