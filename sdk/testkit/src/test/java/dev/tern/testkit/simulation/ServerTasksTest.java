package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.Services;
import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.treasury.TreasuryType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks that letters and reminders start, that sleep, and whose work has a policy. */
final class ServerTasksTest {
  private static final String SHOP =
      """
      String notes = "";
      static ShopRef self(TaskContext it) { return ShopRef.of(it, it.key()); }
      static java.util.concurrent.Callable<String> bank(TaskContext it) {
        java.util.concurrent.Callable<?> bank = it.service(java.util.concurrent.Callable.class);
        return () -> "c" + bank.call();
      }
      @Update void note(String note) { notes += note + ";"; }
      @Update void agree() {}
      @Update void close(UpdateContext context) { context.delete(); }
      @Query String notes() { return notes; }
      @Update void mail(UpdateContext context) { context.send(ShopRef.to("ana").charge("x".repeat(600))); }
      @Update void remind(UpdateContext context) { context.remind("r", Duration.ofSeconds(20), ShopRef.self().charge("")); }
      @Update void repeat(UpdateContext context) { context.repeat("r", Recurrence.every(Duration.ofSeconds(20)), ShopRef.self().charge("")); }
      @Update void mailNo(UpdateContext context) { context.send(ShopRef.to("ana").decline().orElse(ShopRef.self().note("back"))); }
      @Update void mailBug(UpdateContext context) { context.send(ShopRef.to("ana").bug()); }
      @Internal @Task static FUTURE<Void> charge(TaskContext it, String padding) {
        return it.blocking(bank(it)).thenCompose(self(it)::note);
      }
      @Task static FUTURE<Void> decline(TaskContext it) {
        return it.sleep(Duration.ofSeconds(15)).thenRun(() -> { throw new Rejected("no"); });
      }
      @Task static FUTURE<Void> bug(TaskContext it) { throw new IllegalStateException("a bug"); }
      @Task static FUTURE<String> nap(TaskContext it) {
        return ShopRef.of(it, "far").note("before")
            .thenCompose(_ -> it.sleep(Duration.ofSeconds(NAP)))
            .thenCompose(_ -> ShopRef.of(it, "far").note("after"))
            .thenApply(_ -> "rested");
      }
      @Task static FUTURE<Void> awaitNap(TaskContext it) { return ShopRef.of(it, "bo").nap().thenCompose(self(it)::note); }
      @Task static FUTURE<Void> awaitAwait(TaskContext it) { return ShopRef.of(it, "cy").awaitNap().thenCompose(_ -> self(it).note("too")); }
      @Task static FUTURE<Void> race(TaskContext it) {
        return it.blocking(bank(it)).applyToEither(it.sleep(Duration.ofSeconds(40)).thenApply(_ -> "late"), said -> said)
            .thenCompose(self(it)::note);
      }
      @Task static FUTURE<Void> thrice(TaskContext it) {
        return it.blocking(Retry.attempts(3).pausing(Duration.ofSeconds(30), Duration.ofSeconds(30)), bank(it))
            .exceptionally(e -> e.getClass().getSimpleName() + ": " + e.getMessage()).thenCompose(self(it)::note);
      }
      @Task static FUTURE<Void> unawaited(TaskContext it) {
        var _ = it.blocking(Retry.within(Duration.ofSeconds(100)), bank(it)).exceptionally(_ -> "gave up").thenCompose(self(it)::note);
        return FUTURE.completedFuture(null);
      }
      """
          .replace("FUTURE", "java.util.concurrent.CompletableFuture");

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private ActorType<?> shop = TreasuryType.INSTANCE;
  private Catalog catalog = new Catalog(List.of(shop));
  private boolean bankIsDown;
  private int attempts;
  private int charges;

  @ParameterizedTest
  @EnumSource
  void aLetterStartsItsTaskOnceThoughItsAcknowledgementIsLost(Instances kind) {
    deploy(kind, 60);
    SimLinks.Cut oneWay = (from, to) -> from.region().equals("west") && to.region().equals("east");
    scenario.cluster.links().add(oneWay);
    scenario.call(scenario.inEast, request("far", "mail"));
    scenario.world.runForMs(10_000);
    scenario.cluster.links().remove(oneWay);
    scenario.deploy(catalog);

    assertEndsWith("ana", "c1;");
  }

  @Test
  void soDoesAReminderAtEachFiring() {
    deploy(Instances.SINGLE, 60);
    call("ana", "remind");
    call("bo", "repeat");
    scenario.world.runForMs(50_000);

    assertThat(notes("ana").split(";")).hasSize(1).allMatch(it -> it.startsWith("c"));
    assertThat(notes("bo").split(";")).hasSize(2);
    assertThat(charges).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource
  void theFallbackIsSentIfTheTaskIsRejected(Instances kind) {
    deploy(kind, 60);
    call("far", "mailNo");
    scenario.world.runForMs(5000);
    assertThat(notes("far")).isEmpty();
    scenario.deploy(catalog);

    assertEndsWith("far", "back;");
  }

  @Test
  void orIfItsActorIsDeleted() {
    deploy(Instances.SINGLE, 60);
    call("ana", "close");
    call("far", "mailNo");

    assertEndsWith("far", "back;");
    assertThat(count(HostStats.Event.TASK_STARTED_BY_LETTER)).isZero();
  }

  @Test
  void oneThatFailsBeforeItActsIsADeadLetter() {
    deploy(Instances.SINGLE, 60);
    call("far", "mailBug");

    assertEndsWith("ana", "");
    assertThat(count(HostStats.Event.LETTER_DEAD)).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "crash", "move", "leave", "build"})
  void aSleeperHasNoMarkAndWakesOnTimeAfter(String event) {
    deploy(Instances.SINGLE, 60);
    long beganMs = scenario.world.millis();
    assertThat(call("ana", "nap")).isInstanceOf(Answer.InDoubt.class);
    assertThat(scenario.taskMarks()).isZero();

    switch (event) {
      case "crash" -> scenario.deploy(catalog);
      case "move" -> scenario.confirmed(scenario.inEast, request("ana", "agree").withMoveHere());
      case "leave" -> scenario.west.nodes().getFirst().requestLeave("east");
      case "build" -> deploy(Instances.SINGLE, 30);
      default -> {}
    }

    scenario.world.runForMs(beganMs + 59_000 - scenario.world.millis());
    assertThat(notes("far")).isEqualTo("before;");
    scenario.world.runForMs(3000);
    assertThat(notes("far")).isEqualTo("before;after;");
    assertThat(scenario.taskMarks()).isZero();
  }

  @Test
  void aClockThatIsBrieflyBehindCutsNoSleepShort() {
    deploy(Instances.SINGLE, 60);
    scenario.west.nodes().forEach(it -> it.process().stepWallClock(-3_600_000));
    scenario.world.runForMs(1000);
    call("ana", "nap");
    scenario.west.nodes().forEach(it -> it.process().stepWallClock(3_600_000));
    scenario.world.runForMs(55_000);
    assertThat(notes("far")).isEqualTo("before;");

    assertEndsWith("far", "before;after;");
  }

  @Test
  void aSleepBeginsThoughTheClocksNeverComeToRest() {
    deploy(Instances.SINGLE, 60);
    swingTheClocks(-3_600_000, 7_200_000);
    scenario.world.runForMs(5000);
    call("ana", "nap");
    scenario.world.runForMs(55_000);
    assertThat(notes("far")).isEqualTo("before;");

    assertEndsWith("far", "before;after;");
  }

  /** Steps them all now, and then to and fro by {@code nextMs}, each time before they settle. */
  private void swingTheClocks(long nowMs, long nextMs) {
    scenario.cluster.nodes().forEach(it -> it.process().stepWallClock(nowMs));
    scenario.world.after(20_000 * World.MS, () -> swingTheClocks(nextMs, -nextMs));
  }

  @ParameterizedTest
  @EnumSource
  void aSleepEndsOnceAClockThatWasBehindIsSetRight(Instances kind) {
    deploy(kind, 3600);
    call("ana", "nap");
    scenario.world.runForMs(5000);

    scenario.cluster.nodes().forEach(it -> it.process().stepWallClock(3_600_000));

    scenario.world.runForMs(90_000);
    assertThat(notes("far")).isEqualTo("before;after;");
  }

  @Test
  void oneWhoseActorIsDeletedGoesOn() {
    deploy(Instances.SINGLE, 60);
    call("ana", "nap");
    call("ana", "close");
    scenario.world.runForMs(50_000);
    assertThat(notes("far")).isEqualTo("before;");

    assertEndsWith("far", "before;after;");
  }

  @Test
  void anotherTaskMayAwaitIt() {
    deploy(Instances.SINGLE, 60);
    call("ana", "awaitNap");

    assertEndsWith("ana", "rested;");
    assertThat(notes("far")).isEqualTo("before;after;");
  }

  @ParameterizedTest
  @EnumSource
  void andSoMayAThirdForDays(Instances kind) {
    deploy(kind, 10 * 86_400);
    call("ana", "awaitAwait");

    for (int day = 0; day < 10; day += 2) {
      scenario.world.leapMs(2 * 86_400_000L);
      scenario.world.runForMs(100_000);
    }

    assertEndsWith("ana", "too;");
    assertThat(notes("cy")).isEqualTo("rested;");
    assertThat(notes("far")).isEqualTo("before;after;");
  }

  @ParameterizedTest
  @EnumSource
  void aCallerAwaitsTheOutcomeByTheKeyThatItIsGiven(Instances kind) {
    deploy(kind, 60);
    String key = Objects.requireNonNull(((Answer.InDoubt) call("ana", "nap")).key());
    Request repeat = request("ana", "nap").withIdempotencyKey(key);
    assertThat(scenario.call(scenario.inWest, repeat).getFirst())
        .isInstanceOf(Answer.InDoubt.class);
    scenario.world.runForMs(45 * 60_000);

    assertThat(scenario.confirmed(scenario.newClientInWest(), repeat)).isEqualTo("rested");
    assertThat(scenario.settled(scenario.inEast, repeat))
        .isInstanceOf(kind == Instances.SINGLE ? Answer.Confirmed.class : Answer.InDoubt.class);
    assertThat(scenario.settled(scenario.inWest, request("bo", "nap").withIdempotencyKey(key)))
        .isInstanceOf(Answer.Invalid.class);
    assertThat(notes("far")).isEqualTo("before;after;");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 50})
  void aSleepBesideFailingWorkHoldsUpNeither(int outageS) {
    deploy(Instances.SINGLE, 60);
    bankIsDown = true;
    call("ana", "race");
    scenario.world.runForMs(outageS * 1000L);
    bankIsDown = outageS > 40;
    scenario.world.runForMs(outageS > 40 ? 90_000 : 20_000);

    assertThat(notes("ana")).isEqualTo(outageS > 40 ? "late;" : "c1;");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workIsTriedAsItsPolicySaysThroughACrash(boolean recovers) {
    deploy(Instances.SINGLE, 60);
    bankIsDown = true;
    call("ana", "thrice");
    scenario.deploy(catalog);
    assertThat(attempts).isOne();
    bankIsDown = !recovers;

    assertEndsWith(
        "ana",
        recovers ? "c1;" : "GaveUp: attempt 3 was the last: its work failed with IOException;");
    assertThat(attempts).isEqualTo(recovers ? 2 : 3);
  }

  @Test
  void aPolicyHoldsForWorkThatIsNotAwaited() {
    deploy(Instances.SINGLE, 60);
    bankIsDown = true;
    assertThat(call("ana", "unawaited")).isInstanceOf(Answer.Confirmed.class);
    scenario.world.runForMs(95_000);
    assertThat(notes("ana")).isEmpty();

    assertEndsWith("ana", "gave up;");
    assertThat(attempts).isBetween(8, 9);
  }

  private void assertEndsWith(String key, String notes) {
    scenario.world.runForMs(120_000);
    assertThat(notes(key)).isEqualTo(notes);
    assertThat(scenario.taskMarks()).isZero();
  }

  private void deploy(Instances kind, int napS) {
    shop = CompiledActors.type("Shop", kind, SHOP.replace("NAP", "" + napS));
    Callable<Integer> bank =
        () -> {
          attempts++;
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

  private long count(HostStats.Event event) {
    return scenario.cluster.count(event);
  }

  private Answer call(String key, String method) {
    return scenario.call(scenario.inWest, request(key, method)).getFirst();
  }

  private String notes(String key) {
    return (String)
        scenario.confirmed(scenario.inEast, request(key, "notes").withView(View.LATEST));
  }

  private Request request(String key, String method) {
    return CompiledActors.request(shop, key, method, new Output());
  }
}
