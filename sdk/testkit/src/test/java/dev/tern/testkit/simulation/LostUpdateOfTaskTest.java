package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.Services;
import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats.Event;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.SimLinks;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No actor objects to an update of a task, and yet it is lost. */
final class LostUpdateOfTaskTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private boolean taskWentOn;

  /** Whoever lost it was told to submit it anew. */
  @Test
  void aTaskWhoseKeyAnotherCallerHasLostIsListedAndDoesNotApplyIt() {
    ActorType<?> fund =
        deploy(
            Instances.MULTI,
            """
            return FundRef.of(context, context.key()).add()
                .thenCompose(_ -> FundRef.of(context, "guild").withIdempotencyKey("gift").add());
            """);
    loseGift(fund);

    scenario.settled(scenario.inWest, request(fund, "ana", "work"));
    scenario.settled(scenario.inWest, request(fund, "bo", "work"));
    scenario.world.runForMs(30_000);

    assertThat(sumOf(fund, "guild")).isOne();
    assertThat(scenario.west.nodes().getFirst().stuckTasks())
        .hasSize(2)
        .allMatch(it -> it.reason().contains("rejected as lost"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ana.withIdempotencyKey(\"order\").buy()",
        "ana.order()",
        "{ var _ = ana.buy(); return ana.sum().thenRun(() -> {}); }"
      })
  void aPurchaseAfterAFeeIsMadeOnceThoughItsTradeWasLost(String purchase) {
    ActorType<?> fund =
        deploy(
            Instances.SINGLE,
            """
              FundRef ana = FundRef.of(context, "ana");
              return ana.add().thenCompose(_ -> %s);
            }
            @Task static java.util.concurrent.CompletableFuture<Void> order(TaskContext context) {
              return FundRef.of(context, "ana").withIdempotencyKey("order").buy();
            }
            @Task static java.util.concurrent.CompletableFuture<Void> buy(TaskContext context) {
              return context.together(FundRef.to("ana").add(), FundRef.to("bo").add());
            """
                .formatted(purchase));
    scenario.settled(scenario.inWest, request(fund, "ana", "add"));
    scenario.settled(scenario.inEast, request(fund, "bo", "add"));
    scenario.partition();
    scenario.settled(scenario.inWest, request(fund, "ana", "work"));
    scenario.heal();
    scenario.world.runForMs(45_000);

    assertThat(scenario.taskMarks()).isZero();
    if (purchase.contains("order")) {
      Request repeat = request(fund, "ana", "buy").withIdempotencyKey("order");
      assertThat(scenario.settled(scenario.inWest, repeat)).isInstanceOf(Answer.Confirmed.class);
    }
    assertThat(List.of(sumOf(fund, "ana"), sumOf(fund, "bo"))).containsExactly(3L, 2L);
  }

  /** The task may be on another host, whose store then takes its outcome. */
  @Test
  void aTasksUpdateIsNotAnsweredTentativelyUntilItIsJournaled() {
    ActorType<?> fund =
        deploy(
            Instances.MULTI,
            "return FundRef.of(context, \"guild\").tentatively().add().thenRun(context.service(Runnable.class));");
    scenario.settled(scenario.inWest, request(fund, "guild", "add"));
    scenario.settled(scenario.inWest, request(fund, "ana", "add"));
    long accepted = scenario.cluster.count(Event.UPDATE_TENTATIVE);
    scenario.inWest.caller().call(request(fund, "ana", "work"), _ -> {});
    scenario.world.runUntil(() -> scenario.cluster.count(Event.UPDATE_TENTATIVE) > accepted, 2000);
    SimLinks.Cut noStore = (_, to) -> to.equals(scenario.west.store().process());
    scenario.cluster.links().add(noStore);

    scenario.world.runForMs(5000);
    assertThat(taskWentOn).isFalse();

    scenario.cluster.links().remove(noStore);
    scenario.world.runForMs(30_000);
    assertThat(taskWentOn).isTrue();
    assertThat(sumOf(fund, "guild")).isEqualTo(2);
  }

  private long sumOf(ActorType<?> fund, String key) {
    Answer sum = scenario.settled(scenario.inWest, request(fund, key, "sum").withView(View.LATEST));
    return new Input(requireNonNull(((Answer.Confirmed) sum).result())).readLong();
  }

  private void loseGift(ActorType<?> fund) {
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
    scenario.deploy(
        new Catalog(
            List.of(type), List.of(), Services.NONE.with(Runnable.class, () -> taskWentOn = true)));
    return type;
  }

  private static Request request(ActorType<?> type, String key, String method) {
    return CompiledActors.request(type, key, method, new Output());
  }
}
