package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.Services;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.task.StuckTask;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.treasury.TreasuryType;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A task that has begun ends whole or is listed, and its work is done once. */
final class TaskAttacksTest {
  private static final String SHOP =
      """
      static final class Receipt { final String id; Receipt(String id) { this.id = id; } }
      interface Kept { java.util.concurrent.CompletableFuture<?> DONE = java.util.concurrent.CompletableFuture.completedFuture(0); }
      static java.util.concurrent.CompletableFuture<Void> ofAnotherTask;
      @Task static java.util.concurrent.CompletableFuture<Void> keep(TaskContext context) { return ofAnotherTask = ShopRef.of(context, "ana").agree(); }
      String notes = "";
      @Update void note(String note) { notes += note + ";"; }
      @Update void agree() {}
      @Update void spoil() { notes = "old"; }
      @Update void decline() { throw new Rejected("no"); }
      @Query String notes() { return notes; }
      @Query String item() { return "sword"; }
      static String bug() { throw new IllegalStateException("a bug"); }
      static <T> java.util.concurrent.CompletableFuture<T> metered(
          TaskContext context, java.util.concurrent.Callable<T> work) { return context.blocking(work); }
      @Task static java.util.concurrent.CompletableFuture<Void> buy(TaskContext context) {
        ShopRef self = ShopRef.of(context, "ana");
        ShopRef far = ShopRef.of(context, "far");
        java.util.concurrent.Callable<?> bank = context.service(java.util.concurrent.Callable.class);
        java.util.concurrent.Callable<String> charge = () -> "c" + bank.call();
        BODY
      }
      """;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private ActorType<?> shop = TreasuryType.INSTANCE;
  private Catalog catalog = new Catalog(List.of(shop), List.of(), Services.NONE);
  private boolean bankIsDown;
  private int charges;

  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void aQueryThatSucceededWithinItsLimitDoesNotTimeOutLater(int outageS) {
    deploy(
        """
        return context.blocking(charge)
            .thenCombine(ShopRef.of(context.within(Duration.ofSeconds(2)), "ana").item(), (_, it) -> it)
            .thenCompose(self::note);
        """);
    bankIsDown = outageS > 0;
    buy();
    scenario.world.runForMs(outageS * 1000L);
    bankIsDown = false;

    assertEndsWith("sword;");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void workThatIsNotAwaitedIsTriedUntilItReturns(int outageS) {
    deploy("return self.note(\"give\").thenRun(() -> { var _ = context.blocking(charge); });");
    bankIsDown = outageS > 0;
    assertThat(buy()).isInstanceOf(Answer.Confirmed.class);
    scenario.world.runForMs(outageS * 1000L);
    bankIsDown = false;

    assertEndsWith("give;");
    assertThat(charges).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "far.decline().exceptionallyCompose(_ -> self.note(bug()))",
        "far.decline().whenComplete((_, e) -> { if (e != null) { var _ = self.note(bug()); } })",
        "java.util.concurrent.CompletableFuture.allOf(far.agree().thenCompose(_ -> self.note(bug())), far.decline())",
        "java.util.concurrent.CompletableFuture.allOf(far.decline(), far.agree().thenCompose(_ -> self.note(bug())))",
        "java.util.concurrent.CompletableFuture.allOf(far.decline()).whenComplete((_, _) -> bug())",
        "far.decline().runAfterBoth(far.agree().thenRun(() -> bug()), () -> {})",
        "{ var early = far.decline(); return self.agree().thenCompose(_ -> java.util.concurrent.CompletableFuture.allOf(early, far.agree().thenRun(() -> bug()))); }",
        "java.util.concurrent.CompletableFuture.allOf(far.decline(), java.util.concurrent.CompletableFuture.allOf(far.agree()).thenRun(() -> bug()))",
        "java.util.concurrent.CompletableFuture.completedFuture(0).thenCompose(_ -> far.decline()).runAfterBoth(java.util.concurrent.CompletableFuture.completedFuture(0).thenRun(() -> bug()), () -> {})",
        "far.decline().runAfterBoth(Kept.DONE.thenRun(() -> bug()), () -> {})",
        "far.decline().runAfterBoth(java.util.concurrent.CompletableFuture.completedStage(0).thenRun(() -> bug()), () -> {})",
        "far.decline().runAfterBoth(java.util.concurrent.CompletableFuture.failedStage(new IllegalStateException()), () -> {})",
        "java.util.concurrent.CompletableFuture.allOf(far.decline(), java.util.Optional.of(new Error()).map(java.util.concurrent.CompletableFuture::failedFuture).get())",
        "java.util.concurrent.CompletableFuture.allOf(far.decline(), Optional.<Runnable>of(() -> bug()).map(Kept.DONE::thenRun).get())",
        "java.util.concurrent.CompletableFuture.allOf(far.decline(), ((java.util.function.BiFunction<java.util.concurrent.CompletableFuture<?>, Runnable, java.util.concurrent.CompletableFuture<Void>>) java.util.concurrent.CompletableFuture::thenRun).apply(Kept.DONE, () -> bug()))",
        "self.keep().thenCompose(_ -> java.util.concurrent.CompletableFuture.allOf(far.decline(), ofAnotherTask.thenRun(() -> bug())))"
      })
  void aBugBesideARejectionIsListed(String rest) {
    deploy("return self.note(\"take\").thenCompose(_ -> %s);".formatted(rest));
    Answer answer = buy();
    scenario.world.runForMs(120_000);

    assertThat(stuck()).as("told %s, with notes %s", answer, notes()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALL(far.decline(), far.agree().thenRun(() -> bug()).exceptionally(_ -> null))",
        "ALL(far.decline(), Kept.DONE.thenRun(() -> bug()).exceptionally(_ -> null))",
        "ALL(far.agree().thenRun(() -> bug())).exceptionally(_ -> null).thenCompose(_ -> far.decline())",
        "ALL(far.agree().thenRun(() -> bug()), far.decline()).exceptionally(_ -> { throw new Rejected(\"no\"); })"
      })
  void anExceptionThatWasHandledDoesNotHoldUpARejection(String rest) {
    deploy(
        "return self.note(\"take\").thenCompose(_ -> %s);"
            .formatted(rest.replace("ALL", "java.util.concurrent.CompletableFuture.allOf")));

    assertThat(buy()).isEqualTo(new Answer.Rejected("no", false));
    assertEndsWith("take;");
  }

  @Test
  void aKeyOfNoRegionEndsItsTaskAsARejectionDoes() {
    deploy("return self.note(\"take\").thenCompose(_ -> ShopRef.of(context, \"~9~bob\").agree());");

    assertThat(buy()).isInstanceOf(Answer.Rejected.class);
    assertEndsWith("take;");
  }

  @Test
  void aQueryWhoseAnswerWasNeverLoggedGetsOneMoreTry() {
    deploy(
        """
        return self.note("take").thenCompose(_ -> self.agree()
            .thenCombine(ShopRef.of(context.within(Duration.ofSeconds(4)), "far").item(), (_, it) -> it))
            .thenCompose(self::note);
        """);
    scenario.partition();
    buy();
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.heal();
    scenario.world.runForMs(30_000);
    scenario.west.nodes().forEach(SimNode::start);

    assertEndsWith("take;sword;");
  }

  @Test
  void aRecordIsNotTakenForItsTwin() {
    String task =
        """
        record Declined(String id) {}
        %s
        return context.<Object>blocking(() -> new %s(charge.call()))
            .thenCompose(it -> far.agree().thenCompose(_ -> self.note("" + (it instanceof Declined))));
        """;
    deploy(task.formatted("record Approved(String id) {}", "Approved"));
    scenario.partition();
    buy();
    scenario.heal();
    deploy(task.formatted("", "Declined"));
    scenario.world.runForMs(120_000);

    assertThat(notes()).isEmpty();
    assertThat(stuck()).hasSize(1);
  }

  @Test
  void aMapFromWorkFindsWhatItFoundInTheWork() {
    deploy(
        """
        return context.blocking(() -> java.net.http.HttpHeaders.of(
                Map.of("x-granted-gems", List.of("500")), (_, _) -> true).map())
            .thenCompose(it -> self.note(it.getOrDefault("X-Granted-Gems", List.of("0")).getFirst()));
        """);
    buy();

    assertEndsWith("500;");
  }

  @Test
  void workBehindAGenericHelperIsDoneOnce() {
    deploy(
        """
        return metered(context, () -> new Receipt(charge.call()))
            .thenCompose(it -> far.note(it.id)).thenCompose(_ -> self.note("give"));
        """);
    scenario.partition();
    buy();
    scenario.world.runForMs(12_000);
    scenario.heal();
    scenario.world.runForMs(3_600_000);

    assertThat(charges).as("with notes '%s', and listed %s", notes(), stuck()).isOne();
    assertEndsWith("give;");
  }

  @ParameterizedTest
  @ValueSource(strings = {"new Receipt(charge.call())", "charge.call().repeat(5_000_000)"})
  void aResultThatNoLogHoldsLeavesItsTaskListedAfterACrash(String result) {
    deploy("return metered(context, () -> %s).thenCompose(_ -> far.note(\"\"));".formatted(result));
    scenario.partition();
    buy();
    scenario.heal();
    scenario.deploy(catalog);
    scenario.world.runForMs(900_000);

    assertThat(charges).isOne();
    assertThat(stuck()).singleElement().asString().contains("could not hold the result");
  }

  @Test
  void aWidenedResultOfWorkKeepsItsValues() {
    String task =
        """
        record Grant(Map<%s, String> items) {}
        return context.blocking(() -> new Grant(Map.of(%s, "sword")))
            .thenCompose(it -> far.agree().thenCompose(_ -> self.note(it.items().getOrDefault(%2$s, "nothing"))));
        """;
    deploy(task.formatted("Integer", "7"));
    scenario.partition();
    buy();
    scenario.heal();
    deploy(task.formatted("Long", "7L"));

    assertEndsWith("sword;");
  }

  @ParameterizedTest
  @ValueSource(strings = {"context.blocking(", "metered(context, "})
  void theElementsOfABareCollectionAreWidenedToo(String call) {
    deployInMidTask(call, "Map.of(7, \"sword\")", "7", "Map.of(7L, \"sword\")", "7L");

    assertEndsWith("sword;");
  }

  @Test
  void aBareCollectionOfOtherElementsLeavesItsTaskListed() {
    deployInMidTask(
        "context.blocking(", "Map.of(7, \"sword\")", "7", "Map.of(\"7\", \"sword\")", "\"7\"");
    scenario.world.runForMs(120_000);

    assertThat(notes()).isEmpty();
    assertThat(stuck()).hasSize(1);
  }

  private void deployInMidTask(String call, String oldMap, String oldKey, String map, String key) {
    String task =
        """
        return %s() -> %s)
            .thenCompose(it -> far.agree().thenCompose(_ -> self.note(it.getOrDefault(%s, "nothing"))));
        """;
    deploy(task.formatted(call, oldMap, oldKey));
    scenario.partition();
    buy();
    scenario.heal();
    deploy(task.formatted(call, map, key));
  }

  @Test
  void aSortedMapBehindAGenericHelperKeepsItsType() {
    deploy(
        """
        return metered(context, () -> new TreeMap<>(Map.of(charge.call(), 1)))
            .thenCompose(it -> self.note(it.firstKey()));
        """);
    buy();

    assertEndsWith("c1;");
  }

  @Test
  void aRenamedRecordStrandsNoTask() {
    String task =
        """
        record %s(String id) {}
        return context.blocking(() -> new %1$s(charge.call()))
            .thenCompose(it -> far.agree().thenCompose(_ -> self.note(it.id())));
        """;
    deploy(task.formatted("Charge"));
    scenario.partition();
    buy();
    scenario.heal();
    deploy(task.formatted("Payment"));

    assertEndsWith("c1;");
  }

  @Test
  void aTaskWhoseCalleeCannotBeLoadedIsListed() {
    String task =
        "return context.blocking(charge).thenCompose(_ -> far.item()).thenCompose(self::note);";
    deploy(task);
    scenario.settled(scenario.inEast, request("far", "spoil"));
    deploy(task + "} @OnLoad void check() { if (notes.equals(\"old\")) { bug(); }");
    buy();
    scenario.world.runForMs(6 * 3_600_000);

    assertThat(List.of(charges, scenario.taskMarks())).containsOnly(1);
    assertThat(stuck()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void workIsNotDoneAgainWhereItsActorWas(boolean timed, boolean leaves) {
    deploy(
        "return %s.blocking(charge).thenCompose(self::note);"
            .formatted(timed ? "context.within(Duration.ofMinutes(5))" : "context"));
    scenario.settled(scenario.inEast, request("ana", "agree").withMoveHere());
    bankIsDown = true;
    scenario.call(scenario.inEast, request("ana", "buy"));
    scenario.world.runForMs(30_000);
    if (leaves) {
      scenario.east.nodes().getFirst().requestLeave("west");
    } else {
      scenario.confirmed(scenario.inWest, request("ana", "agree").withMoveHere());
    }
    scenario.world.runForMs(3000);
    bankIsDown = false;
    for (int s = 0; s < 60 && notes().isEmpty(); s++) {
      scenario.world.runForMs(1000);
    }
    int atTheEnd = charges;
    scenario.world.runForMs(600_000);

    assertThat(notes()).isNotEmpty();
    assertThat(charges).as("of which %d came before the task had ended", atTheEnd).isOne();
  }

  @Test
  void aHostRunsNoMoreTasksAtOnceThanItHasMemoryFor() {
    deploy(
        """
        ShopRef patient = ShopRef.of(context.within(Duration.ofSeconds(5)), "far");
        return java.util.concurrent.CompletableFuture.allOf(java.util.stream.Stream.generate(patient::item)
            .limit(100).toArray(java.util.concurrent.CompletableFuture<?>[]::new));
        """);
    scenario.partition();
    scenario.world.runForMs(3000);
    for (int i = 0; i < 300; i++) {
      scenario.inWest.caller().callOnce(request("ana", "buy"), false, _ -> {});
      scenario.world.runForMs(1);
    }
    assertThat(scenario.cluster.count(HostStats.Event.TASK)).isBetween(100L, 250L);

    scenario.heal();
    scenario.world.runForMs(10_000);
    assertThat(buy()).isInstanceOf(Answer.Confirmed.class);
  }

  private void assertEndsWith(String notes) {
    scenario.world.runForMs(20 * 60_000);
    assertThat(notes())
        .as("after %d charges, with %d tasks unfinished", charges, scenario.taskMarks())
        .isEqualTo(notes);
    assertThat(scenario.taskMarks()).isZero();
  }

  private Answer buy() {
    return scenario.call(scenario.inWest, request("ana", "buy")).getFirst();
  }

  private void deploy(String task) {
    shop = CompiledActors.type("Shop", Instances.SINGLE, SHOP.replace("BODY", task));
    Callable<Integer> bank =
        () -> {
          if (bankIsDown) {
            throw new IOException("the bank is down");
          }
          return ++charges;
        };
    catalog = new Catalog(List.of(shop), List.of(), Services.NONE.with(Callable.class, bank));
    scenario.deploy(catalog);
    scenario.settled(scenario.inWest, request("ana", "agree"));
    scenario.settled(scenario.inEast, request("far", "agree"));
  }

  private List<StuckTask> stuck() {
    return scenario.west.nodes().getFirst().stuckTasks();
  }

  private String notes() {
    return (String) scenario.confirmed(scenario.inWest, request("ana", "notes"));
  }

  private Request request(String key, String method) {
    return CompiledActors.request(shop, key, method, new Output());
  }
}
