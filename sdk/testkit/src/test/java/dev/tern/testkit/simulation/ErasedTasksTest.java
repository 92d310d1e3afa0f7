package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Output;
import dev.tern.core.data.ErasureStep;
import dev.tern.core.data.StateReader;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class ErasedTasksTest {
  private static final String MAILER =
      """
      int sent;
      @Query int sent() { return sent; }
      @Task static java.util.concurrent.CompletableFuture<Void> remind(TaskContext c) {
        return c.sleep(java.time.Duration.ofMinutes(5)).thenAccept(_ -> {});
      }
      """;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final StateReader reader =
      new StateReader((query, then) -> scenario.inEast.caller().query(query, 0, then));

  @ParameterizedTest
  @EnumSource
  void anActorThatHasHadOnlyTasksIsErasedAndOneThatWasOnlyReadIsNot(Instances kind) {
    ActorType<?> type = CompiledActors.type("Mailer", kind, MAILER);
    scenario.deploy(new Catalog(List.of(type)));
    scenario.settled(scenario.inWest, CompiledActors.request(type, "bo", "sent", new Output()));
    scenario
        .inWest
        .caller()
        .call(
            CompiledActors.request(type, "ana", "remind", new Output()).withIdempotencyKey("k"),
            _ -> {});
    scenario.world.runForMs(10_000);

    assertThat(await(ErasureStep.isStored(reader, type, "bo"))).isFalse();
    assertThat(await(ErasureStep.take(reader, type, "ana")).left())
        .anyMatch(it -> it.contains("has the task"));
    assertThat(await(reader.get(type, "ana", false)).version()).isPositive();
  }

  private <T> T await(CompletableFuture<T> outcome) {
    assertThat(scenario.world.runUntil(outcome::isDone, 10_000)).isTrue();
    return outcome.join();
  }
}
