package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Services;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.effects.DiaryRef;
import dev.tern.testkit.effects.DiaryType;
import dev.tern.testkit.effects.Greeter;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What comes of a run that is stopped, wherever it was running. */
final class StoppedRunTest implements StoppableType.Judge {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final List<Long> stoppedAtMs = new ArrayList<>();
  private Set<String> poisoned = Set.of("appendIfEven");
  private int decodings;
  private int decodingsToSpare;
  private int decodingsToStop;
  private int savesToStop;

  /** Counts down the runs of methods, to one that is stopped by chance. */
  private int runsToChance;

  private boolean stopsAtCopies;
  private boolean harmlessAtCopies;

  /** The arguments of runs that are always stopped, and which the quarantine may count. */
  private final Set<ByteBuffer> offending = new HashSet<>();

  @BeforeEach
  void deploy() {
    Services services = Services.NONE.with(Greeter.class, new Greeter());
    scenario.deploy(
        new Catalog(
            List.of(
                new StoppableType<>(SingleProbeType.INSTANCE, this),
                new StoppableType<>(MultiProbeType.INSTANCE, this),
                new StoppableType<>(DiaryType.INSTANCE.with(services), this))));
  }

  @AfterEach
  void noShardHasCrashed() {
    assertThat(scenario.cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
  }

  @Test
  void anOwnerRejectsOnceAndForAllAndKeepsNothingOfTheRun() {
    Request poison = SingleProbeRef.Requests.appendIfEven("a", 1, 0).withIdempotencyKey("k");
    assertStopped(inWest(poison));
    inWest(SingleProbeRef.Requests.append("a", 2, 0));
    restartAll();

    assertStopped(inWest(poison));
    assertThat(log(scenario.inWest, SingleProbeRef.Requests.look("a"))).containsExactly(2L);
    assertThat(stoppedAtMs).hasSize(1);
    assertThat(scenario.cluster.count(HostStats.Event.RUN_CONVICTED)).isOne();
  }

  @Test
  void aCutOffCopyRefusesPoisonAndServesOn() {
    inWest(MultiProbeRef.Requests.append("m", 0, 0));
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.look("m"));
    scenario.partition();
    for (long tag = 1; tag <= 100; tag++) {
      assertThat(scenario.call(scenario.inEast, MultiProbeRef.Requests.appendIfEven("m", -tag, 0)))
          .singleElement()
          .isInstanceOf(Answer.Refused.class);
      scenario.world.runForMs(10);
      scenario.call(scenario.inEast, MultiProbeRef.Requests.append("m", tag, 0));
    }
    List<Long> innocent = LongStream.rangeClosed(0, 100).boxed().toList();
    assertThat(tentativeLog()).isEqualTo(innocent);

    scenario.heal();
    scenario.world.runForMs(20_000);
    assertThat(scenario.latestLog("m")).isEqualTo(innocent);
    assertThat(scenario.cluster.count(HostStats.Event.RUN_CONVICTED)).isZero();
  }

  @Test
  void aSequencerMeetsOneStopATurnInWhatACutOffCopyFoundHarmless() {
    harmlessAtCopies = true;
    inWest(MultiProbeRef.Requests.append("m", 0, 0));
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.look("m"));
    scenario.partition();
    List<List<Answer>> poisons = new ArrayList<>();
    for (long tag = 1; tag <= 100; tag++) {
      poisons.add(
          scenario.call(scenario.inEast, MultiProbeRef.Requests.appendIfEven("m", -tag, 0)));
      scenario.world.runForMs(10);
      scenario.call(scenario.inEast, MultiProbeRef.Requests.append("m", tag, 0));
    }
    List<Long> innocent = LongStream.rangeClosed(0, 100).boxed().toList();
    // The first poison finds the log's length odd, and adds nothing.
    LongStream shown = LongStream.rangeClosed(2, 100).flatMap(tag -> LongStream.of(-tag, tag));
    assertThat(tentativeLog())
        .isEqualTo(LongStream.concat(LongStream.of(0, 1), shown).boxed().toList());
    assertThat(scenario.cluster.count(HostStats.Event.RUN_CONVICTED)).isZero();

    scenario.heal();
    scenario.world.runForMs(20_000);

    poisons.forEach(answers -> assertStopped(answers.getLast()));
    assertThat(scenario.latestLog("m")).isEqualTo(innocent);
    assertThat(stoppedAtMs).as("once each").hasSize(100);
    assertThat(stoppedAtMs).doesNotHaveDuplicates();
  }

  @Test
  void aCopyThatRestartsWithPoisonInItsJournalServesAgain() {
    inWest(MultiProbeRef.Requests.append("m", 0, 0));
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.look("m"));
    scenario.partition();
    harmlessAtCopies = true;
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.appendIfEven("m", 1, 0));
    harmlessAtCopies = false;
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.append("m", 2, 0));
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(SimNode::start);
    scenario.world.runForMs(20_000);

    assertThat(tentativeLog()).containsExactly(0L, 2L);
    assertThat(stoppedAtMs).hasSize(2);
  }

  @Test
  void aViewKeepsAnUpdateThatNoRebaseCanFinish() {
    inWest(MultiProbeRef.Requests.append("m", 0, 0));
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.look("m"));
    scenario.world.runForMs(1000);
    scenario.call(scenario.inWest, MultiProbeRef.Requests.append("m", 1, 0));
    scenario.world.runForMs(20);
    List<Answer> answers = scenario.call(scenario.inEast, MultiProbeRef.Requests.append("m", 2, 0));
    scenario.world.runForMs(10);
    assertThat(answers).singleElement().isInstanceOf(Answer.Tentative.class);
    stopsAtCopies = true;
    for (int ms = 0; ms < 1000 && stoppedAtMs.isEmpty(); ms++) {
      scenario.call(scenario.inEast, MultiProbeRef.Requests.look("m").withView(View.TENTATIVE));
      scenario.world.runForMs(1);
    }
    scenario.partition();
    scenario.world.runForMs(10_000);

    assertThat(stoppedAtMs).hasSize(2);
    assertThat(tentativeLog()).containsExactly(0L, 2L);
    scenario.heal();
    scenario.world.runForMs(10_000);
    assertThat(tentativeLog()).containsExactly(0L, 1L, 2L);
  }

  @Test
  void aViewKeepsTheInnocentUpdatesOfAMethodThatIsOftenStopped() {
    inWest(MultiProbeRef.Requests.append("m", 0, 0));
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.look("m"));
    scenario.world.runForMs(10_000);
    scenario.partition();
    for (long tag = 1; tag <= 7; tag++) {
      scenario.call(scenario.inEast, MultiProbeRef.Requests.append("m", tag, 0));
      scenario.world.runForMs(1000);
    }
    for (long tag = 2; tag <= 6; tag++) {
      offending.add(ByteBuffer.wrap(MultiProbeRef.Requests.append("m", tag, 0).arguments()));
    }
    restartAll();

    assertThat(tentativeLog()).containsExactly(0L, 1L, 7L);
  }

  @Test
  void anUndoThatIsStoppedDropsNoUpdateFromAView() {
    inWest(MultiProbeRef.Requests.append("m", 0, 0));
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.look("m"));
    scenario.partition();
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.append("m", 1, 0));
    runsToChance = 2;
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.appendAndThrow("m", 2));

    assertThat(stoppedAtMs).hasSize(1);
    assertThat(tentativeLog()).containsExactly(0L, 1L);
  }

  @Test
  void aSaveThatIsStoppedRejectsNobody() {
    savesToStop = 1;
    assertThat(inWest(SingleProbeRef.Requests.append("a", 1, 0)))
        .isInstanceOf(Answer.Confirmed.class);
    savesToStop = 2;
    assertThat(inWest(MultiProbeRef.Requests.append("m", 1, 0)))
        .isInstanceOf(Answer.Confirmed.class);
    assertThat(stoppedAtMs).hasSize(3);
  }

  @Test
  void anUpdateWhoseStateCanNeverBeSavedGetsItsVerdict() {
    savesToStop = Integer.MAX_VALUE;
    assertStopped(inWest(SingleProbeRef.Requests.append("a", 1, 0)));
    assertStopped(inWest(MultiProbeRef.Requests.append("m", 1, 0)));
    assertThat(stoppedAtMs).hasSize(5);
  }

  @Test
  void aStateThatCannotBeDecodedInTimeIsKeptAndSeldomTried() {
    inWest(SingleProbeRef.Requests.append("a", 1, 0));
    decodingsToStop = Integer.MAX_VALUE;
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      scenario.inWest.caller().call(SingleProbeRef.Requests.append("a", 2, 0), answers::add);
      scenario.world.runForMs(10);
    }
    scenario.world.runForMs(3000);
    decodingsToStop = 0;
    scenario.world.runForMs(31_000);

    assertThat(answers).hasSize(500).hasOnlyElementsOfType(Answer.Refused.class);
    assertThat(stoppedAtMs).hasSizeBetween(1, 6);
    assertThat(log(scenario.inWest, SingleProbeRef.Requests.look("a"))).containsExactly(1L);
  }

  /** A small state is decoded anew for each query that follows another. */
  @Test
  void aQueryIsNotBlamedForADecodingThatIsStopped() {
    for (int spared = 0; spared < 4; spared++) {
      List<Answer> answers = new ArrayList<>();
      inWest(SingleProbeRef.Requests.append("a", spared, 0));
      decodingsToSpare = spared;
      decodingsToStop = 1;
      scenario.inWest.caller().call(SingleProbeRef.Requests.append("a", 9, 0), answers::add);
      for (int i = 0; i < 5; i++) {
        scenario.inWest.caller().call(SingleProbeRef.Requests.look("a"), answers::add);
      }
      scenario.world.runForMs(5000);
      assertThat(answers).hasSize(6).noneMatch(Answer.Rejected.class::isInstance);
    }

    assertThat(stoppedAtMs).hasSize(4);
    assertThat(scenario.cluster.count(HostStats.Event.RUN_CONVICTED)).isZero();
  }

  /** Such an actor's time goes into its decodings, so this counts those. */
  @Test
  @ExpectedToFail("U1")
  void undoingAnUpdateDoesNotDecodeAllOfALargeState() {
    inWest(SingleProbeRef.Requests.append("a", 1, 1 << 20));
    decodings = 0;

    for (int tag = 2; tag < 102; tag++) {
      assertThat(inWest(SingleProbeRef.Requests.appendAndThrow("a", tag)))
          .isInstanceOf(Answer.Rejected.class);
    }

    assertThat(decodings).as("decodings for 100 rejections").isLessThan(50);
  }

  @Test
  void aStoppedQueryOrTaskIsRejected() {
    poisoned = Set.of("look", "relay");
    assertStopped(inWest(SingleProbeRef.Requests.look("a")));
    assertStopped(inWest(MultiProbeRef.Requests.look("m")));
    assertStopped(inWest(MultiProbeRef.Requests.look("m").withView(View.LATEST)));
    assertStopped(inWest(SingleProbeRef.Requests.relay("a", 1, "b", "m")));
    assertThat(stoppedAtMs).hasSize(4);
  }

  @Test
  void aStoppedLetterReminderOrTimerHasHadItsTurn() {
    poisoned = Set.of("note");
    inWest(DiaryRef.Requests.write("a", "b", "letter", 0));
    inWest(DiaryRef.Requests.noteLater("b", "b", "reminder", Duration.ofSeconds(1)));
    inWest(DiaryRef.Requests.noteSoon("b", "timer", Duration.ofSeconds(1)));
    restartAll();
    scenario.world.runForMs(60_000);

    assertThat(stoppedAtMs).hasSize(3);
    assertThat(lines("b")).hasSize(1);
  }

  @Test
  void aStoppedUpdateSendsNothing() {
    poisoned = Set.of("write");
    assertStopped(inWest(DiaryRef.Requests.write("a", "b", "letter", 0)));
    inWest(DiaryRef.Requests.note("a", "later", new byte[0]));

    assertThat(lines("b")).isEmpty();
  }

  @Override
  public boolean stopsMethod(String name, Input arguments) {
    if (offending.contains(ByteBuffer.wrap(arguments.readRaw(arguments.remaining())))) {
      return true;
    }
    boolean atCopy = stopsAtCopies && name.equals("append") && StopInjector.atACopy();
    boolean poison = poisoned.contains(name) && !(harmlessAtCopies && StopInjector.atACopy());
    return noted(--runsToChance == 0 || poison || atCopy);
  }

  @Override
  public boolean stopsDecoding() {
    decodings++;
    return noted(decodingsToSpare-- <= 0 && decodingsToStop-- > 0);
  }

  @Override
  public boolean stopsSaving() {
    return noted(savesToStop-- > 0);
  }

  private boolean noted(boolean stopped) {
    if (stopped) {
      stoppedAtMs.add(scenario.world.millis());
      // Each stop passes for another build's, so that the quarantine spares none of these runs.
      scenario.cluster.nodes().forEach(it -> it.quarantine().setBuildDigest(stoppedAtMs.size()));
    }
    return stopped;
  }

  private void restartAll() {
    scenario.cluster.nodes().forEach(SimNode::crash);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.world.runForMs(10_000);
  }

  private Answer inWest(Request request) {
    return scenario.settled(scenario.inWest, request);
  }

  private List<String> lines(String key) {
    Answer.Confirmed answer = (Answer.Confirmed) inWest(DiaryRef.Requests.lines(key));
    return DiaryType.LINES.decode(Objects.requireNonNull(answer.result()));
  }

  private List<Long> tentativeLog() {
    return log(scenario.inEast, MultiProbeRef.Requests.look("m").withView(View.TENTATIVE));
  }

  private List<Long> log(SimClient client, Request look) {
    return Objects.requireNonNull(HistoryRecorder.sight(scenario.settled(client, look))).log();
  }

  private static void assertStopped(Answer answer) {
    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Rejected.class, it -> assertThat(it.reason()).endsWith("and was stopped"));
  }
}
