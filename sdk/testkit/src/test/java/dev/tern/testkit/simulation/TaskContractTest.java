package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.Rejected;
import dev.tern.api.Services;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.core.task.StuckTask;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.treasury.TreasuryType;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task that has begun ends as its code says, or stays listed. Its caller calls only once. */
final class TaskContractTest {
  private static final String SHOP =
      """
      record Charge(String id, long cents) {}
      String notes = "";
      @Update void note(String note) { notes += note + ";"; }
      @Update void agree() {}
      @Update void decline() { throw new Rejected("no"); }
      @Query String notes() { return notes; }
      static Void fail(Error error) { throw error; }
      @Task static java.util.concurrent.CompletableFuture<Void> buy(TaskContext context) {
        ShopRef self = ShopRef.of(context, "ana");
        ShopRef far = ShopRef.of(context, "far");
        java.util.concurrent.Callable<?> bank = context.service(java.util.concurrent.Callable.class);
        java.util.concurrent.Callable<Charge> charge = () -> new Charge("c" + bank.call(), 499);
        BODY
      }
      """;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private ActorType<?> shop = TreasuryType.INSTANCE;
  private @Nullable Exception bankFailure;
  private int asked;
  private int charges;

  @Test
  void workThatFailsBeforeAnyUpdateIsTriedEverLessOftenUntilItSucceeds() {
    bankFailure = new IOException("the bank is down");
    buy("return context.blocking(charge).thenCompose(it -> self.note(it.id()));");
    scenario.world.runForMs(10 * 60_000);
    assertThat(asked).isBetween(5, 20);
    assertThat(stuck()).singleElement().matches(it -> it.reason().contains("blocking work"));

    bankFailure = null;

    assertEndsWith("c1;");
  }

  @Test
  void aRejectionOfWorkIsFinal() {
    bankFailure = new Rejected("declined");

    assertThat(buy("return context.blocking(charge).thenCompose(it -> self.note(it.id()));"))
        .isEqualTo(new Answer.Rejected("declined", false));
    assertEndsWith("");
    assertThat(asked).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return context.blocking(charge).thenCompose(it -> far.notes().thenCompose(_ -> self.note(it.id())));",
        "return context.blocking(charge).thenCompose(it -> far.agree().thenCompose(_ -> self.note(it.id())));",
        "return context.blocking(charge).thenCombine(far.notes(), (it, _) -> it.id()).thenCompose(self::note);"
      })
  void workThatHasSucceededIsNotDoneAgainThoughNoUpdateRestsOnIt(String task) {
    deploy(task);
    scenario.partition();
    scenario.inWest.caller().call(request("ana", "buy"), _ -> {});
    scenario.world.runForMs(200);
    restartWest();
    scenario.heal();

    assertEndsWith("c1;");
    assertThat(charges).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new AssertionError()",
        "new dev.tern.api.spi.RunStopped(dev.tern.api.spi.RunStopped.Kind.SPINNING)",
        "new OutOfMemoryError()"
      })
  void codeThatFailsAfterItsWorkIsListedAndAMendedBuildGoesOnFromThere(String error) {
    String task =
        "return context.blocking(charge).thenCompose(it -> { %s return self.note(it.id()); });";
    assertThat(buy(task.formatted("var _ = far.note(\"stray\"); fail(" + error + ");")))
        .isInstanceOf(Answer.InDoubt.class);
    scenario.world.runForMs(60_000);
    assertThat(stuck()).hasSize(1);

    deploy(task.formatted(""));

    assertEndsWith("c1;");
    assertThat(notesOf("far")).isEmpty();
    assertThat(charges).isOne();
  }

  @Test
  void andItsWorkThatWasUnderWayIsLoggedFirst() {
    buy(
        """
        var _ = context.blocking(charge);
        return self.note("take").thenApply(_ -> fail(new AssertionError()));
        """);
    scenario.world.runForMs(60_000);

    assertThat(stuck()).hasSize(1);
    assertThat(charges).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "var _ = self.note(\"take\"); throw new IllegalStateException();",
        "var _ = self.note(\"take\"); throw new dev.tern.api.spi.RunStopped(dev.tern.api.spi.RunStopped.Kind.SPINNING);",
        "return self.decline().handle((_, _) -> fail(new AssertionError()));",
        "return ShopRef.of(context, \"k\".repeat(2000)).agree();"
      })
  void codeThatFailsBeforeItHasChangedAnythingIsRejected(String task) {
    assertThat(buy(task)).isInstanceOf(Answer.Rejected.class);
    assertEndsWith("");
  }

  @Test
  void aTaskThatOnlyReadsHasItsFallbackWithinItsLimit() {
    deploy(
        """
        return ShopRef.of(context.within(Duration.ofMillis(300)), "far").notes()
            .handle((_, e) -> { throw new Rejected(e.getClass().getSimpleName()); });
        """);
    scenario.partition();
    long beganMs = scenario.world.millis();

    assertThat(scenario.call(scenario.inWest, request("ana", "buy")))
        .containsExactly(new Answer.Rejected("TimedOut", false));
    assertThat(scenario.world.millis() - beganMs).isBetween(300L, 400L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "limited.blocking(charge)",
        "ShopRef.of(limited, \"far\").notes()",
        "limited.together(ShopRef.to(\"ana\").note(\"give\"), ShopRef.to(\"far\").agree())"
      })
  void aLongLimitCountsAcrossRunsAndACrashAndItsTimeoutIsLogged(String call) {
    bankFailure = new IOException("the bank is down");
    deploy(
        """
        TaskContext limited = context.within(Duration.ofMinutes(10));
        return self.note("take").thenCompose(_ -> %s)
            .handle((_, e) -> e.getCause().getClass().getSimpleName())
            .thenCompose(self::note)
            .thenCompose(_ -> far.agree());
        """
            .formatted(call));
    // A region that restarts serves nothing until it has heard from the others.
    boolean crashes = call.contains("blocking");
    if (!crashes) {
      scenario.partition();
    }
    scenario.call(scenario.inWest, request("ana", "buy"));
    scenario.world.runForMs(5 * 60_000);
    if (crashes) {
      restartWest();
      scenario.partition();
    }
    scenario.world.runForMs(4 * 60_000 + 20_000);
    assertThat(notesOf("ana")).isEqualTo("take;");
    assertThat(stuck()).isEmpty();
    scenario.world.runForMs(2 * 60_000);
    assertThat(notesOf("ana")).isEqualTo("take;TimedOut;");

    bankFailure = null;
    scenario.heal();

    assertEndsWith("take;TimedOut;");
    assertThat(charges).isZero();
  }

  @Test
  void workThatSucceedsWithinItsLimitDoesNotTimeOut() {
    bankFailure = new IOException("the bank is down");
    buy(
        "return context.within(Duration.ofMinutes(1)).blocking(charge).thenCompose(it -> self.note(it.id()));");
    scenario.world.runForMs(10_000);
    bankFailure = null;

    assertEndsWith("c1;");
  }

  @Test
  void anUpdateThatMayYetBeAppliedNeverTimesOut() {
    deploy(
        """
        return ShopRef.of(context.within(Duration.ofSeconds(1)), "far").note("give")
            .exceptionallyCompose(_ -> self.note("refund"));
        """);
    scenario.partition();
    scenario.call(scenario.inWest, request("ana", "buy"));
    scenario.world.runForMs(60_000);
    scenario.heal();

    assertEndsWith("");
    assertThat(notesOf("far")).isEqualTo("give;");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ShopRef.of(context, \"~9~bo\").notes()",
        "context.together(ShopRef.to(\"ana\").agree(), ShopRef.to(\"~9~bo\").agree())"
      })
  void aKeyOfNoRegionIsAFinalAnswer(String call) {
    buy(
        """
        return self.note("take").thenCompose(_ -> %s)
            .handle((_, e) -> e == null ? "give" : "refund").thenCompose(self::note);
        """
            .formatted(call));

    assertEndsWith("take;refund;");
  }

  @Test
  void aTaskThatPaysThirtyThousandEnds() {
    deploy(
        """
        return self.note("take").thenCompose(_ -> java.util.concurrent.CompletableFuture.allOf(
            java.util.stream.IntStream.range(0, 30_000)
                .mapToObj(_ -> ShopRef.of(context, context.mintKey()).agree())
                .toArray(java.util.concurrent.CompletableFuture[]::new)))
            .thenCompose(_ -> self.note("all paid"));
        """);
    scenario.call(scenario.inWest, request("ana", "buy"));

    assertEndsWith("take;all paid;");
  }

  private void assertEndsWith(String notes) {
    scenario.world.runForMs(1000);
    for (int i = 0; i < 120 && scenario.taskMarks() > 0; i++) {
      scenario.world.runForMs(10_000);
    }
    assertThat(scenario.taskMarks()).isZero();
    assertThat(notesOf("ana")).isEqualTo(notes);
  }

  private Answer buy(String task) {
    deploy(task);
    return scenario.settled(scenario.inWest, request("ana", "buy"));
  }

  private void deploy(String task) {
    shop = CompiledActors.type("Shop", Instances.SINGLE, SHOP.replace("BODY", task));
    Callable<Integer> bank =
        () -> {
          asked++;
          if (bankFailure != null) {
            throw bankFailure;
          }
          return ++charges;
        };
    scenario.deploy(
        new Catalog(List.of(shop), List.of(), Services.NONE.with(Callable.class, bank)));
    scenario.settled(scenario.inWest, request("ana", "agree"));
    scenario.settled(scenario.inEast, request("far", "agree"));
  }

  private void restartWest() {
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.west.nodes().forEach(SimNode::start);
    scenario.world.runForMs(30_000);
  }

  private List<StuckTask> stuck() {
    return scenario.west.nodes().getFirst().stuckTasks();
  }

  private String notesOf(String key) {
    return (String) scenario.confirmed(scenario.inWest, request(key, "notes"));
  }

  private Request request(String key, String method) {
    return CompiledActors.request(shop, key, method, new Output());
  }
}
