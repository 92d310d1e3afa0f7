package dev.tern.testkit.simulation;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The source of a task, as a row of stages whose work is done at a {@link Workshop}. */
record DrawnTask(String name, List<Stage> stages) {
  /** What the tasks of one actor share. */
  static final String MEMBERS =
      """
      @Update void pay() {}
      record Order(String item, Set<String> extras) {}
      static java.util.concurrent.CompletableFuture<String> byName(TaskContext context, SHOP shop, String name) {
        String who = context.key();
        return context.blocking(() -> shop.work(who, name));
      }
      static java.util.concurrent.CompletableFuture<String> wrapped(TaskContext context, java.util.function.Supplier<String> work) {
        return context.blocking(() -> work.get());
      }
      """
          .replace("SHOP", Workshop.class.getName());

  /** How a stage asks for its work. Each has WORK, which calls the workshop for NAME. */
  enum Style {
    LAMBDA("context.blocking(() -> WORK)"),
    WITH_TOKEN("context.blocking(() -> WORK + token.substring(0, 0))"),
    RETRIED(
        "context.blocking(Retry.attempts(9999).pausing(Duration.ofSeconds(1), Duration.ofSeconds(30)), () -> WORK)"),
    WRAPPED("wrapped(context, () -> WORK)"),
    ANONYMOUS(
        "context.blocking(new java.util.concurrent.Callable<String>() { public String call() { return WORK; } })"),
    BY_NAME("byName(context, shop, NAME)");

    private final String source;

    Style(String source) {
      this.source = source;
    }
  }

  enum Kind {
    ONE,
    BRANCH,
    LOOP_TOGETHER,
    LOOP_OF_RECORDS,
    LOOP_IN_TURN,
    SLEEP,
    UPDATE
  }

  enum Edit {
    NONE,
    MOVE,
    MEND,
    APPEND,
    DROP,
    INSERT,
    SWAP;

    boolean isHarmless() {
      return compareTo(APPEND) <= 0;
    }
  }

  record Stage(String name, Kind kind, Style style, boolean isMended, boolean isMoved) {
    static Stage draw(String name, SplittableRandom random) {
      Kind kind = random.nextBoolean() ? Kind.ONE : oneOf(Kind.values(), random);
      return new Stage(name, kind, oneOf(Style.values(), random), false, false);
    }

    List<String> pieces() {
      return switch (kind) {
        case ONE, BRANCH -> List.of(name);
        case SLEEP, UPDATE -> List.of();
        default -> List.of(name + "x", name + "y", name + "z");
      };
    }

    String source() {
      String set = pieces().stream().map(Stage::quoted).collect(joining(", ", "shop.setOf(", ")"));
      String start = "{ var all = java.util.concurrent.CompletableFuture.allOf();\n";
      String together =
          "all = java.util.concurrent.CompletableFuture.allOf(all, %s); }\nreturn all; }";
      return switch (kind) {
        case ONE -> "{ return %s; }".formatted(ask(quoted(name)));
        case BRANCH ->
            "{ if (who.isEmpty()) { return %s; }\nreturn %s; }"
                .formatted(ask(quoted("not " + name)), ask(quoted(name)));
        case LOOP_TOGETHER ->
            start + "for (String item : %s) {\n".formatted(set) + together.formatted(ask("item"));
        case LOOP_OF_RECORDS ->
            start
                + "for (String item : %1$s) { Order order = new Order(item, %1$s);\n".formatted(set)
                + together.formatted(ask("order.item()"));
        case LOOP_IN_TURN ->
            start
                + "for (String item : %s) {\nall = all.thenCompose(_ -> %s); }\nreturn all; }"
                    .formatted(set, ask("item"));
        case SLEEP -> "{ return context.sleep(Duration.ofSeconds(90)).thenAccept(_ -> {}); }";
        case UPDATE -> "{ return DrawnRef.of(context, who).pay(); }";
      };
    }

    private String ask(String piece) {
      // No two loops have the same code, so that to mend one makes it like no other.
      String work =
          "shop.work(who, NAME, %s%s)"
              .formatted(quoted(name), isMended ? ", who.length(), token" : "");
      return (style.source.replace("WORK", work) + "\n.thenAccept(it -> shop.heard(who, NAME, it))")
          .replace("NAME", piece);
    }

    private static String quoted(String text) {
      return '"' + text + '"';
    }
  }

  static DrawnTask draw(String name, SplittableRandom random) {
    return new DrawnTask(
        name,
        IntStream.range(0, random.nextInt(2, 6))
            .mapToObj(i -> Stage.draw("s" + i, random))
            .toList());
  }

  static <T> T oneOf(T[] choices, SplittableRandom random) {
    return choices[random.nextInt(choices.length)];
  }

  DrawnTask after(Edit edit, SplittableRandom random) {
    List<Stage> edited = new ArrayList<>(stages);
    int at = random.nextInt(stages.size());
    Stage it = stages.get(at);
    switch (edit) {
      case NONE -> {}
      case MOVE -> edited.set(at, new Stage(it.name, it.kind, it.style, false, true));
      case MEND -> edited.set(at, new Stage(it.name, it.kind, it.style, true, false));
      case APPEND -> edited.add(Stage.draw("new", random));
      case DROP -> edited.remove(at);
      case INSERT -> edited.add(at, Stage.draw("new", random));
      case SWAP -> Collections.swap(edited, at, (at + 1) % stages.size());
    }
    return new DrawnTask(name, edited);
  }

  List<String> pieces() {
    return stages.stream().flatMap(it -> it.pieces().stream()).toList();
  }

  /** Such a task makes other calls once its set has another order, whatever its build. */
  boolean restsOnOrderOfASet() {
    return stages.stream().anyMatch(it -> it.kind == Kind.LOOP_IN_TURN);
  }

  String source() {
    String head =
        "static java.util.concurrent.CompletableFuture<Void> %s(TaskContext context) {\n"
            + "var shop = context.service("
            + Workshop.class.getName()
            + ".class);\n"
            + "String who = context.key();\nString token = shop.token();\n";
    String chain =
        stages.stream()
            .map(it -> it.isMoved ? name + it.name + "(context)" : it.source())
            .collect(joining(")\n.thenCompose(_ -> ", ".thenCompose(_ -> ", ")\n"));
    Stream<String> helpers =
        stages.stream()
            .filter(Stage::isMoved)
            .map(it -> head.formatted(name + it.name) + it.source() + "}\n");
    return helpers.collect(joining())
        + "@Task "
        + head.formatted(name)
        + "return DrawnRef.of(context, who).pay()\n"
        + chain
        + ".thenRun(() -> shop.end(who)); }\n";
  }
}
