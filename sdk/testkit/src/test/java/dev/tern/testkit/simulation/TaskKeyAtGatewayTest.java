package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.access.AccessPolicy;
import dev.tern.core.access.AccessRule;
import dev.tern.core.access.GuardedCaller;
import dev.tern.core.access.KeyPattern;
import dev.tern.core.access.SubjectQuotas;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * A player's Java client is left in doubt of a task, and he repeats it with the key that it got.
 */
final class TaskKeyAtGatewayTest {
  private static final ActorType<?> PLAYER =
      CompiledActors.type(
          "Player",
          Instances.SINGLE,
          """
          long gold;
          @Query long gold() { return gold; }
          @Update void earn() { gold++; }
          @Task static java.util.concurrent.CompletableFuture<Void> redeem(TaskContext context) {
            return context.sleep(Duration.ofSeconds(4))
                .thenCompose(_ -> PlayerRef.of(context, context.key()).earn());
          }
          """);
  private static final Catalog CATALOG = new Catalog(List.of(PLAYER));
  private static final List<AccessRule> RULES =
      List.of(new AccessRule(AccessRule.ANY, "Player", KeyPattern.parse("ana"), Set.of("redeem")));
  private static final VerifiedToken ANA = VerifiedToken.until(Long.MAX_VALUE, Identity.of("ana"));

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final List<Answer> answers = new ArrayList<>();
  private final SimClient client;
  private final Request repeat;

  TaskKeyAtGatewayTest() {
    scenario.cluster.secure(RULES, VerifiedToken.OPEN);
    scenario.deploy(CATALOG);
    client = scenario.west.connect(CallerSettings.defaults(), ANA);
    scenario.world.runForMs(1000);
    Request task = CompiledActors.request(PLAYER, "ana", "redeem", new Output());
    List<Answer> first = scenario.call(client, task);
    scenario.world.runForMs(10_000);
    repeat = task.withIdempotencyKey(requireNonNull(((Answer.InDoubt) first.getFirst()).key()));
  }

  @Test
  void thatClientIsToldTheOutcome() {
    assertThat(scenario.settled(client, repeat)).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void andSoIsHeOverHttpAndOnASocket() {
    GuardedCaller gateway = gatewayFor(ANA);

    gateway.callOnce(repeat, false, answers::add);
    gateway.call(repeat, answers::add);
    scenario.world.runForMs(3000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Confirmed.class, Answer.Confirmed.class);
    assertThat(updatesApplied()).isEqualTo(1);
  }

  @Test
  void anotherPlayerWhoHasTheKeyDoesNotGetThatOutcome() {
    gatewayFor(VerifiedToken.until(Long.MAX_VALUE, Identity.of("bo"))).call(repeat, answers::add);
    scenario.world.runForMs(10_000);

    assertThat(answers).singleElement().isInstanceOf(Answer.InDoubt.class);
  }

  private long updatesApplied() {
    Answer answer =
        scenario.settled(
            scenario.inWest, CompiledActors.request(PLAYER, "ana", "gold", new Output()));
    return ((Answer.Confirmed) answer).version();
  }

  private GuardedCaller gatewayFor(VerifiedToken token) {
    return new GuardedCaller(
        scenario.inWest.caller(),
        scenario.inWest.process().newLoop(),
        new AccessPolicy(CATALOG, RULES),
        new SubjectQuotas(),
        token,
        0);
  }
}
