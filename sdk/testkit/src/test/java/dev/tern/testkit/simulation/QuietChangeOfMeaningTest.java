package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TypedMethod;
import dev.tern.api.spi.codec.Codecs;
import dev.tern.core.schema.Catalog;
import dev.tern.core.schema.Schema;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.testkit.cluster.Wiring;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Builds that the schema check admits, and values that it has no say in, which lose data. */
final class QuietChangeOfMeaningTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  /** "Turn it into a record: Nothing." */
  @Test
  void turningAClassIntoARecordKeepsEveryElementOfASet() {
    ActorType<?> before = bag("static class Sword { int edge = 5; }", "");
    ActorType<?> after = bag("record Sword(int edge) {}", "5");

    assertKeepsThreeSwords(before, after);
  }

  /** "Dropped: a field. The value is carried along unread." */
  @Test
  void droppingAComponentKeepsEveryElementOfASet() {
    ActorType<?> before = bag("record Sword(int edge, int serial) {}", "5, swords.size()");
    ActorType<?> after = bag("@Dropped(\"serial\") record Sword(int edge) {}", "5");

    assertKeepsThreeSwords(before, after);
  }

  @Test
  void givingAClassAnEqualsKeepsEveryElementOfASet() {
    String equal =
        "public boolean equals(Object it) { return true; } public int hashCode() { return 1; }";

    assertKeepsThreeSwords(
        bag("static class Sword {}", ""), bag("static class Sword { " + equal + " }", ""));
  }

  /** A name that is cut through the middle of an emoji has no form in UTF-8. */
  @Test
  void aStringThatWouldNotComeBackAsItIsIsNotStored() {
    ActorType<?> board =
        CompiledActors.type(
            "Board",
            Instances.SINGLE,
            """
            final Map<String, Integer> scores = new LinkedHashMap<>();
            @Update public int score(String name) {
              return scores.merge(name.substring(0, 4), 10, Integer::sum);
            }
            """);
    scenario.deploy(new Catalog(List.of(board)));
    Output name = new Output();
    Codecs.STRING.write("Ana" + Character.toString(0x1F3EE), name, 0);
    Request score = CompiledActors.request(board, "finals", "score", name);

    List<Answer> answers = List.of(settled(score), settled(score), settled(score));

    assertThat(answers)
        .allMatch(it -> it instanceof Answer.Rejected no && no.reason().contains("half an emoji"));
  }

  @Test
  void suchAStringDoesNotMakeEachLaterRejectionRunAllTheUpdatesAgain() {
    ActorType<?> board = spoilableBoard(Instances.SINGLE);
    scenario.deploy(new Catalog(List.of(board)));
    settled(request(board, "visit"));
    List<Answer> visits = new ArrayList<>();

    scenario.inWest.caller().call(request(board, "visit"), _ -> {});
    scenario.inWest.caller().call(request(board, "spoil"), _ -> {});
    for (int i = 0; i < 50; i++) {
      scenario.inWest.caller().call(request(board, "visit"), visits::add);
      scenario.inWest.caller().call(request(board, "complain"), _ -> {});
    }
    scenario.world.runForMs(2000);

    assertThat(visits).hasSize(50).hasOnlyElementsOfType(Answer.Confirmed.class);
    Request runs = request(board, "runs");
    assertThat((Long) result(runs, settled(runs))).isLessThan(150);
  }

  @Test
  void norInTheViewOfACopyThatIsCutOff() {
    ActorType<?> board = spoilableBoard(Instances.MULTI);
    scenario.deploy(new Catalog(List.of(board)));
    settled(request(board, "visit"));
    scenario.settled(scenario.inEast, request(board, "visit"));
    scenario.partition();
    Request runs = request(board, "runs");
    scenario.call(scenario.inEast, request(board, "spoil"));
    long before = (Long) tentativeResult(runs);

    for (int i = 0; i < 50; i++) {
      scenario.call(scenario.inEast, request(board, "visit"));
      scenario.call(scenario.inEast, request(board, "complain"));
    }

    assertThat((Long) tentativeResult(runs) - before).isLessThan(300);
  }

  @Test
  void thatViewLeavesOutJustWhatTheSequencerRejects() {
    ActorType<?> board = spoilableBoard(Instances.MULTI);
    scenario.deploy(new Catalog(List.of(board)));
    settled(request(board, "visit"));
    scenario.settled(scenario.inEast, request(board, "visit"));
    scenario.partition();
    Request log = request(board, "log");

    for (String method :
        "visit spoil visit visit visit spoil visit complain complain".split(" ", -1)) {
      scenario.call(scenario.inEast, request(board, method));
    }

    assertThat(tentativeResult(log)).isEqualTo("vvvvvvv");
    scenario.heal();
    scenario.world.runForMs(10_000);
    assertThat(result(log, settled(log.withView(View.LATEST)))).isEqualTo("vvvvvvv");
  }

  /** A stated limit: nothing looks for such an update until one is rejected. */
  @Test
  void untilThenAQueryOfTheHalfCharacterFailsAndShowsNothingElse() {
    ActorType<?> board = spoilableBoard(Instances.MULTI);
    scenario.deploy(new Catalog(List.of(board)));
    settled(request(board, "visit"));
    scenario.settled(scenario.inEast, request(board, "visit"));
    scenario.partition();
    scenario.call(scenario.inEast, request(board, "spoil"));

    assertThat(scenario.call(scenario.inEast, request(board, "log")))
        .hasExactlyElementsOfTypes(Answer.Rejected.class);
  }

  private Object tentativeResult(Request query) {
    Answer.Tentative answer = (Answer.Tentative) scenario.call(scenario.inEast, query).getFirst();
    return ((TypedMethod<?>) query.method()).decode(requireNonNull(answer.result()));
  }

  private static ActorType<?> spoilableBoard(Instances kind) {
    return CompiledActors.type(
        "Board",
        kind,
        """
        static class Runs { static long count; static void add() { count++; } }
        String log = "";
        @Update public void spoil() { log += (char) 0xD83C; }
        @Update public void visit() { Runs.add(); log += "v"; }
        @Query public String log() { return log; }
        @Update public void complain() { throw new Rejected("no"); }
        @Query public long runs() { return Runs.count; }
        """);
  }

  @Test
  void remindersWhoseNamesDifferInHalfAnEmojiDoNotReplaceEachOther() {
    ActorType<?> bell =
        CompiledActors.type(
            "Bell",
            Instances.SINGLE,
            """
            @Update public void ring() {}
            @Update public void wind(UpdateContext context) {
              context.remind("a" + (char) 0xD83C, Duration.ofDays(1), BellRef.self().ring());
              context.remind("a" + (char) 0xD83D, Duration.ofDays(1), BellRef.self().ring());
            }
            """);
    scenario.deploy(new Catalog(List.of(bell)));

    assertThat(settled(request(bell, "wind")))
        .matches(it -> it instanceof Answer.Rejected no && no.reason().contains("half of a"));
  }

  /** The compiler itself advises this change, for a query that assigns a field. */
  @Test
  void anOldClientIsNotConfirmedAnUpdateThatWasNotRun() {
    ActorType<?> before =
        CompiledActors.type(
            "Door", Instances.SINGLE, "long knocks; @Query public long knock() { return knocks; }");
    ActorType<?> after =
        CompiledActors.type(
            "Door",
            Instances.SINGLE,
            "long knocks; @Update public long knock() { return ++knocks; }");
    assertThat(SchemaHistory.NONE.with(schemaOf(before)).objection(schemaOf(after))).isEmpty();
    scenario.deploy(new Catalog(List.of(after)));
    Request ofOldClient = request(before, "knock");
    Request ofNewClient = request(after, "knock");

    Answer first = settled(ofOldClient);
    Object latest = result(ofNewClient, settled(ofNewClient));
    Answer second = settled(ofOldClient);

    if (second instanceof Answer.Confirmed) {
      assertThat((Long) result(ofOldClient, second))
          .as("after %s and %s", result(ofOldClient, first), latest)
          .isGreaterThanOrEqualTo((Long) latest);
    }
  }

  /** The new build may be refused, or may refuse the actor's calls. It must not drop a sword. */
  private void assertKeepsThreeSwords(ActorType<?> before, ActorType<?> after) {
    scenario.deploy(new Catalog(List.of(before)));
    for (int i = 1; i <= 3; i++) {
      assertThat(result(request(before, "loot"), settled(request(before, "loot")))).isEqualTo(i);
    }
    if (SchemaHistory.NONE.with(schemaOf(before)).objection(schemaOf(after)).isEmpty()) {
      scenario.deploy(new Catalog(List.of(after)));
      settled(request(after, "visit"));
      scenario.deploy(new Catalog(List.of(before)));
    }

    assertThat(result(request(before, "count"), settled(request(before, "count"))))
        .as("swords, even after going back to the first build")
        .isEqualTo(3);
  }

  private static ActorType<?> bag(String sword, String arguments) {
    String members =
        """
      final Set<Sword> swords = new LinkedHashSet<>();
      long visits;
      @Update public int loot() { swords.add(new Sword(%s)); return swords.size(); }
      @Update public long visit() { return ++visits; }
      @Query public int count() { return swords.size(); }
      """
            .formatted(arguments);
    return CompiledActors.type("Bag", Instances.SINGLE, sword + members);
  }

  private static Schema schemaOf(ActorType<?> type) {
    return new Catalog(List.of(type)).schema();
  }

  private static Request request(ActorType<?> type, String method) {
    return CompiledActors.request(type, "ana", method, new Output());
  }

  private Answer settled(Request request) {
    return scenario.settled(scenario.inWest, request);
  }

  private static Object result(Request request, Answer answer) {
    return ((TypedMethod<?>) request.method())
        .decode(requireNonNull(((Answer.Confirmed) answer).result()));
  }
}
