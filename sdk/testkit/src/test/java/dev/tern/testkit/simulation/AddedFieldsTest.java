package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.PlainValues;
import dev.tern.core.schema.Schema;
import dev.tern.core.schema.SchemaHistory;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What was stored without a field is read with the initial value that the field had when it was
 * added. Text before {@code ::} annotates the actor's class.
 */
final class AddedFieldsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int gems = 5;   | int gems = -5;
          int gems;       | long gems = 1;
          double luck = -.5; | double luck = .5;
          String title;   | String title = "null";
          int[] runes;    | int[] runes = {1};
          static final int START = 1; int gems = START; | static final int START = 2; int gems = START;
          enum R { A, B } R r = R.A; | enum R { A, B } R r = R.B;
          int gems = 2 * 3; | int gems = 2 + 3;
          record Cap(Integer most) {} Cap cap = new Cap(null); | record Cap(Integer most) {} Cap cap = new Cap(0);
          int[] runes = {1}; | int[] runes = {2};
          int gems = Integer.MAX_VALUE; | int gems = Byte.MAX_VALUE;
          Duration rest = Duration.ofDays(1); | Duration rest = Duration.ofHours(1);
          static final Duration D = Duration.ofDays(1); Duration rest = D; | static final Duration D = Duration.ofDays(2); Duration rest = D;
          interface Start { int N = 1; } interface Late extends Start {} int gems = Late.N; | interface Start { int N = 2; } interface Late extends Start {} int gems = Late.N;
          static int start() { return 1; } int gems = start(); | static int start() { return 2; } int gems = start();
          int gems; { gems = 1; } | int gems; { gems = 2; }
          int gems; public Hero() { this.gems = 1; } | int gems; public Hero() { this.gems = 2; }
          List<Long> days = new ArrayList<>(); | List<Long> days = new ArrayList<>(); { days.add(1L); }
          record Pet(int age) {} Pet pet = new Pet(1); | record Pet(int age) {} Pet pet = new Pet(2);
          static class Pet { int age = 1; } Pet pet = new Pet(); | static class Pet { int age = 2; } Pet pet = new Pet();
          static class Pet { int age = 1; } List<Pet> pets = List.of(new Pet()); | static class Pet { int age = 2; } List<Pet> pets = List.of(new Pet());
          enum R { A } List<R> all = List.of(R.values()); | enum R { A, B } List<R> all = List.of(R.values());
          final List<Long> days = new ArrayList<>(List.of(1L)); | final List<Long> days = new ArrayList<>();
          record Price(int cents) { Price { cents *= 100; } public int cents() { return cents / 100; } } Price p = new Price(7); | record Price(int cents) { Price { cents *= 100; } public int cents() { return cents / 100; } } Price p;
          """)
  void whateverALaterBuildStartsItAs(String added, String changed) {
    String first = added + " long later;";
    String last = changed + " long later;";
    String asAdded = shown(hero(first), newState(""), SchemaHistory.NONE);

    assertThat(shown(hero(last), newState(""), after("", added, first, last))).isEqualTo(asAdded);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # The first build stores the state, and the last one reads it.
          int a; | int a; int b = 5; | int a; @RenamedFrom("b") long c = 6; | {a=0, c=5}
          static class P { int x; } Map<Long, List<P>> m = new LinkedHashMap<>(Map.of(1L, List.of(new P()))); | static class P { int x, y = 5; } Map<Long, List<P>> m; | static class Q { int x, y = 6; } Map<Long, List<Q>> m; | {m={1=[{x=0, y=5}]}}
          static class P {} P a = new P(), b = new P(); | static class P { int y = 5; } P a, b; | @Dropped("a") :: static class P { int y = 6; } P b; | {b={y=5}}
          static class P {} P a = new P(), b = new P(); | static class P { int y = 5; } P a, b; | static class P { int y = 6; } static class Q { int y = 7; } P a; Q b; | {a={y=5}, b={y=5}}
          static class P { P next; } P a = new P(); { a.next = new P(); } | static class P { P next; int y = 5; } P a; | static class P { P next; int y; } P a; | {a={y=5, next={y=5, next=null}}}
          static class P {} P a = new P(), b = a; | static class P { int[] y = {5}; } P a, b; | static class P { int[] y; } P a, b; | {a={y=[5]}, b={y=[5]}}
          int a; | int a; static class P { int x = 1; } P p = new P(); | int a; static class P { int x = 2, y = 3; } P p; | {a=0, p={x=1, y=3}}
          record R(int x) {} R r = new R(1); | record R(int x, List<Long> y) {} R r; | record R(int x, @org.jspecify.annotations.Nullable List<Long> y) {} R r; | {r={x=1, y=[]}}
          int a = 1; | int a = 2, b = 2; | int a = 3, b = 3; | {a=1, b=2}
          """)
  void whereverItLies(String first, String second, String third, String shown) {
    assertThat(shown(hero(third), newState(first), after(first, second, third))).isEqualTo(shown);
  }

  @Test
  void aValueThatDiffersEachTimeIsOnlyFrozen() {
    String random = "static long draw() { return new Random().nextLong(); } long luck = draw();";
    SchemaHistory history = after("", random);

    assertThat(shown(hero(random), newState(""), history))
        .isEqualTo(shown(hero(random), newState(""), history.withValuesOf(List.of(hero(random)))));
  }

  @Test
  void theBuildBeforeADropStillReadsIt() {
    SchemaHistory history = after("", "int gems = 5;", "int gems = 6;", "@Dropped(\"gems\") ::");

    assertThat(shown(hero("int gems = 6;"), newState(""), history)).isEqualTo("{gems=5}");
  }

  @Test
  void classesThatAreReadDifferentlyCannotBecomeOne() {
    String two = "static class P { %s } static class Q { %s } P a; Q b;";
    SchemaHistory history = after(two.formatted("", ""), two.formatted("int y = 1;", "int y = 2;"));

    assertThat(history.objection(schema("static class P { int y; } P a, b;")))
        .contains("P.y", "two different initial values");
  }

  @Test
  void aRestoreBringsTheValues() {
    SchemaHistory backup = after("", "int gems = 5;");
    SchemaHistory fresh = after("int gems = 6;");

    assertThat(fresh.objectionToRestoring(backup)).isEmpty();
    assertThat(shown(hero("int gems = 6;"), newState(""), fresh.afterRestoring(backup)))
        .isEqualTo("{gems=5}");
    assertThat(after("", "int gems = 6;").objectionToRestoring(backup))
        .contains("Hero.gems", "two different initial values");
  }

  @Test
  void whatABackupNeverHadIsMadeAfterTheRestore() {
    SchemaHistory restored =
        after("int gems = 5;")
            .afterRestoring(after(""))
            .withValuesOf(List.of(hero("int gems = 5;")));

    assertThat(shown(hero("int gems = 6;"), newState(""), restored)).isEqualTo("{gems=5}");
  }

  @Test
  void aFieldThatTheLastReleaseOnlyNamedIsFrozenByTheNextBuild() {
    String source = "static class P { int x; %s } List<P> all = new ArrayList<>(List.of(new P()));";
    SchemaHistory old = onlyNamed();

    SchemaHistory history =
        then(old, source.formatted("int y = 5;"), source.formatted("int y = 6;"));

    assertThat(history.deployed()).hasSize(3);
    assertThat(shown(hero(source.formatted("int y = 6;")), newState(source.formatted("")), history))
        .isEqualTo("{all=[{x=0, y=5}]}");
  }

  @Test
  void suchAFieldIsNotMigratedUntilThen() {
    String source = "static class P { int x; %s } List<P> all;";
    String declaring = source.formatted("int y = 5;");
    String migrating =
        source.formatted("long z; @MigratedFrom(\"y\") static long z(int y) { return y; }");

    assertThat(
            List.of(
                onlyNamed().objection(schema(migrating)),
                onlyNamed().withoutSecret().objection(schema(migrating)),
                after(migrating).objectionToRestoring(onlyNamed()),
                after(declaring, migrating).objectionToRestoring(onlyNamed())))
        .allMatch(it -> it.contains("P.y") && it.contains("still declares it"));
    assertThat(then(onlyNamed(), declaring).withoutSecret().objection(schema(migrating))).isEmpty();
    assertThat(then(onlyNamed(), declaring, migrating).objectionToRestoring(onlyNamed())).isEmpty();
  }

  @Test
  void aBackupFromBeforeAnOldFieldDoesNotStopTheNextBuild() {
    String migrating = "long z = 1; @MigratedFrom(\"y\") static long z(int y) { return y; }";
    String later = migrating + " int gems = 5;";

    SchemaHistory history = then(after(migrating).afterRestoring(after("")), later);

    assertThat(shown(hero(later), newState(""), history)).isEqualTo("{gems=5, z=1}");
  }

  @Test
  void whatLacksAValueThatCannotBeMadeAfterARestoreWaitsForAMendedBuild() {
    String first = "int[] a = {1};";
    String sharing = first + " int[] b = a;";
    String mended = first + " int[] b;";

    SchemaHistory restored =
        after(sharing).afterRestoring(after(first)).withValuesOf(List.of(hero(sharing)), _ -> {});

    assertThatThrownBy(() -> shown(hero(sharing), newState(first), restored))
        .hasMessageContaining("Hero.b was added later");
    assertThat(shown(hero(sharing), newState(sharing), restored)).isEqualTo("{a=[1], b=[1]}");
    assertThat(shown(hero(mended), newState(first), then(restored, mended)))
        .isEqualTo("{a=[1], b=null}");
  }

  @Test
  void aBuildThatWasNeverDeployedReadsABackupWholeOrNotAtAll() {
    String first = "int y = 4;";
    String later = "int gems = 5; long z; @MigratedFrom(\"y\") static long z(int y) { return y; }";

    SchemaHistory history = after(first).readBy(hero(later), schema(later));

    assertThat(history.addedFields().valuesFor(hero(later))).isNotNull();
    assertThat(shown(hero(later), newState(first), history)).isEqualTo("{gems=5, z=4}");
    assertThatThrownBy(() -> after(first).readBy(hero(""), schema("")))
        .hasMessageContaining("lacks the field Hero.y");
  }

  @Test
  void aClientIsNotShownTheValue() {
    SchemaHistory shown = after("", "int gems = 5;").withoutSecret();

    assertThat(shown(hero("int gems = 6;"), newState(""), shown)).isEqualTo("{gems=6}");
  }

  @Test
  void aLargeArrayOfZerosIsTakenButNoLargeValue() {
    String noise =
        "static byte[] noise() { byte[] all = new byte[300_000]; new Random(1).nextBytes(all); return all; } byte[] map = noise();";

    assertThat(after("", "long[] map = new long[500_000];").deployed()).hasSize(2);
    assertThatThrownBy(() -> after("", noise)).hasMessageContainingAll("Hero.map", "in an update");
  }

  /** Disk format 5 recorded these bytes for two builds, the second of which added {@code y = 5}. */
  private static SchemaHistory onlyNamed() {
    return SchemaHistory.read(
        new Input(
            HexFormat.of()
                .parseHex(
                    "630201044865726f0000044865726f000103616c6c06050107636c61737320500002017800051263666364323038342d393564352d33356566017900051265346461336237662d626263652d333334351232363765643238632d646230352d3364613000d61656d33c5344370255f6c47907a17e97d61656d33c5344370a0255f6c47907a17e970000000000000001d61656d33c5344370000000000000002bb1ad57319b89cd80103502e79")));
  }

  static SchemaHistory after(String... builds) {
    return then(SchemaHistory.NONE, builds);
  }

  /** By way of its bytes, as a node gets it. */
  static SchemaHistory then(SchemaHistory history, String... builds) {
    for (String build : builds) {
      assertThat(history.objection(schema(build))).isEmpty();
      Output out = new Output();
      history.with(schema(build)).withValuesOf(List.of(hero(build))).write(out);
      history = SchemaHistory.read(new Input(out.toBytes()));
    }
    return history;
  }

  static <A> String shown(ActorType<A> type, byte[] state, SchemaHistory history) {
    Input in = new Input(state);
    in.setAddedValues(history.addedFields().valuesFor(type));
    byte[] whole = written(type, type.readState(in));
    return String.valueOf(PlainValues.read(type.state(), new Input(whole), 0));
  }

  static byte[] newState(String source) {
    return newState(hero(source));
  }

  private static <A> byte[] newState(ActorType<A> type) {
    return written(type, type.create());
  }

  private static <A> byte[] written(ActorType<A> type, A actor) {
    Output out = new Output();
    type.writeState(actor, out);
    return out.toBytes();
  }

  static Schema schema(String source) {
    return Schema.of(List.of(hero(source)));
  }

  static ActorType<?> hero(String source) {
    String[] parts = source.contains("::") ? source.split("::", 2) : new String[] {"", source};
    return CompiledActors.type(parts[0], "Hero", Instances.SINGLE, parts[1]);
  }
}
