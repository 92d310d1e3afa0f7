package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.Services;
import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.schema.Catalog;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A task has taken goods from Ana and cannot reach Bo, when another build is deployed. */
final class TaskAcrossBuildsTest {
  private static final String FIRST =
      """
      enum Coin { GOLD, GEMS }
      sealed interface Wrapping {}
      record Crate(int nails) implements Wrapping {}
      record Sack(int nails) implements Wrapping {}
      static final class Goods {
        int potions = 3; String label = "fragile";
        float purity = 1; { purity /= 10; }
        short[] marks = {-2, 300};
        Set<Byte> lots = new LinkedHashSet<>(); { lots.add((byte) -1); lots.add((byte) 7); }
        EnumMap<Coin, Long> coins = new EnumMap<>(Map.of(Coin.GOLD, 5L, Coin.GEMS, 1L));
        List<Wrapping> wrappings = new ArrayList<>(List.of(new Crate(4), new Crate(6)));
      }
      long potions = 10;
      @Update void open() {}
      @Update void take(Goods goods, EnumSet<Coin> accepted) { potions -= goods.potions; }
      EnumMap<Coin, Integer> minted = new EnumMap<>(Coin.class);
      @Update Coin mint(Coin coin) { potions += 100 * (minted.merge(coin, 1, Integer::sum) - 1); return coin; }
      @Update void insure(Goods goods) {}
      @Update void give(Goods goods) { potions += goods.potions; }
      @Query long quote(Goods goods) { return 1; }
      @Query long potions() { return potions; }
      @Task static java.util.concurrent.CompletableFuture<Void> ship(TaskContext context) {
        Goods goods = new Goods();
        TraderRef ana = TraderRef.of(context, "ana");
        return ana.quote(goods)
            .thenCompose(_ -> ana.take(goods, EnumSet.allOf(Coin.class)))
            .thenCompose(_ -> context.together(TraderRef.to("ana").insure(goods)))
            .thenCompose(_ -> TraderRef.of(context, "bo").give(goods));
      }
      """;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private int runsOfWork;
  private boolean logIsOfFormat6;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int (potions?) =                    | long $1 =
          Crate\\(int                         | Crate(long
          float                               | double
          short                               | int
          Byte(.*)byte(.*)byte                | Long$1long$2long
          GOLD, GEMS                          | GEMS, GOLD
          (int potions = 3;) (String.*)       | $2 $1
          String label                        | @RenamedFrom("label") String tag
          (?s)(static final.*)String label.*?;| @Dropped(discarded = "label") $1
          """)
  void itIsFinishedAfterAChangeOfTypes(String pattern, String replacement) {
    assertThat(endUnder(pattern, replacement)).isInstanceOf(Answer.Confirmed.class);
    assertThat(List.of(potions("ana"), potions("bo"))).containsExactly(7L, 13L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int (potions?) = | long $1 =
          Crate\\(int      | Crate(long
          short            | int
          """)
  void soIsOneThatDiskFormat6LoggedAfterAWidening(String pattern, String replacement) {
    logIsOfFormat6 = true;

    itIsFinishedAfterAChangeOfTypes(pattern, replacement);
  }

  @Test
  void itIsListedIfItWouldReadALoggedResultAsAnotherType() {
    assertListedUnder(FIRST, "long quote", "double quote", "the same calls");
  }

  /** A node refuses such a build as its first on those disks. */
  @Test
  void butAfterADropItIsListedAndEndsUnderItsOwnBuild() {
    logIsOfFormat6 = true;

    assertListedUnder(
        FIRST,
        "(?s)(static final.*)String label.*?;",
        "@Dropped(discarded = \"label\") $1",
        "the same calls");
  }

  /** Earlier releases sorted such a view, as they did the copy that stands for it here. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneThatSendsAViewOfAnEnumMap(boolean ofFormat6) {
    logIsOfFormat6 = ofFormat6;
    String first =
        FIRST.replace(
            "List<Wrapping> w", "Set<Coin> kinds = Set.copyOf(coins.keySet()); List<Wrapping> w");

    assertThat(endUnder(first, "Set.copyOf", "")).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void unlessItWouldPassOtherValues() {
    logIsOfFormat6 = true;

    itMakesNoCallIfItWouldPassOtherValues("int potions = 3", "long potions = 4");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int potions = 3        | long potions = 4
          5L(.*)1L               | 1L$15L
          new Crate\\(4          | new Sack(4
          Crate\\(4(.*)Crate\\(6 | Crate(6$1Crate(4
          """)
  void itMakesNoCallIfItWouldPassOtherValues(String pattern, String replacement) {
    assertThat(endUnder(pattern, replacement).toString()).contains("the same calls");
    assertThat(potions("bo")).isEqualTo(10);
  }

  /** Ana's calls have their answers in the log, and Bo's are open. */
  @ParameterizedTest
  @ValueSource(strings = {"ana", "bo"})
  void itIsFinishedIfCallsThatItMakesTogetherChangePlaces(String callee) {
    String first =
        FIRST.replace(
            ".thenCompose(_ -> context.together",
            """
            .thenCompose(_ -> java.util.concurrent.CompletableFuture.allOf(
                goods.coins.keySet().stream()
                    .map(coin -> TraderRef.of(context, "%s").mint(coin).thenAccept(it -> {
                      if (it != coin) throw new Rejected("the answer to another call");
                    }))
                    .toArray(java.util.concurrent.CompletableFuture[]::new)))
            .thenCompose(_ -> context.together
            """
                .formatted(callee));

    assertThat(endUnder(first, "GOLD, GEMS", "GEMS, GOLD")).isInstanceOf(Answer.Confirmed.class);
    assertThat(List.of(potions("ana"), potions("bo"))).containsExactly(7L, 13L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int code; | int code; public void more() {} | Closed
          int code; | int code; String added;         | Closed
          int code; | long code;                      | Rejected
          Closed    | Shut                            | Rejected
          """)
  void itsWorkIsNotDoneAgainIfTheClassOfItsRejectionChanges(
      String pattern, String replacement, String toldAs) {
    String first =
        FIRST.replace(
                ".thenCompose(_ -> context.together",
                """
                .thenApply(_ -> context.service(Runnable.class))
                .thenCompose(work -> context.blocking(() -> { work.run(); throw new Closed(); }))
                .exceptionally(failure -> (%s) failure.getCause())
                .thenCompose(_ -> context.together
                """
                    .formatted(toldAs))
            + "static class Closed extends Rejected { int code; Closed() { super(\"no\"); } }";

    assertThat(endUnder(first, pattern, replacement)).isInstanceOf(Answer.Confirmed.class);
    assertThat(runsOfWork).isOne();
  }

  @Test
  void oneWhoseCallsInTurnChangePlacesIsListedAndEndsUnderTheOldOrder() {
    String first =
        FIRST.replace(
            ".thenCompose(_ -> context.together",
            """
            .thenCompose(_ -> ana.mint(Coin.values()[0]))
            .thenCompose(_ -> ana.mint(Coin.values()[1]))
            .thenCompose(_ -> context.together
            """);

    assertListedUnder(first, "GOLD, GEMS", "GEMS, GOLD", "the same calls");
  }

  @ParameterizedTest
  @ValueSource(strings = {"long cents, String id", "int cents"})
  void itsWorkIsNotDoneAgainIfTheRecordOfItsResultChanges(String components) {
    String first = withCharge("new Charge(\"c\", 499)");
    String made = components.startsWith("long") ? "new Charge(1, \"d\")" : "new Charge(1)";

    assertThat(
            endUnder(
                first,
                "(?s)new Charge\\(\"c\", 499\\)(.*)String id, int cents",
                made + "$1" + components))
        .isInstanceOf(Answer.Confirmed.class);
    assertThat(runsOfWork).isOne();
  }

  @Test
  void andNoComponentThatTheLogLacksIsMadeUp() {
    assertListedUnder(
        withCharge("new Charge(\"c\", 499)"),
        "(?s)499\\);(.*)int cents",
        "499, 5);$1int cents, int tax",
        "lacks Charge.tax");
    assertThat(runsOfWork).isOne();
  }

  private static String withCharge(String made) {
    return FIRST.replace(
            ".thenCompose(_ -> context.together",
            """
            .thenApply(_ -> context.service(Runnable.class))
            .thenCompose(work -> context.blocking(() -> { work.run(); return %s; }))
            .thenAccept(it -> { if (it.cents() != 499) throw new Rejected("another charge"); })
            .thenCompose(_ -> context.together
            """
                .formatted(made))
        + "record Charge(String id, int cents) {}";
  }

  private void assertListedUnder(String first, String pattern, String replacement, String reason) {
    assertThat(endUnder(first, pattern, replacement)).isInstanceOf(Answer.InDoubt.class);
    scenario.world.runForMs(30_000);
    assertThat(scenario.west.nodes().getFirst().stuckTasks())
        .singleElement()
        .matches(it -> it.reason().contains(reason));
    assertThat(List.of(potions("ana"), potions("bo"))).containsExactly(7L, 10L);

    scenario.deploy(build(first));
    scenario.world.runForMs(15_000);
    assertThat(List.of(potions("ana"), potions("bo"))).containsExactly(7L, 13L);
  }

  @Test
  void aBuildMayRemoveItButNotMakeItAnUpdate() {
    String without = FIRST.substring(0, FIRST.indexOf("@Task"));
    SchemaHistory history = SchemaHistory.NONE.with(build(FIRST).schema());

    assertThat(history.objection(build(without).schema())).isEmpty();
    assertThat(history.objection(build(without + "@Update void ship() {}").schema()))
        .contains("makes the task Trader.ship an update");
  }

  @Test
  void norMayALaterOne() {
    String without = FIRST.substring(0, FIRST.indexOf("@Task"));
    SchemaHistory history =
        SchemaHistory.NONE.with(build(FIRST).schema()).with(build(without).schema());
    Output stored = new Output();
    history.with(build(without + "@Update void more() {}").schema()).write(stored);
    SchemaHistory later = SchemaHistory.read(new Input(stored.toBytes()));

    assertThat(
            later.objection(
                build(without + "@Update void more() {} @Update void ship() {}").schema()))
        .contains("makes the task Trader.ship an update");
    assertThat(later.objection(build(FIRST + "@Update void more() {}").schema())).isEmpty();
  }

  private Answer endUnder(String pattern, String replacement) {
    return endUnder(FIRST, pattern, replacement);
  }

  private Answer endUnder(String first, String pattern, String replacement) {
    String second = first.replaceAll(pattern, replacement);
    assertThat(second).isNotEqualTo(first);
    assertThat(SchemaHistory.NONE.with(build(first).schema()).objection(build(second).schema()))
        .isEmpty();
    scenario.deploy(build(first));
    scenario.settled(scenario.inWest, request("ana", "open"));
    scenario.settled(scenario.inEast, request("bo", "open"));
    Request ship = request("ana", "ship").withIdempotencyKey("once");
    scenario.partition();
    scenario.settled(scenario.inWest, ship);
    assertThat(potions("ana")).isEqualTo(7);

    scenario.cluster.nodes().forEach(SimNode::crash);
    if (logIsOfFormat6) {
      scenario.world.runForMs(100);
      TaskLogs.takeOutDigests(
          scenario.west, ActorId.of(type(FIRST).id(), "ana"), CallId.named("once"));
    }
    scenario.heal();
    scenario.deploy(build(second));
    scenario.world.runForMs(15_000);
    return scenario.settled(scenario.inWest, ship);
  }

  private long potions(String key) {
    Answer answer =
        scenario.settled(scenario.inWest, request(key, "potions").withView(View.LATEST));
    return new Input(requireNonNull(((Answer.Confirmed) answer).result())).readLong();
  }

  private static Request request(String key, String method) {
    return CompiledActors.request(type(FIRST), key, method, new Output());
  }

  private Catalog build(String source) {
    return new Catalog(
        List.of(type(source)), List.of(), Services.NONE.with(Runnable.class, () -> runsOfWork++));
  }

  private static ActorType<?> type(String source) {
    return CompiledActors.type("Trader", Instances.SINGLE, source);
  }
}
