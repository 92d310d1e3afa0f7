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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a host commits on its long beat, with beats long enough to show in simulated time. */
final class LongBeatTest {
  private static final long BEAT_MS = 40;

  private int hostsStarted;
  private int commits;
  private int reads;
  private int checks;
  private int answeredQueries;
  private boolean querying;
  private int nextEntry = 1;
  private int stallEvery = Integer.MAX_VALUE;
  private long stallMs = 3 * BEAT_MS;
  private final Scenario scenario = new Scenario(new Observed());

  @BeforeEach
  void slowTheStore() {
    scenario.settled(scenario.inWest, Requests.append("idle", 1, 0));
    scenario.west.store().slowDown(BEAT_MS / 2);
  }

  @Test
  void callsThatKeepComingGetTheLongBeatWhileCommitsArePrompt() {
    commitsUnderLoad(100);
    assertThat(commitsUnderLoad(100)).isBetween(49, 51);

    stallEvery = 15;
    commitsUnderLoad(200);
    assertThat(commitsUnderLoad(100)).isBetween(99, 101);

    stallEvery = Integer.MAX_VALUE;
    commitsUnderLoad(700);
    assertThat(commitsUnderLoad(100)).isBetween(49, 51);
  }

  @Test
  void aBeatBetweenTheTwoIsTakenIfOnlyTheLongOneWouldMakeCallsLate() {
    stallEvery = 5;
    stallMs = BEAT_MS * 9 / 4;
    commitsUnderLoad(300);

    assertThat(commitsUnderLoad(150)).isBetween(99, 101);
  }

  @Test
  void queriesRideOnCommitsThatOutlastTheShortBeat() {
    stallEvery = 15;
    commitsUnderLoad(500);
    stallEvery = Integer.MAX_VALUE;
    scenario.west.store().slowDown(BEAT_MS * 5 / 8);
    commitsUnderLoad(100);
    querying = true;
    checks = 0;

    assertThat(commitsUnderLoad(50)).isBetween(49, 51);
    assertThat(checks).isZero();
    assertThat(answeredQueries).isGreaterThan(470);

    scenario.west.store().slowDown(20 * BEAT_MS);
    answeredQueries = 0;
    commitsUnderLoad(6);

    assertThat(answeredQueries).isGreaterThan(35);
  }

  @Test
  void callersWhoWaitForTheirAnswersGetTheShortBeatBack() {
    commitsUnderLoad(100);
    for (int i = 0; i < 10; i++) {
      callForEver();
    }
    scenario.world.runForMs(300 * BEAT_MS);

    int before = nextEntry;
    scenario.world.runForMs(100 * BEAT_MS);
    assertThat(nextEntry - before).isGreaterThan(950);
  }

  @Test
  void soDoCallersWhoOnlyRead() {
    commitsUnderLoad(100);
    for (int i = 0; i < 10; i++) {
      readForEver("k" + i);
    }
    scenario.world.runForMs(100 * BEAT_MS);

    int before = reads;
    scenario.world.runForMs(100 * BEAT_MS);
    assertThat(reads - before).isGreaterThan(950);
  }

  private void readForEver(String key) {
    reads++;
    scenario.inWest.caller().call(Requests.look(key), _ -> readForEver(key));
  }

  private void callForEver() {
    scenario.inWest.caller().call(nextUpdate(), _ -> callForEver());
  }

  private Request nextUpdate() {
    nextEntry++;
    return Requests.append("k" + nextEntry % 40, nextEntry, 0);
  }

  private int commitsUnderLoad(int beats) {
    int before = commits;
    for (int i = 0; i < 10 * beats; i++) {
      scenario.inWest.caller().call(nextUpdate(), _ -> {});
      if (querying) {
        scenario.inWest.caller().call(Requests.look("idle"), _ -> answeredQueries++);
      }
      scenario.world.runForMs(BEAT_MS / 10);
    }
    return commits - before;
  }

  private final class Observed implements Wiring {
    @Override
    public HostSettings settings(HostSettings defaults) {
      return defaults.withCommitIntervalsNanos(BEAT_MS * 1_000_000, BEAT_MS * 2_000_000);
    }

    @Override
    public Store store(Store store, Loop loop) {
      if (hostsStarted++ > 0) {
        return store;
      }
      return new ForwardingStore(store) {
        @Override
        public void check(int group, Commit commit, Consumer<Result<int[]>> done) {
          checks++;
          super.check(group, commit, done);
        }

        @Override
        public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
          long delayMs = ++commits % stallEvery == 0 ? stallMs : 0;
          super.commit(
              group, commit, result -> loop.scheduleMs(delayMs, () -> done.accept(result)));
        }
      };
    }
  }
}
