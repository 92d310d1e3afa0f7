package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlockingCheckTest {
  private static final String HERO =
      """
      @Query long level() { return 1; }
      @Update void join() {}
      @Task static CompletableFuture<Long> quest(TaskContext c) {
        var hero = HeroRef.of(c, "a");
        var level = hero.level();
        %s
      }
      static long nap() { try { Thread.sleep(5); } catch (InterruptedException _) {} return 1; }
      """;

  private static final String WORK =
      """
      @Query long level() { return 1; }
      sealed interface Outcome {}
      record Charge(String id, int[] cents, java.time.Instant at, List<Charge> parts) implements Outcome {}
      record Reply(java.net.URI from) implements Outcome {}
      record Box<T>(T content) {}
      static class Helper {
        <T> Object ask(TaskContext c, java.util.concurrent.Callable<T> any) {
          var asked = c.within(java.time.Duration.ofSeconds(1)).blocking(%s);
          return asked;
        }
      }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          hero.level().join(); return level;                                     | thenCompose
          try { level.get(); } catch (Exception _) {} return level;              | thenCompose
          return level.thenApply(_ -> hero.level().join());                      | thenCompose
          List.of(level).forEach(CompletableFuture::join); return level;         | resultNow()
          nap(); return level;                                                   | remind
          return c.blocking(() -> 1L).thenApply(_ -> nap());                     | remind
          """)
  void aWaitThatTheCompilerCanSeeIsRefused(String body, String remedy) {
    assertThat(Compilation.ofHero(HERO.formatted(body)).complaints())
        .singleElement()
        .asString()
        .contains("would block", remedy);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return hero.join().thenCompose(_ -> level);",
        "return level.thenApply(_ -> Optional.of(level.resultNow()).get());",
        "return c.blocking(() -> nap() + CompletableFuture.supplyAsync(() -> 1L).join());",
        "return c.blocking(Hero::nap);",
        "return level.thenApply(_ -> new long[1].clone()[0]);",
        "return level; } @SuppressWarnings(\"blocking\") @Update void rest() { nap();"
      })
  void whatOnlyLooksLikeOneIsNot(String body) {
    assertThat(Compilation.ofHero(HERO.formatted(body)).complaints()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          () -> new StringBuilder()                       | StringBuilder
          Thread::currentThread                           | Thread
          () -> List.of(new WeakHashMap<String, Long>())      | WeakHashMap
          () -> new Reply(null)                           | URI
          () -> (Outcome) null                            | URI
          () -> new Box<>(new Thread[0])                  | Thread
          """)
  void workWhoseResultNoLogCanHoldIsRefusedInAnyMethod(String work, String flaw) {
    assertThat(Compilation.ofHero(WORK.formatted(work)).complaints())
        .singleElement()
        .asString()
        .contains("log cannot hold", flaw, "record");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "() -> { return null; }",
        "() -> { throw new Rejected(\"no\"); }",
        "() -> new Charge(\"c\", new int[0], null, List.of())",
        "() -> Map.of(java.time.DayOfWeek.MONDAY, new Box<>(Optional.of(1.5)))",
        "any"
      })
  void otherWorkIsNot(String work) {
    assertThat(Compilation.ofHero(WORK.formatted(work)).complaints()).isEmpty();
  }
}
