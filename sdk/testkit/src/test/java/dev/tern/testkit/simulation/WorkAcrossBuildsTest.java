package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.Services;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Output;
import dev.tern.core.schema.Catalog;
import dev.tern.core.task.StuckTask;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A purchase has done its first work and waits for its last, when its host starts again. */
final class WorkAcrossBuildsTest {
  private static final String BUYER =
      """
      static class Basket { String item; }
      static class Parcel { final String item; Parcel(String item) { this.item = item; } }
      record Call(SHOP shop, String name) implements java.util.concurrent.Callable<String> {
        public String call() { return shop.work("ana", name); }
      }
      enum Tier { GOLD }
      sealed interface Prize {}
      record Cup() implements Prize {}
      @Update void put(Basket basket, Tier tier, Prize prize) {}
      static java.util.concurrent.CompletableFuture<Void> hear(
          SHOP shop, String name, java.util.concurrent.CompletableFuture<String> work) {
        return work.thenAccept(it -> shop.heard("ana", name, it));
      }
      static java.util.concurrent.CompletableFuture<String> timed(
          TaskContext context, java.util.concurrent.Callable<String> work) {
        return context.blocking(work);
      }
      static java.util.concurrent.CompletableFuture<String> send(
          TaskContext context, SHOP shop, String body) {
        return context.blocking(() -> shop.work("ana", "sent", body, body));
      }
      @Task static java.util.concurrent.CompletableFuture<Void> buy(TaskContext context) {
        SHOP shop = context.service(SHOP.class);
        List<java.util.concurrent.CompletableFuture<Void>> all = new ArrayList<>();
        %s
        return java.util.concurrent.CompletableFuture.allOf(
                all.toArray(java.util.concurrent.CompletableFuture[]::new))
            .thenCompose(_ -> context.blocking(() -> shop.work("ana", "last")))
            .thenRun(() -> shop.end("ana"));
      }
      """
          .replace("SHOP", Workshop.class.getName());
  private static final String SCREEN =
      "all.add(hear(shop, \"screen\", context.blocking(() -> shop.work(\"ana\", \"screen\"))));\n";
  private static final String CHARGE = SCREEN.replace("screen", "charge");

  /** A helper in a class of its own, given the type of what goes with each name. */
  private static final String COURIER =
      """
      class Courier {
        static java.util.concurrent.CompletableFuture<String> send(
            TaskContext context, SHOP shop, String name, %s extra) {
          return context.blocking(() -> shop.work("ana", name, extra, 0));
        }
      }
      """
          .replace("SHOP", Workshop.class.getName());

  private static final String WRAPPING = "/* the helper wraps its work */";
  private static final String TEXT_OF_A_SET = "String.join(\",\", shop.setOf(\"a\", \"b\", \"c\"))";

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final Workshop shop = new Workshop();

  @Test
  void oneWhoseWorkWasDroppedIsListedWithBothPlacesAndEndsUnderItsOwnBuild() {
    deploy(SCREEN + CHARGE, CHARGE + SCREEN.replace("screen", "audit"));

    assertThat(stuck())
        .singleElement()
        .matches(it -> it.reason().contains("work 1 of 3 in Buyer.buy, where this build has"));
    start(SCREEN + CHARGE);
    assertEnded();
  }

  @Test
  void workInThePlaceOfAReadIsNotToldItsAnswerEvenForAMoment() {
    deploy("all.add(context.sleep(Duration.ofMillis(1)).thenRun(() -> {}));", SCREEN);

    assertThat(stuck()).hasSize(1);
    assertThat(shop.misheard).isEmpty();
  }

  @Test
  void workMayBeMendedAsLaterWorkIsAddedIfAnotherPieceStaysBetween() {
    String later = "if (all.isEmpty()) { context.blocking(() -> 1); }";

    deploy(SCREEN + CHARGE, SCREEN.replace("\"screen\")", "\"screen\", 2)") + CHARGE + later);

    assertEnded();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "shop.token()",
        "\"Bearer \" + shop.token().trim() + context.key()",
        "shop.token().concat(item)",
        "List.of(shop.token())",
        "List.of(shop.token()).contains(\"token 0\")",
        "System.nanoTime()"
      })
  void workMayCaptureWhatChangesOutside(String read) {
    String loop = loop("var setting = %s;".formatted(read), "item, setting");

    deploy(loop, loop);

    assertEnded();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          String name = item + shop.token().substring(0, 0);                  | name
          String name = "a"; name = item; String last = name;                 | last
          String name = item.equals("a") ? "a" : item.equals("b") ? "b" : "c"; | name
          Basket basket = new Basket(); basket.item = item;                   | basket.item
          var entry = Map.entry(item, 1);                                     | entry.getKey()
          var names = Arrays.asList(""); names.set(0, item);                  | names.get(0)
          var uri = java.net.URI.create(item);                                | uri.getPath()
          var call = new Call(shop, item);                                    | call.name()
          """)
  void piecesOfALoopAreToldApartByWhatTheyCapture(String made, String name) {
    deploy(loop(made, name), loop(made, name));

    assertEnded();
  }

  @Test
  void andSoIsWorkThatIsAClassOfItsOwn() {
    String loop =
        loop("", "item").replace("() -> shop.work(\"ana\", item)", "new Call(shop, item)");

    deploy(loop, loop);

    assertEnded();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Collections.nCopies(Integer.MAX_VALUE, item)",
        "\"-\".repeat(200_000) + item",
        "List.of(shop.setOf(\"x\".repeat(50_000), \"y\".repeat(10_000), \"z\"), item)",
        "List.of(shop.setOf(java.util.stream.IntStream.range(0, 5000).mapToObj(it -> \"n\" + it).toArray(String[]::new)), item)"
      })
  void everyRunReadsTheSameSmallPartOfALargeValue(String large) {
    String loop =
        loop(
            "Parcel parcel = new Parcel(item); var large = %s;".formatted(large),
            "parcel.item, large");

    deploy(loop, loop);

    assertEnded();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"store", "Collections.unmodifiableMap(store)", "store.keySet()", "List.of(store)"})
  void aCollectionThatMayStandForAnOutsideStoreIsNotRead(String captured) {
    String store =
        """
        Map<String, String> store = new AbstractMap<>() {
          public Set<Map.Entry<String, String>> entrySet() {
            shop.heard("ana", "the loop", "a scan");
            return Set.of();
          }
        };
        var view = %s;
        """
            .formatted(captured);
    String loop = loop(store, "item, view");

    deploy(loop, loop);

    assertEnded();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        TEXT_OF_A_SET,
        "new ArrayList<>(shop.setOf(\"a\", \"b\", \"c\"))",
        "shop.token().hashCode() * 1000",
        "all.isEmpty() ? shop.token() : \"none\"",
        "new Call(shop, shop.token())"
      })
  void aLonePieceMayCaptureOtherValues(String value) {
    String work =
        "var value = %s;\n".formatted(value)
            + SCREEN.replace("\"screen\")", "\"screen\", value)")
            + "all.add(all.get(0).thenCompose(_ -> timed(context, () -> shop.work(\"ana\", \"next\", value))).thenRun(() -> {}));";

    deploy(work, work);

    assertEnded();
  }

  /** In each, only the first turn is logged, and the next run starts with another item. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "var turn = DONE; for (String item : items) { turn = turn.thenCompose(_ -> TURN); } all.add(turn);",
        "int i = 0; do { String item = items.get(i); all.add(TURN); } while (++i < 1);",
        "items.stream().limit(1).forEach(item -> all.add(TURN));",
        "java.util.function.Function<String, java.util.concurrent.CompletableFuture<Void>> turn = item -> TURN;"
            + " all.add(DONE.thenApply(_ -> items.get(0)).thenCompose(turn).thenApply(_ -> items.get(1)).thenCompose(turn));",
        "String item = items.get(0), next = items.get(1);"
            + " all.add(TURN.thenRun(() -> context.blocking(() -> shop.work(\"ana\", next))));",
        "String item = items.get(0); all.add(TURN.thenCompose(_ -> buy(context)));",
        "class Again { static void go(TaskContext it) { buy(it); } }"
            + " String item = items.get(0); all.add(TURN.thenRun(() -> Again.go(context)));"
      })
  void aPieceWhoseCodeMayComeAgainIsNotLone(String turns) {
    String turn =
        """
        hear(shop, item, context.blocking(() -> shop.work("ana", item)))
            .thenCompose(_ -> context.blocking(() -> shop.work("ana", "last", 1))).thenRun(() -> {})
        """;
    String work =
        "var items = new ArrayList<>(shop.setOf(\"a\", \"b\", \"c\"));"
            + turns
                .replace("TURN", turn)
                .replace("DONE", "java.util.concurrent.CompletableFuture.allOf()");

    deploy(work, work);

    assertThat(shop.misheard).isEmpty();
    assertThat(stuck()).singleElement().matches(it -> it.reason().contains("other values"));
  }

  @Test
  void aHelperMayComeToWrapItsWork() {
    String work = SCREEN.replace("context.blocking(", "timed(context, ");

    deploy(work, work + WRAPPING);

    assertEnded();
  }

  @Test
  void andMayCeaseTo() {
    String work = SCREEN.replace("context.blocking(", "timed(context, ");

    deploy(work + WRAPPING, work);

    assertEnded();
  }

  @Test
  void aHelpersOnlyPieceMayCaptureOtherValues() {
    String work =
        "all.add(hear(shop, \"sent\", send(context, shop, %s)));".formatted(TEXT_OF_A_SET);

    deploy(work, work);

    assertEnded();
  }

  @Test
  void aValueMayBeMadeOutsideItsWork() {
    String values = "String who = context.key(), item = all.toString();";

    deploy(
        values + SCREEN.replace("\"screen\")", "\"screen\", item + who)"),
        values + "String body = item + who;" + SCREEN.replace("\"screen\")", "\"screen\", body)"));

    assertEnded();
  }

  @Test
  @ExpectedToFail("E11503")
  void aTextOfEachTurnMayChangeItsOrder() {
    String loop = loop("String body = item + %s;".formatted(TEXT_OF_A_SET), "item, body");

    deploy(loop, loop);

    assertEnded();
  }

  @Test
  @ExpectedToFail("E11504")
  void aHelpersLastPieceMayBeMendedAsAnotherIsAdded() {
    String helper =
        "class Own { static void go(TaskContext context, %s shop) { %%s } } Own.go(context, shop);"
            .formatted(Workshop.class.getName());
    String piece = "context.blocking(() -> shop.work(\"ana\", \"screen\"));";

    deploy(
        helper.formatted(piece),
        helper.formatted(
            piece.replace("\")", "\", 2)") + "if (shop == null) { context.blocking(() -> 1); }"));

    assertEnded();
  }

  @Test
  void aCapturedConstantOrVariantMayBeRenamed() {
    String loop = loop("Object[] won = {Tier.GOLD, new Cup()};", "item, won");

    deploy(loop, loop.replace("GOLD", "GILT").replace("Cup", "Bowl"));

    assertEnded();
  }

  @Test
  void aCapturedRecordMayGainAComponent() {
    String loop = loop("record Line(String item) {} Line line = new Line(item);", "line.item()");

    deploy(
        loop,
        loop.replace("Line(String", "Line(long tax, String").replace("Line(item", "Line(5, item"));

    assertEnded();
  }

  @Test
  @ExpectedToFail("A10601")
  void otherWorkInTheVerySamePlaceIsNoEdit() {
    deploy(SCREEN, CHARGE);

    assertThat(shop.misheard).isEmpty();
  }

  /** Each is made anew for its item, and {@code name} gets that out of it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Parcel parcel = new Parcel(item);                                        | parcel.item
          class Bean { String it; } var bean = new Bean(); bean.it = item;         | bean.it
          var box = List.of(new Parcel(item));                                     | box.get(0).item
          var batch = Collections.synchronizedList(List.of(item));                 | batch.get(0)
          var batch = Collections.unmodifiableList(new ArrayList<>(List.of(item))); | batch.get(0)
          var map = Collections.unmodifiableMap(new TreeMap<>(Map.of(1, item)));   | map.get(1)
          """)
  void piecesThatDifferOnlyInAnObjectOrBehindAWrapperAreToldApart(String made, String name) {
    deploy(loop(made, name), loop(made, name));

    assertEnded();
  }

  @Test
  void alsoIfOnlyTheFirstOfThemIsLogged() {
    String work =
        """
        var turn = java.util.concurrent.CompletableFuture.allOf();
        for (String item : shop.setOf("a", "b", "c")) {
          Parcel parcel = new Parcel(item);
          turn = turn.thenCompose(_ -> hear(shop, item, context.blocking(() -> shop.work("ana", parcel.item))))
              .thenCompose(_ -> context.blocking(() -> shop.work("ana", "last", 1))).thenRun(() -> {});
        }
        all.add(turn);
        """;

    deploy(work, work);

    assertThat(shop.misheard).isEmpty();
    assertThat(stuck()).singleElement().matches(it -> it.reason().contains("other values"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        TEXT_OF_A_SET,
        "shop.token().hashCode() * 1000",
        "new Parcel(shop.token())",
        "Collections.synchronizedList(new ArrayList<>(List.of(shop.token())))"
      })
  void whatAllPiecesOfALoopShareMayDiffer(String value) {
    String shared = "var shared = %s;".formatted(value);
    String work =
        shared
            + loop("", "item, shared")
            + "for (String item : shop.setOf(\"d\", \"e\")) {"
            + " all.add(hear(shop, item, Courier.send(context, shop, item, shared))); }";
    String typed = work.replace(shared, shared + COURIER.formatted(typeOf(value)));

    deploy(typed, typed);

    assertEnded();
  }

  @Test
  void butNotATextFromWhichAnIndexPicks() {
    String work =
        "String names = %s;".formatted(TEXT_OF_A_SET)
            + """
            for (int i = 0; i < 3; i++) {
              int at = i;
              all.add(hear(shop, names.split(",")[at], context.blocking(() -> shop.work("ana", names.split(",")[at]))));
            }
            """;

    deploy(work, work);

    assertThat(shop.misheard).isEmpty();
    assertThat(stuck()).hasSize(1);
  }

  @Test
  void anObjectOfALoopMayCountItsUses() {
    String loop =
        loop(
            "class Port { final String name; int uses; Port(String it) { name = it; } }"
                + " Port port = new Port(item); port.uses = shop.token().hashCode();",
            "port.name");

    deploy(loop, loop);

    assertEnded();
  }

  @Test
  void andMayHoldTheClientOfAService() {
    String loop =
        loop(
            "record Job(Object client, String item) {} Job job = new Job(shop.client(), item);",
            "job.item()");

    deploy(loop, loop);

    assertEnded();
  }

  @Test
  void aHelperInALoopMayBeGivenAToken() {
    String work =
        COURIER.formatted("String")
            + "for (String item : shop.setOf(\"a\", \"b\", \"c\")) {"
            + " all.add(hear(shop, item, Courier.send(context, shop, item, shop.token()))); }";

    deploy(work, work);

    assertEnded();
  }

  /** In each the first item is logged, and another takes its place. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "all.add(SEND.thenCompose(_ -> Courier.send(context, shop, \"last\", \"\")).thenRun(() -> {}));",
        "interface Way { java.util.concurrent.CompletableFuture<String> go(TaskContext it); }"
            + " class Second implements Way { public java.util.concurrent.CompletableFuture<String> go(TaskContext it)"
            + " { return Courier.send(it, shop, \"last\", \"\"); } }"
            + " Way way = new Second(); all.add(SEND.thenCompose(_ -> way.go(context)).thenRun(() -> {}));",
        "class Chain { static java.util.concurrent.CompletableFuture<Void> on(TaskContext context, SHOP shop, String item) {"
            + " return SEND.thenCompose(_ -> on(context, shop, \"last\")); } }"
            + " all.add(Chain.on(context, shop, item));"
      })
  void aHelpersPieceThatMayComeAgainKeepsItsValues(String turns) {
    String work =
        COURIER.formatted("String")
            + "String item = shop.setOf(\"a\", \"b\", \"c\").iterator().next();"
            + turns
                .replace("SEND", "hear(shop, item, Courier.send(context, shop, item, \"\"))")
                .replace("SHOP", Workshop.class.getName());

    deploy(work, work);

    assertThat(shop.misheard).isEmpty();
    assertThat(stuck()).singleElement().matches(it -> it.reason().contains("other values"));
  }

  @Test
  void andSoDoesOneThatABuildGivesSomethingElse() {
    String work =
        COURIER.formatted("String")
            + "all.add(hear(shop, \"screen\", Courier.send(context, shop, \"screen\", \"\")));";

    deploy(work, work.replace("screen", "charge"));

    assertThat(shop.misheard).isEmpty();
    assertThat(stuck()).hasSize(1);
  }

  private static String typeOf(String value) {
    return value.equals(TEXT_OF_A_SET) ? "String" : value.endsWith("1000") ? "int" : "Object";
  }

  private static String loop(String made, String arguments) {
    return """
        for (String item : shop.setOf("a", "b", "c")) {
          %s
          all.add(hear(shop, item, context.blocking(() -> shop.work("ana", %s))));
        }
        """
        .formatted(made, arguments);
  }

  private void deploy(String before, String after) {
    shop.away.add("ana last");
    start(before);
    scenario.settled(
        scenario.inWest, CompiledActors.request(type(before), "ana", "buy", new Output()));
    String first = shop.setOf("a", "b", "c").iterator().next();
    while (first.equals(shop.setOf("a", "b", "c").iterator().next())) {
      shop.starts++;
    }
    scenario.cluster.nodes().forEach(SimNode::crash);
    shop.away.clear();
    start(after);
  }

  private void start(String work) {
    scenario.deploy(
        new Catalog(List.of(type(work)), List.of(), Services.NONE.with(Workshop.class, shop)));
    scenario.world.runForMs(90_000);
  }

  private void assertEnded() {
    assertThat(stuck()).isEmpty();
    assertThat(shop.ended).containsExactly("ana");
    assertThat(shop.misheard).isEmpty();
  }

  private List<StuckTask> stuck() {
    return scenario.west.nodes().getFirst().stuckTasks();
  }

  private static ActorType<?> type(String work) {
    String members =
        work.contains("GILT")
            ? BUYER
                .replace("GOLD", "@RenamedFrom(\"GOLD\") GILT")
                .replace("record Cup", "@RenamedFrom(\"Cup\") record Bowl")
            : BUYER;
    if (work.contains(WRAPPING)) {
      members = members.replace("blocking(work)", "blocking(() -> work.call().trim())");
    }
    return CompiledActors.type("Buyer", Instances.SINGLE, members.formatted(work));
  }
}
