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
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.Wiring;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Code that the compiler's checks let through, and that changes state outside a good update. */
final class UnprovedPurityTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @ParameterizedTest
  @ValueSource(
      strings = {
        // The JDK throws for the update.
        "gold -= 30; bag.stream().findFirst().orElseThrow(() -> new Rejected(\"no\"));",
        "gold -= 30; bag.stream().mapToInt(String::length).max()"
            + ".orElseThrow(() -> new Rejected(\"no\"));",
        "var no = new Rejected(\"no\"); gold -= 30; Optional.empty().orElseThrow(() -> no);",
        // Another class throws for it.
        "gold -= 30; dev.tern.testkit.shop.Rules.requireAtLeast(gold, 80);",
        // A collection is not quite the JDK's.
        "gold -= 30; sack.all().add(\"sword\");",
        "if (recent.all().get(\"a\") == 0) throw new Rejected(\"no\");",
        // The plain case.
        "gold -= 30; throw new Rejected(\"no\");"
      })
  void aRejectedUpdateChangesNothing(String body) {
    ActorType<?> hero = hero(body);
    scenario.deploy(new Catalog(List.of(hero)));
    scenario.settled(scenario.inWest, request(hero, "visit"));

    List<Answer> answers = together(hero, "prepare", "act", "visit");

    assertThat(answers.get(1)).isInstanceOf(Answer.Rejected.class);
    scenario.deploy(new Catalog(List.of(hero)));
    assertThat(result(hero, "state", scenario.settled(scenario.inWest, request(hero, "state"))))
        .isEqualTo("100 [a, b]");
  }

  /** The call may fail, or its change may be dropped. It must not be saved by the next update. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Collections.sort(arrivals);",
        "var sorted = arrivals; sorted.sort(null);",
        "arrivals.reversed().removeLast();",
        "arrivals.subList(0, 1).clear();"
      })
  void aQueryChangesNothingThatIsSaved(String body) {
    ActorType<?> queue = queue(Instances.SINGLE, body, 5000);
    scenario.deploy(new Catalog(List.of(queue)));
    scenario.settled(scenario.inWest, request(queue, "fill"));

    together(queue, "visit", "ranking", "visit");

    scenario.deploy(new Catalog(List.of(queue)));
    assertThat(result(queue, "first", scenario.settled(scenario.inWest, request(queue, "first"))))
        .isEqualTo("zoe");
  }

  @Test
  void aQueryDoesNotMakeTwoCopiesDifferAtOneVersion() {
    assertCopiesAgreeAfterASort(0);
  }

  @Test
  void norTwoCopiesOfALargeState() {
    assertCopiesAgreeAfterASort(5000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5000})
  void norDoesItChangeATentativeView(int ballastBytes) {
    ActorType<?> queue = queue(Instances.MULTI, "Collections.sort(arrivals);", ballastBytes);
    scenario.deploy(new Catalog(List.of(queue)));
    scenario.settled(scenario.inWest, request(queue, "fill"));
    scenario.settled(scenario.inEast, request(queue, "first"));
    scenario.partition();
    scenario.call(scenario.inEast, request(queue, "visit"));

    scenario.call(scenario.inEast, request(queue, "ranking"));
    Request first = request(queue, "first");
    var shown = (Answer.Tentative) scenario.call(scenario.inEast, first).getFirst();

    assertThat(((TypedMethod<?>) first.method()).decode(requireNonNull(shown.result())))
        .isEqualTo("zoe");
  }

  @Test
  void aLookIntoAMapInOrderOfAccessChangesNoOtherAnswer() {
    ActorType<?> shelf =
        CompiledActors.type(
            "Shelf",
            Instances.SINGLE,
            """
            record Recent(Map<String, Long> all) {
              Recent { var given = all; all = new LinkedHashMap<>(4, 1, true); all.putAll(given); }
            }
            byte[] ballast = new byte[5000];
            Recent books = new Recent(Map.of());
            @Update public void fill() { books.all().put("a", 0L); books.all().put("b", 0L); }
            @Query public long look() { return books.all().get("a"); }
            @Query public String order() { return books.all().keySet().toString(); }
            """);
    scenario.deploy(new Catalog(List.of(shelf)));

    List<Answer> answers = together(shelf, "fill", "look", "order");

    assertThat(result(shelf, "order", answers.getLast())).isEqualTo("[a, b]");
  }

  @Test
  void norThatOfATentativeView() {
    assertALookChangesNoTentativeView(shelf());
  }

  @Test
  void norDoesALookIntoAListOfTheApplicationsOwn() {
    ActorType<?> shelf =
        CompiledActors.type(
            "Shelf",
            Instances.MULTI,
            """
            static class Recent extends ArrayList<String> {
              @Override public boolean contains(Object it) { return remove(it) && add((String) it); }
            }
            byte[] ballast = new byte[5000];
            List<String> books = new ArrayList<>();
            @Update public void fill() { books = new Recent(); books.add("a"); books.add("b"); }
            @Query public boolean look() { return books.contains("a"); }
            @Query public String order() { return books.toString(); }
            """);

    assertALookChangesNoTentativeView(shelf);
  }

  @Test
  void norIntoASubclassOfAStoredClass() {
    ActorType<?> shelf =
        CompiledActors.type(
            "Shelf",
            Instances.MULTI,
            """
            static class Books { String order = "[a, b]"; boolean has() { return true; } }
            static class Recent extends Books {
              @Override boolean has() { order = "[b, a]"; return true; }
            }
            byte[] ballast = new byte[5000];
            Books books = new Books();
            @Update public void fill() { books = new Recent(); }
            @Query public boolean look() { return books.has(); }
            @Query public String order() { return books.order; }
            """);

    assertALookChangesNoTentativeView(shelf);
  }

  private void assertALookChangesNoTentativeView(ActorType<?> shelf) {
    scenario.deploy(new Catalog(List.of(shelf)));
    scenario.settled(scenario.inWest, request(shelf, "fill"));
    Request order = request(shelf, "order");
    scenario.settled(scenario.inEast, order);
    scenario.partition();
    scenario.call(scenario.inEast, request(shelf, "fill"));

    scenario.call(scenario.inEast, request(shelf, "look"));
    var shown = (Answer.Tentative) scenario.call(scenario.inEast, order).getFirst();

    assertThat(((TypedMethod<?>) order.method()).decode(requireNonNull(shown.result())))
        .isEqualTo("[a, b]");
  }

  private static ActorType<?> shelf() {
    return CompiledActors.type(
        "Shelf",
        Instances.MULTI,
        """
        static class Recent {
          static Map<String, Long> map() { return new LinkedHashMap<>(4, 1, true); }
        }
        byte[] ballast = new byte[5000];
        Map<String, Long> books = new LinkedHashMap<>();
        @Update public void fill() { books = Recent.map(); books.put("a", 0L); books.put("b", 0L); }
        @Query public long look() { return books.get("a"); }
        @Query public String order() { return books.keySet().toString(); }
        """);
  }

  private void assertCopiesAgreeAfterASort(int ballastBytes) {
    ActorType<?> queue = queue(Instances.MULTI, "Collections.sort(arrivals);", ballastBytes);
    scenario.deploy(new Catalog(List.of(queue)));
    scenario.settled(scenario.inWest, request(queue, "fill"));
    Request first = request(queue, "first").withView(View.CONFIRMED);
    scenario.settled(scenario.inEast, first);
    // A tentative update keeps the copy in the east awake, as a busy one always is.
    scenario.partition();
    scenario.call(scenario.inEast, request(queue, "visit"));

    scenario.inEast.caller().call(request(queue, "ranking").withView(View.CONFIRMED), _ -> {});
    Answer inEast = scenario.call(scenario.inEast, first).getFirst();
    Answer inWest = scenario.call(scenario.inWest, first).getFirst();

    assertThat(((Answer.Confirmed) inEast).version())
        .isEqualTo(((Answer.Confirmed) inWest).version());
    assertThat(result(queue, "first", inEast)).isEqualTo(result(queue, "first", inWest));
  }

  private static ActorType<?> hero(String act) {
    return CompiledActors.type(
        "Hero",
        Instances.SINGLE,
        """
      record Client(boolean dev) {}
      long gold = 100;
      long visits;
      Client client;
      List<String> bag = new ArrayList<>();
      record Sack(List<String> all) { Sack { all = new dev.tern.testkit.shop.Rules.Full(); } }
      Sack sack;
      record Recent(Map<String, Long> all) {
        Recent { var given = all; all = new LinkedHashMap<>(4, 1, true); all.putAll(given); }
      }
      Recent recent = new Recent(Map.of());
      @Update public void visit() { visits++; }
      @Update public void prepare() {
        sack = new Sack(null);
        recent.all().put("a", 0L);
        recent.all().put("b", 0L);
      }
      @Update public void act() { %s }
      @Query public String state() { return gold + " " + recent.all().keySet(); }
      """
            .formatted(act));
  }

  private static ActorType<?> queue(Instances kind, String ranking, int ballastBytes) {
    return CompiledActors.type(
        "Line",
        kind,
        """
        final List<String> arrivals = new ArrayList<>();
        byte[] ballast = new byte[%d];
        long visits;
        @Update public void fill() { arrivals.add("zoe"); arrivals.add("ana"); }
        @Update public void visit() { visits++; }
        @Query public List<String> ranking() { %s return arrivals; }
        @Query public String first() { return arrivals.getFirst(); }
        """
            .formatted(ballastBytes, ranking));
  }

  /** Makes calls in one turn, so that the actor does not rest between them. */
  private List<Answer> together(ActorType<?> type, String... methods) {
    List<Answer> answers = new ArrayList<>();
    for (String method : methods) {
      int at = answers.size();
      answers.add(new Answer.InDoubt("not answered"));
      scenario.inWest.caller().call(request(type, method), it -> answers.set(at, it));
    }
    scenario.world.runForMs(2000);
    return answers;
  }

  private static Request request(ActorType<?> type, String method) {
    return CompiledActors.request(type, "ana", method, new Output());
  }

  private static Object result(ActorType<?> type, String method, Answer answer) {
    return ((TypedMethod<?>) request(type, method).method())
        .decode(requireNonNull(((Answer.Confirmed) answer).result()));
  }
}
