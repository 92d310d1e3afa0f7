package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.Catalog;
import dev.tern.core.call.VerdictRun;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.SimLinks;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No actor objects to an update of a task, and yet it is lost. */
final class LostUpdateOfTaskTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void itIsSubmittedAnewAndAppliedOnceForAllTasksThatShareItsKey() {
    ActorType<?> fund =
        deploy(
            Instances.MULTI,
            """
            return FundRef.of(context, context.key()).add()
                .thenCompose(_ -> FundRef.of(context, "guild").withIdempotencyKey("gift").add());
            """);
    scenario.settled(scenario.inWest, request(fund, "guild", "add"));
    SimLinks.Cut noStore = (_, to) -> to.equals(scenario.west.store().process());
    scenario.cluster.links().add(noStore);
    List<Answer> lost =
        scenario.call(scenario.inWest, request(fund, "guild", "add").withIdempotencyKey("gift"));
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.world.runForMs(1000);
    scenario.cluster.links().remove(noStore);
    scenario.west.nodes().forEach(SimNode::start);
    scenario.world.runForMs(30_000);
    assertThat(lost.getLast()).isEqualTo(VerdictRun.LOST);

    scenario.settled(scenario.inWest, request(fund, "ana", "work"));
    scenario.settled(scenario.inWest, request(fund, "bo", "work"));
    scenario.world.runForMs(30_000);

    Answer sum =
        scenario.settled(scenario.inWest, request(fund, "guild", "sum").withView(View.LATEST));
    assertThat(new Input(requireNonNull(((Answer.Confirmed) sum).result())).readLong())
        .isEqualTo(2);
    assertThat(scenario.taskMarks()).isZero();
  }

  @Test
  void aTaskThatHasDoneNothingElseIsLostWithIt() {
    ActorType<?> fund =
        deploy(
            Instances.SINGLE,
            "return context.together(FundRef.to(\"ana\").add(), FundRef.to(\"bo\").add());");
    scenario.settled(scenario.inWest, request(fund, "ana", "add"));
    scenario.settled(scenario.inEast, request(fund, "bo", "add"));
    scenario.partition();

    assertThat(scenario.settled(scenario.inWest, request(fund, "ana", "work")))
        .isInstanceOfSatisfying(Answer.Rejected.class, it -> assertThat(it.lost()).isTrue());
  }

  private ActorType<?> deploy(Instances kind, String task) {
    ActorType<?> type =
        CompiledActors.type(
            "Fund",
            kind,
            """
            long sum;
            @Update void add() { sum++; }
            @Query long sum() { return sum; }
            @Task static java.util.concurrent.CompletableFuture<Void> work(TaskContext context) { %s }
            """
                .formatted(task));
    scenario.deploy(new Catalog(List.of(type)));
    return type;
  }

  private static Request request(ActorType<?> type, String key, String method) {
    return CompiledActors.request(type, key, method, new Output());
  }
}
