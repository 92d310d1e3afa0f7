package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TypedMethod;
import dev.tern.api.spi.codec.Codecs;
import dev.tern.core.Catalog;
import dev.tern.core.schema.Schema;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Builds that the schema check admits, and values that it has no say in, which lose data. */
final class QuietChangeOfMeaningTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  /** "Turn it into a record: Nothing." */
  @Test
  @ExpectedToFail("U6")
  void turningAClassIntoARecordKeepsEveryElementOfASet() {
    ActorType<?> before = bag("static class Sword { int edge = 5; }", "");
    ActorType<?> after = bag("record Sword(int edge) {}", "5");

    assertKeepsThreeSwords(before, after);
  }

  /** "Dropped: a field. The value is carried along unread." */
  @Test
  @ExpectedToFail("U6")
  void droppingAComponentKeepsEveryElementOfASet() {
    ActorType<?> before = bag("record Sword(int edge, int serial) {}", "5, swords.size()");
    ActorType<?> after = bag("@Dropped(\"serial\") record Sword(int edge) {}", "5");

    assertKeepsThreeSwords(before, after);
  }

  /** A name that is cut through the middle of an emoji is stored with a '?' in its place. */
  @Test
  @ExpectedToFail("U9")
  void aStringComesBackAsItWasStored() {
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

    if (answers.getFirst() instanceof Answer.Confirmed) {
      assertThat(answers).hasOnlyElementsOfType(Answer.Confirmed.class);
      assertThat(answers).extracting(it -> result(score, it)).containsExactly(10, 20, 30);
    }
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
