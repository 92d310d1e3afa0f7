package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.host.HostSettings;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.EpochToken;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef.Requests;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a call waits for, on a host whose beat is long enough to show in simulated time. */
final class ReadGateTest {
  private static final long BEAT_MS = 100;

  private final List<Consumer<Result<int[]>>> withheldChecks = new ArrayList<>();
  private final List<Integer> staleShards = new ArrayList<>();
  private boolean withholding;
  private boolean allCommitsStale;
  private int hostsStarted;
  private int commits;
  private int checks;
  private long checkDelayMs;
  private int nextEntry = 10;
  private final Scenario scenario = new Scenario(new Observed());

  @BeforeEach
  void createActors() {
    for (String key : List.of("a", "b")) {
      assertThat(scenario.settled(scenario.inWest, Requests.append(key, 1, 0)))
          .isInstanceOf(Answer.Confirmed.class);
    }
  }

  @Test
  void aQueryWaitsForItsOwnActorsSyncAndForNoOther() {
    scenario.west.store().slowDown(1000);
    List<Answer> update = begin(Requests.append("a", 2, 0));
    List<Answer> ofUpdated = begin(Requests.look("a"));
    List<Answer> ofOther = begin(Requests.look("b"));

    assertThat(ofOther).hasExactlyElementsOfTypes(Answer.Confirmed.class);
    assertThat(ofUpdated).isEmpty();
    assertThat(update).isEmpty();

    scenario.world.runForMs(2000);
    assertThat(ofUpdated).hasExactlyElementsOfTypes(Answer.Confirmed.class);
  }

  @Test
  void aCheckThatBeganBeforeAQueryRanDoesNotVouchForIt() {
    withholding = true;
    List<Answer> first = begin(Requests.look("a"));
    List<Answer> second = begin(Requests.look("a"));
    assertThat(first).isEmpty();

    answerChecks(new Result.Ok<>(new int[0]));
    assertThat(first).hasExactlyElementsOfTypes(Answer.Confirmed.class);
    assertThat(second).isEmpty();

    answerChecks(new Result.Ok<>(new int[0]));
    assertThat(second).hasExactlyElementsOfTypes(Answer.Confirmed.class);
  }

  @Test
  void aQueryWhoseCheckFailsWaitsForOneThatSucceeds() {
    withholding = true;
    List<Answer> answers = begin(Requests.look("a"));

    answerChecks(new Result.Failed<>("no leader"));
    assertThat(answers).isEmpty();

    answerChecks(new Result.Ok<>(new int[0]));
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Confirmed.class);
  }

  @Test
  void aQueryOfAStaleEpochIsNotAnswered() {
    withholding = true;
    List<Answer> answers = begin(Requests.look("a"));
    Result<int[]> allStale = new Result.Ok<>(IntStream.range(0, Limits.SHARDS).toArray());

    answerChecks(allStale);
    answerChecks(allStale);

    assertThat(answers).noneMatch(Answer.Confirmed.class::isInstance);
  }

  @Test
  void overlappingCallsShareCommitsAndCallsInTurnWaitForNoBeat() {
    commits = 0;
    for (int i = 0; i < 20 * BEAT_MS; i++) {
      scenario.inWest.caller().call(Requests.append("k" + i % 40, 10 + i, 0), _ -> {});
      scenario.world.runForMs(1);
    }
    assertThat(commits).isLessThan(100);
    scenario.world.runForMs(2000);

    callInTurn(10_000);
    long beganMs = scenario.world.millis();
    callInTurn(20_000);
    assertThat(scenario.world.millis() - beganMs).isLessThan(3 * BEAT_MS);
  }

  @Test
  void theBeatGrowsByHalfWhileCommitsOutlastIt() {
    scenario.west.store().slowDown(2 * BEAT_MS);
    commitsUnderLoad(200);
    assertThat(commitsUnderLoad(30)).isBetween(19, 22);

    scenario.west.store().slowDown(-2 * BEAT_MS);
    commitsUnderLoad(100);
    assertThat(commitsUnderLoad(30)).isBetween(29, 32);
  }

  @Test
  void theBeatIsHalvedWhileEvenChecksTakeMilliseconds() {
    // Longer than the gap between two calls, or chance would decide whether they overlap.
    scenario.west.store().slowDown(BEAT_MS / 10);
    commitsUnderLoad(200);
    checksInTurn(0);
    // After calls in turn, up to three commits do not wait for the beat.
    assertThat(commitsUnderLoad(2)).isBetween(2, 5);
    assertThat(commitsUnderLoad(30)).isBetween(29, 31);

    checksInTurn(4);
    assertThat(commitsUnderLoad(30)).isBetween(59, 66);

    checksInTurn(50);
    assertThat(commitsUnderLoad(30)).isBetween(29, 36);
  }

  @Test
  void orWhileNoneIsAsQuickAsWithinAMachine() {
    scenario.west.store().slowDown(8);
    commitsUnderLoad(200);

    checksInTurn(2);
    assertThat(commitsUnderLoad(30)).isBetween(59, 66);
  }

  @Test
  void aQueryThenWaitsForNoEarlierCheckToLeaveButIsAnsweredInOrder() {
    scenario.west.store().slowDown(8);
    commitsUnderLoad(200);
    checksInTurn(4);
    withholding = true;
    List<Answer> first = begin(Requests.look("a"));
    List<Answer> second = begin(Requests.look("a"));
    assertThat(withheldChecks).hasSize(2);

    withheldChecks.getLast().accept(new Result.Ok<>(new int[0]));
    scenario.world.runForMs(10);
    assertThat(second).isEmpty();

    withheldChecks.getFirst().accept(new Result.Ok<>(new int[0]));
    scenario.world.runForMs(10);
    assertThat(first).hasExactlyElementsOfTypes(Answer.Confirmed.class);
    assertThat(second).hasExactlyElementsOfTypes(Answer.Confirmed.class);
  }

  @Test
  void queriesRideOnTheCommitsOfTheirBeat() {
    queriesUnderLoad(10);
    checks = 0;
    List<Answer> answers = queriesUnderLoad(20);

    assertThat(answers).hasSizeGreaterThan(180).allMatch(Answer.Confirmed.class::isInstance);
    assertThat(checks).isZero();
  }

  @Test
  void aQueryWhoseCommitIsOverdueGetsACheckOfItsOwn() {
    queriesUnderLoad(10);
    scenario.west.store().slowDown(10 * BEAT_MS);

    assertThat(queriesUnderLoad(4)).hasSizeGreaterThan(25);
  }

  @Test
  void aQueryThatRidesOnAStaleCommitIsNotAnswered() {
    queriesUnderLoad(10);
    allCommitsStale = true;
    withholding = true;

    assertThat(queriesUnderLoad(2)).noneMatch(Answer.Confirmed.class::isInstance);
    assertThat(staleShards)
        .contains(ActorId.of(Requests.look("a").method().type().id(), "a").shard());
  }

  /** Queries one actor beside updates of others, and returns the answers that came meanwhile. */
  private List<Answer> queriesUnderLoad(int beats) {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 10 * beats; i++) {
      scenario.inWest.caller().call(Requests.append("k" + i % 40, nextEntry++, 0), _ -> {});
      scenario.inWest.caller().call(Requests.look("a"), answers::add);
      scenario.world.runForMs(BEAT_MS / 10);
    }
    return answers;
  }

  private int commitsUnderLoad(int beats) {
    commits = 0;
    for (int i = 0; i < 10 * beats; i++) {
      scenario.inWest.caller().call(Requests.append("k" + i % 40, nextEntry++, 0), _ -> {});
      scenario.world.runForMs(BEAT_MS / 10);
    }
    return commits;
  }

  private void checksInTurn(long delayMs) {
    checkDelayMs = delayMs;
    for (int i = 0; i < 200; i++) {
      begin(Requests.look("a"));
    }
  }

  private void callInTurn(int firstEntry) {
    for (int i = 0; i < 10; i++) {
      assertThat(scenario.call(scenario.inWest, Requests.append("a", firstEntry + i, 0)))
          .hasExactlyElementsOfTypes(Answer.Confirmed.class);
      assertThat(scenario.call(scenario.inWest, Requests.look("a")))
          .hasExactlyElementsOfTypes(Answer.Confirmed.class);
    }
  }

  /** Makes a call, and lets more than a beat pass. */
  private List<Answer> begin(Request request) {
    List<Answer> answers = new ArrayList<>();
    scenario.inWest.caller().call(request, answers::add);
    scenario.world.runForMs(BEAT_MS * 3 / 2);
    return answers;
  }

  private void answerChecks(Result<int[]> result) {
    List<Consumer<Result<int[]>>> checks = List.copyOf(withheldChecks);
    withheldChecks.clear();
    checks.forEach(check -> check.accept(result));
    scenario.world.runForMs(BEAT_MS * 3 / 2);
  }

  private Result<int[]> allStale(Commit commit) {
    for (Input in = new Input(commit.bytes()); in.remaining() > 0; in.readSlice()) {
      int head = in.readVarInt();
      staleShards.add(EpochToken.shardOf(head));
      EpochToken.read(head, in);
      in.readVarLong();
      in.readVarLong();
    }
    return new Result.Ok<>(staleShards.stream().mapToInt(it -> it).toArray());
  }

  private final class Observed implements Wiring {
    @Override
    public HostSettings settings(HostSettings defaults) {
      return defaults.withCommitIntervalNanos(BEAT_MS * 1_000_000);
    }

    @Override
    public Store store(Store store, Loop loop) {
      // The east's commits save the west's marks, on a beat of their own.
      if (hostsStarted++ > 0) {
        return store;
      }
      return new ForwardingStore(store) {
        @Override
        public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
          commits++;
          super.commit(group, commit, allCommitsStale ? _ -> done.accept(allStale(commit)) : done);
        }

        @Override
        public void check(int group, Commit commit, Consumer<Result<int[]>> done) {
          checks++;
          if (withholding) {
            withheldChecks.add(result -> loop.execute(() -> done.accept(result)));
          } else if (checkDelayMs > 0) {
            loop.scheduleMs(checkDelayMs, () -> super.check(group, commit, done));
          } else {
            super.check(group, commit, done);
          }
        }
      };
    }
  }
}
