package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Request;
import dev.tern.core.host.HostSettings;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef.Requests;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

/** Which beat a host takes with a node's default settings, where the replicas are distant. */
final class FarBeatTest {
  private long checkMs = 3;
  private boolean ledElsewhere;
  private long lastCommitMs;
  private int commits;
  private int calls;
  private int answers;

  /** What is added to the time of each commit, by its number. */
  private IntToLongFunction commitMs = _ -> 4;

  @Test
  void callsThatKeepComingGetABeatOfSixMs() {
    assertThat(beatMsUnderLoad(start(8))).isBetween(5.9, 6.1);
  }

  @Test
  void soTheyDoWhenEachCommitIsConfirmedJustAfterTheNextHasLeft() {
    Scenario scenario = start(8);
    for (long ms = 4; ms <= 6; ms++) {
      long addedMs = ms;
      commitMs = _ -> addedMs;
      assertThat(beatMsUnderLoad(scenario)).isBetween(5.9, 6.1);
    }
  }

  @Test
  void theBeatIsShortWhileOnlyThatKeepsCallsOnTime() {
    Scenario scenario = start(8);
    commitMs = _ -> 10;
    assertThat(beatMsUnderLoad(scenario)).isBetween(2.9, 3.1);

    commitMs = _ -> 4;
    assertThat(beatMsUnderLoad(scenario)).isBetween(5.9, 6.1);
  }

  @Test
  void itStaysLongWhereManyCallsAreLateOnEither() {
    commitMs = number -> number % 8 == 0 ? 20 : 9;

    assertThat(beatMsUnderLoad(start(8))).isBetween(5.9, 6.1);
  }

  @Test
  void anOperatorWhoAllowsNoLongIntervalKeepsTheShortBeat() {
    assertThat(beatMsUnderLoad(start(4))).isBetween(2.9, 3.1);
  }

  @Test
  void aCommitForALeaderOnAnotherNodeLeavesEarlyByTheTimeOfItsWayThere() {
    Scenario scenario = start(8);
    checkMs = 8;
    beatMsUnderLoad(scenario);
    long onTheBeatMs = lastCommitMs;

    ledElsewhere = true;
    beatMsUnderLoad(scenario);

    assertThat(beatMsUnderLoad(scenario)).isBetween(5.9, 6.1);
    assertThat(Math.floorMod(onTheBeatMs - lastCommitMs, 6)).isEqualTo(2);
  }

  @Test
  void aLoneCallerWaitsForNoBeat() {
    Scenario scenario = start(8);
    int beforeLoad = callsInTurnInASecond(scenario);
    beatMsUnderLoad(scenario);

    assertThat(callsInTurnInASecond(scenario)).isGreaterThan(beforeLoad * 9 / 10);
  }

  @Test
  void callersWhoWaitForTheirAnswersGetTheShortBeatBack() {
    Scenario scenario = start(8);
    commitMs = _ -> 5;
    beatMsUnderLoad(scenario);
    scenario.world.runForMs(100);
    for (int i = 0; i < 10; i++) {
      callForEver(scenario);
    }
    scenario.world.runForMs(3000);

    answers = 0;
    scenario.world.runForMs(900);
    assertThat(answers).as("each calls every 9 ms, and not every 12").isGreaterThan(950);
  }

  @Test
  void aFewWhoWaitKeepItThoughTheirCallsOverlap() {
    Scenario scenario = start(8);
    commitMs = _ -> 5;
    beatMsUnderLoad(scenario);
    for (int i = 0; i < 4; i++) {
      callForEver(scenario);
      scenario.world.runForMs(3);
    }
    scenario.world.runForMs(3000);

    answers = 0;
    scenario.world.runForMs(900);
    assertThat(answers).isGreaterThan(380);
  }

  private Scenario start(long longIntervalMs) {
    Scenario scenario = new Scenario(new Distant(longIntervalMs));
    scenario.settled(scenario.inWest, Requests.append("idle", 1, 0));
    return scenario;
  }

  private int callsInTurnInASecond(Scenario scenario) {
    int before = calls;
    for (long endMs = scenario.world.millis() + 1000; scenario.world.millis() < endMs; ) {
      scenario.call(scenario.inWest, nextUpdate());
    }
    return calls - before;
  }

  private void callForEver(Scenario scenario) {
    answers++;
    scenario.inWest.caller().call(nextUpdate(), _ -> callForEver(scenario));
  }

  private Request nextUpdate() {
    calls++;
    return Requests.append("k" + calls % 200, calls, 0);
  }

  private double beatMsUnderLoad(Scenario scenario) {
    load(scenario, 4000);
    commits = 0;
    load(scenario, 600);
    return 600.0 / commits;
  }

  private void load(Scenario scenario, int ms) {
    for (int i = 0; i < ms; i++) {
      scenario.inWest.caller().call(nextUpdate(), _ -> {});
      scenario.inWest.caller().call(Requests.look("idle"), _ -> {});
      scenario.world.runForMs(1);
    }
  }

  private final class Distant implements Wiring {
    private final long longIntervalMs;
    private int hostsStarted;

    Distant(long longIntervalMs) {
      this.longIntervalMs = longIntervalMs;
    }

    @Override
    public HostSettings settings(HostSettings defaults) {
      return defaults.withCommitIntervalsNanos(4_000_000, longIntervalMs * 1_000_000);
    }

    @Override
    public Store store(Store store, Loop loop) {
      if (hostsStarted++ > 0) {
        return store;
      }
      return new ForwardingStore(store) {
        @Override
        public boolean isLedElsewhere(int group) {
          return ledElsewhere;
        }

        @Override
        public void check(int group, Commit commit, Consumer<Result<int[]>> done) {
          loop.scheduleMs(checkMs, () -> super.check(group, commit, done));
        }

        @Override
        public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
          lastCommitMs = loop.wallMs();
          long delayMs = commitMs.applyAsLong(++commits);
          super.commit(
              group, commit, result -> loop.scheduleMs(delayMs, () -> done.accept(result)));
        }
      };
    }
  }
}
