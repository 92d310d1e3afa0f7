package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Names;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CompileErrorsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          @Update void a(@Added String b) {} | Only an Optional parameter
          @Update void a(@Added Optional<String> b, int c) {} | follows a parameter that is @Added
          @Query @Presence(joined = "a", left = "b") void q(int n) {} @Update void a(int n) {} @Update void b() {} | an @Internal @Update of that name
          Object thing;                                       | Use a primitive or its box
          java.net.URI home;                                    | cannot encode java.net.URI, used by home
          Object[] things;                                      | list an Adapter
          HashMap<String, Long> scores;                       | use LinkedHashMap
          List<? extends Number> scores;                      | Name one exact type
          interface Pet {} Pet pet;                           | use a concrete record or class
          record Box<T>(T content) {} Box<?> box;                | Name one exact type
          record Box<T>(Box<List<T>> a, Box<Set<T>> b) {} Box<Long> box; | only with the same type arguments
          sealed interface Pet {} non-sealed interface Cat extends Pet {} Pet pet; | Make it sealed
          @Dropped("Cat") sealed interface Pet {} record Cat() implements Pet {} Pet pet; | choose another
          Map<DayOfWeek, Long> days = new EnumMap<>(DayOfWeek.class); | declare it as an EnumMap
          private record Pet() {} Pet pet;                    | Make it public, or package-private
          class Pet {} Pet pet;                               | Make the nested class static
          static class Pet extends Random {} Pet pet;         | Keep it in a field instead
          record Pet() {} SortedSet<Pet> pets;                | Make it implement Comparable
          final long[] slots = new long[4];                   | Remove final
          final List<String> names = List.of();               | = new ArrayList<>()
          Map<String, Long> scores = new HashMap<>();         | = new LinkedHashMap<>()
          Map<String, Long> scores = new TreeMap<>();         | give it a sorted type
          Instant born = Instant.now();                       | Set it in an update
          @Intercepts public static class Guard {}            | Make it implement Interceptor
          @Intercepts static class Guard implements Interceptor { public void intercept(Invocation c) {} } | Make it a public class
          Hero(int level) {}                                  | no constructor without parameters
          interface Shop {} Shop shop; Hero(Shop shop) {}     | Make it transient
          @Query void a(UpdateContext c) {}                   | Make it an @Update, or take a Context
          @Task static CompletableFuture<Long> a(UpdateContext c) { return null; } | take a TaskContext
          @OnCreate void a() {} @OnCreate void b() {}         | Keep one, and call the other
          @OnDelete private void a() {}                       | neither private nor static
          @OnDelete void a(Context c) {}                      | at most an UpdateContext
          @OnDelete @Update void a() {}                       | Split it in two
          @OnLoad void a(UpdateContext c) {}                  | use @OnCreate for what should happen once
          int n; @OnLoad void a() { n++; }                    | Set only transient fields
          long n; @OnCreate void a() { n = System.nanoTime(); } | use its now()
          @Update void a() {} @Update void a(int b) {}        | Give each a name of its own
          @Update @Query void a() {}                          | Keep one of
          @Query @dev.tern.api.Survives(dev.tern.api.Survives.Loss.REGION) void a() {} | Mark the class instead
          @Update private void a() {}                         | Remove private
          @Update static void a() {}                          | Remove static
          @Update void a() throws Exception {}                | throw Rejected
          @Update void moveHere() {}                          | Rename the method
          @Update void a(int b, Context c) {}                 | as the first parameter
          @Update CompletableFuture<Long> a() { return null; } | Make it a static @Task
          @Task CompletableFuture<Long> a(TaskContext c) { return null; } | HeroRef.of(context, context.key())
          @Task static CompletableFuture<Long> a() { return null; }       | Give it a TaskContext
          @Task static long a(TaskContext c) { return 0; }                | Return a CompletableFuture
          int n; @Query int a() { return n++; }                           | The query a changes n
          int[] n; @Query void a() { this.n[0] = 1; }                     | The query a changes n
          List<String> n; @Query void a() { n.clear(); }                  | The query a changes n
          int n; @Query void a() { b(); } private void b() { n += 2; }    | The query a changes n
          long n; @Update void a() { n = System.currentTimeMillis(); }    | use its now()
          int n; @Update void a() { n = new Random().nextInt(); }         | use its random()
          @Update String a() { return b(); } String b() { return "" + UUID.randomUUID(); } | use its random()
          Set<String> n; @Update void a() { n = new HashSet<>(); }        | Use LinkedHashSet
          static long n; @Update void a() { n++; }                        | n is static, so it is never saved
          long n; public void a() { n++; }                                | Mark it @Update
          """)
  void aMistakeGetsOneErrorThatSaysHowToMendIt(String members, String advice) {
    assertThat(Compilation.ofHero(members).complaints())
        .singleElement()
        .asString()
        .contains(advice);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "static int n; @Update int a(int n) { return n += 2; }",
        "@Query int a() { return this.b(); } public int b() { return 1; }",
        "@Override public String toString() { return \"hero\"; }",
        "int n; @Query int a(int n) { n++; return n; }",
        "interface Shop {} final transient Shop shop; Hero(Shop shop) { this.shop = shop; }",
        "int n; transient int twice; @OnLoad void a() { twice = 2 * n; }",
        "@Update void a(UpdateContext c, String key) { c.send(HeroRef.to(key).a(key)); }",
        "transient Object cache; @Query void a() { cache = 1; }",
        "String n; @Query String a() { return n.replace('a', 'b'); }",
        "@Update int a(long seed) { return new Random(seed).nextInt(); }",
        "@Update int a() { Set<String> seen = new HashSet<>(); return seen.size(); }",
        "@Update @SuppressWarnings(\"nondeterminism\") void a() { System.nanoTime(); }",
        "@Update void key(String key, int target, int out, int result, int context) {}",
        "@Query int name() { return 0; } @Query int id() { return 0; } @Update void create() {}",
        "record Output(int in, int left, int tag, int depth, int value) {} Output value;",
        "@Task static CompletableFuture<Void> a(TaskContext c) { return HeroRef.of(c, \"\").a(); }"
      })
  void whatOnlyLooksLikeAMistakeCompiles(String members) {
    assertThat(Compilation.ofHero(members).load().type().name()).isEqualTo("Hero");
  }

  @Test
  void anUpdateOutsideAnActorIsReported() {
    assertThat(Compilation.of("class Hero { @Update void a() {} }").complaints())
        .singleElement()
        .asString()
        .contains("Annotate Hero with @Actor");
  }

  @Test
  void anExpiryOfNoTimeIsReported() {
    String hero =
        "@Expires(after = 0, unit = java.time.temporal.ChronoUnit.DAYS) @Actor(Instances.SINGLE) class Hero {}";
    assertThat(Compilation.of(hero).complaints())
        .singleElement()
        .asString()
        .contains("remove @Expires");
  }

  @Test
  void namesThatShareAnIdAreReported() {
    Object[] names = colliding(Names::hash).toArray();
    List<Compilation> compilations =
        List.of(
            Compilation.ofHero("int %s, %s;".formatted(colliding(Field::idOf).toArray())),
            Compilation.ofHero("@Update void %s() {} @Update void %s() {}".formatted(names)),
            Compilation.of(
                "@Actor(Instances.SINGLE) class %s {} @Actor(Instances.MULTI) class %s {}"
                    .formatted(names)));

    assertThat(compilations)
        .allSatisfy(
            each ->
                assertThat(each.complaints())
                    .singleElement()
                    .asString()
                    .containsIgnoringCase("rename the newer one"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          | @OnCreate void hatch() {} | @OnCreate void roar() {} | override the one that is inherited
          @Expires(after = 1, unit = java.time.temporal.ChronoUnit.DAYS) | int age; | int wings; | an @Expires of its own
          """)
  void whatAnActorCannotInheritIsReported(String mark, String beast, String dragon, String advice) {
    assertThat(dragon(mark == null ? "" : mark, beast, dragon).complaints())
        .singleElement()
        .asString()
        .contains(advice);
  }

  @Test
  void anInheritedHookMayBeOverridden() {
    assertThat(dragon("", "@OnLoad void wake() {}", "@OnLoad void wake() {}").complaints())
        .isEmpty();
  }

  private static Compilation dragon(String mark, String beast, String dragon) {
    return Compilation.of(
        "%s @Actor(Instances.SINGLE) class Beast { %s } @Actor(Instances.SINGLE) class Dragon extends Beast { %s }"
            .formatted(mark, beast, dragon));
  }

  private static List<String> colliding(ToIntFunction<String> hash) {
    Map<Integer, String> seen = new HashMap<>();
    for (int i = 0; ; i++) {
      String name = "N" + Integer.toString(i, 36);
      String other = seen.put(hash.applyAsInt(name), name);
      if (other != null) {
        return List.of(other, name);
      }
    }
  }
}
