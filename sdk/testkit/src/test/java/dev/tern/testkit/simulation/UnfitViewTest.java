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
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.Wiring;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cut-off region's view, where its host cannot run an update, or load or save the state. */
final class UnfitViewTest {
  private static final String OLDER =
      """
      long lines;
      String topic = "";
      static final java.util.concurrent.atomic.AtomicBoolean JINXED = new java.util.concurrent.atomic.AtomicBoolean();
      static final java.util.concurrent.atomic.AtomicInteger LOADS_TO_JINX = new java.util.concurrent.atomic.AtomicInteger();
      @Update void jinxSecondLoad() { say(); LOADS_TO_JINX.set(2); throw new Rejected("no"); }
      @OnLoad void wake() { if (JINXED.getAndSet(false) || LOADS_TO_JINX.decrementAndGet() == 0) throw new IllegalStateException("not now"); }
      @Update void say() { lines++; }
      @Update void quote(byte[] text) { lines++; }
      @Update void cutTopic() { topic = Character.toString(0x1F426).substring(0, 1); }
      @Update void sayAndCutTopic() { say(); cutTopic(); }
      @Update byte[] exportAll() { return new byte[20_000_000]; }
      @Update void clearTopic() { topic = ""; }
      static class Runs { static long count; static void add() { count++; } }
      String motto = "";
      @Update void cutMotto() { motto = Character.toString(0x1F426).substring(0, 1); }
      java.util.TreeSet<Long> ranks = new java.util.TreeSet<>();
      @Update void reverseRanks() { ranks = new java.util.TreeSet<>(java.util.Comparator.reverseOrder()); }
      @Update void clearRanks() { ranks = new java.util.TreeSet<>(); }
      @Query long topic() { return topic.isEmpty() ? 0 : topic.charAt(0); }
      @Update void nod() { Runs.add(); }
      @Update void reply() { if (topic.isEmpty()) throw new Rejected("there is no topic"); lines++; }
      @Update void complain() { throw new Rejected("no"); }
      @Update void sayAndJinx() { say(); JINXED.set(true); throw new Rejected("no"); }
      @Query long runs() { return Runs.count; }
      @Query long lines() { return lines; }
      @Query long jinx() { JINXED.set(true); return 0; }
      """;

  private static final String NEWER = OLDER + "@Update void shout() { lines++; }";

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final ActorType<?> chat = CompiledActors.type("Chat", Instances.MULTI, NEWER);

  @BeforeEach
  void theEastIsCutOffWithOneConfirmedLine() {
    scenario.deploy(new Catalog(List.of(chat)));
    scenario.settled(scenario.inWest, request("say"));
    scenario.settled(scenario.inEast, request("lines"));
    scenario.partition();
    scenario.world.runForMs(2000);
  }

  @Test
  void aSuccessorWhoseBuildLacksAnUpdateShowsNoViewWithoutIt() {
    List.of("say", "shout", "say").forEach(it -> ask(request(it)));
    scenario.world.runForMs(1000);
    ActorType<?> older = CompiledActors.type("Chat", Instances.MULTI, OLDER);
    scenario.cluster.deployUnchecked(new Catalog(List.of(older)));
    restartEast();

    assertThat(ask(request("lines")))
        .isInstanceOfSatisfying(
            Answer.Refused.class, it -> assertThat(it.reason()).contains("build"));
    assertThat(numberIn(ask(request("lines").withView(View.CONFIRMED)))).isOne();

    scenario.heal();
    scenario.world.runForMs(5000);
    assertThat(numberIn(ask(request("lines")))).isEqualTo(4);
    assertThat(ask(request("say"))).isInstanceOf(Answer.Tentative.class);
  }

  @Test
  void aPrefixThatFailsToLoadOnceIsNotShownWithoutItsUpdates() {
    List.of("say", "say", "say").forEach(it -> ask(request(it)));
    scenario.world.runForMs(1000);
    ask(request("jinx"));
    restartEast();

    assertThat(numberIn(ask(request("lines")))).isEqualTo(4);
  }

  /** The last update is rejected, so the view is loaded again to undo it. */
  @Test
  void norIsOneThatFailsToLoadWithinAnUndo() {
    List.of("say", "say", "say", "sayAndJinx").forEach(it -> ask(request(it)));
    scenario.world.runForMs(5000);

    assertThat(numberIn(ask(request("lines")))).isEqualTo(4);
  }

  /** The undo succeeds, and the search for the update that cannot be saved then fails to load. */
  @Test
  void norOneThatFailsToLoadWhileAnUnsavableUpdateIsLeftOut() {
    List.of("say", "say", "cutTopic", "say", "say", "jinxSecondLoad")
        .forEach(it -> ask(request(it)));
    scenario.world.runForMs(5000);

    assertThat(numberIn(ask(request("lines")))).isEqualTo(5);
  }

  @Test
  void aViewThatCanBeSavedAgainTakesUpdatesAgain() {
    useUpTheTryWithHalfCharacters();
    ask(request("reverseRanks"));
    assertThat(quote(70)).hasOnlyElementsOfType(Answer.Tentative.class);
    ask(request("clearRanks"));

    assertThat(quote(70)).hasOnlyElementsOfType(Answer.Tentative.class);
  }

  /** So many small updates come first that no checkpoint is due again for long. */
  @Test
  void soDoesThatOfASuccessor() {
    useUpTheTryWithHalfCharacters();
    ask(request("reverseRanks"));
    for (int i = 0; i < 600; i++) {
      ask(request("say"));
    }
    ask(request("clearRanks"));
    assertThat(quote(300)).hasOnlyElementsOfType(Answer.Tentative.class);
    restartEast();

    assertThat(numberIn(ask(request("lines")))).isEqualTo(1001);
  }

  /** Without the topic each reply fails, and the motto keeps each undo from taking a checkpoint. */
  @Test
  void leavingOutAnUnsavableUpdateDoesNotRepeatTheRestForEachThatNeededIt() {
    ask(request("cutTopic"));
    ask(request("cutMotto"));
    for (int i = 0; i < 100; i++) {
      ask(request("nod"));
      ask(request("reply"));
    }
    long before = numberIn(ask(request("runs")));
    ask(request("complain"));

    assertThat(numberIn(ask(request("runs"))) - before).isLessThan(1000);
    assertThat(numberIn(ask(request("lines")))).isEqualTo(101);
  }

  /** The sequencer never sees such a call, so it has no reason to reject the update. */
  @Test
  void aCallThatIsNotJournaledTakesNoUpdateOutOfTheView() {
    ask(request("sayAndCutTopic"));
    assertThat(ask(request("quote"))).isInstanceOf(Answer.Invalid.class);
    assertThat(ask(request("exportAll"))).isInstanceOf(Answer.Invalid.class);
    ask(request("clearTopic"));
    assertThat(numberIn(ask(request("lines")))).isEqualTo(2);

    scenario.heal();
    scenario.world.runForMs(5000);
    assertThat(numberIn(ask(request("lines").withView(View.CONFIRMED)))).isEqualTo(2);
  }

  /** The rejection has the view loaded from its checkpoint. */
  @Test
  void anUpdateThatLeavesHalfAnEmojiStaysInTheViewAndKeepsNoOtherOut() {
    ask(request("cutTopic"));
    assertThat(quote(140)).hasOnlyElementsOfType(Answer.Tentative.class);
    ask(request("complain"));
    assertThat(numberIn(ask(request("topic")))).isEqualTo(Character.highSurrogate(0x1F426));

    scenario.heal();
    scenario.world.runForMs(20_000);
    assertThat(numberIn(ask(request("topic")))).isZero();
    assertThat(numberIn(ask(request("lines").withView(View.CONFIRMED)))).isEqualTo(141);
  }

  @Test
  @ExpectedToFail("M34")
  void anUpdateThatCannotBeSavedDoesNotKeepOthersOut() {
    ask(request("reverseRanks"));

    assertThat(quote(140)).hasOnlyElementsOfType(Answer.Tentative.class);
  }

  /** That one checkpoint would otherwise stand in for those that these cases are about. */
  private void useUpTheTryWithHalfCharacters() {
    ask(request("cutTopic"));
    assertThat(quote(100)).hasOnlyElementsOfType(Answer.Tentative.class);
  }

  private void restartEast() {
    scenario.east.nodes().getFirst().crash();
    scenario.east.nodes().getFirst().start();
    scenario.world.runForMs(10_000);
  }

  /** Sends so many updates of 100 kB. */
  private List<Answer> quote(int times) {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < times; i++) {
      Output text = new Output();
      text.writeVarLong(1 + 100_000).writeRaw(new byte[100_000]);
      answers.add(ask(CompiledActors.request(chat, "c", "quote", text)));
    }
    return answers;
  }

  private Request request(String method) {
    return CompiledActors.request(chat, "c", method, new Output());
  }

  private Answer ask(Request request) {
    List<Answer> answers = new ArrayList<>();
    scenario.inEast.caller().callOnce(request, false, answers::add);
    assertThat(scenario.world.runUntil(() -> !answers.isEmpty(), 5000)).isTrue();
    return answers.getFirst();
  }

  private static long numberIn(Answer view) {
    assertThat(view).isInstanceOfAny(Answer.Tentative.class, Answer.Confirmed.class);
    byte[] result =
        view instanceof Answer.Tentative it ? it.result() : ((Answer.Confirmed) view).result();
    return new Input(requireNonNull(result)).readLong();
  }
}
