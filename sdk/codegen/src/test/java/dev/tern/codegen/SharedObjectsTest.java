package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Links;
import dev.tern.api.spi.codec.UnknownFields;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A mutable object that a state holds twice comes back as one. */
class SharedObjectsTest {
  private static final String TYPES =
      """
      static class Sword { int edge; long[] runes = {1}; }
      static class Rack { final List<Sword> all = new ArrayList<>(); transient List<Sword> view = Collections.unmodifiableList(all); }
      record Gift(Sword sword) {}
      record Copied(List<Sword> all) { Copied { all = new ArrayList<>(all); } }
      """;
  private static final String SHARE_ALL = "@Update void act() { a = b = c = new Sword(); }";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Sword a, b;                                   | a = b = new Sword()                               | a == b
          Sword a, b;                                   | a = new Sword(); b = new Sword()                  | a != b
          Sword a, b;                                   | a = new Sword(); b = new Sword(); b.runes = a.runes | a != b && a.runes == b.runes
          byte[] a, b; String s = "x";                  | a = b = new byte[1]                               | a == b
          List<Sword> a;                                | a = new ArrayList<>(Collections.nCopies(500, new Sword())) | a.get(0) == a.get(499)
          ArrayList<@Nullable String> a; List<String> b; | b = a = new ArrayList<>()                        | a == b
          Map<String, Long> a, b;                       | var m = new HashMap<String, Long>(); a = b = m    | a == b
          Optional<Gift> a; Sword b;                    | a = Optional.of(new Gift(b = new Sword()))        | a.get().sword() == b
          Copied a, b;                                  | a = b = new Copied(List.of())                     | a.all() == b.all()
          Map<Integer, Sword> a; Sword b;               | a = Map.of(9, new Sword(), 1, b = new Sword(), 5, b) | a.get(1) == b && a.get(5) == b && a.get(9) != b
          List<Long> a; final List<Long> b = new ArrayList<>(); | (a = b).add(7L)                           | a == b && b.size() == 1
          List<Sword> a; List<Rack> b;                  | b = List.of(new Rack()); (a = b.get(0).all).add(null) | a == b.get(0).all && b.get(0).view.size() == 1
          List<Long> a, b;                              | a = b = List.of()                                 | a != b
          Set<Long> a, b;                               | a = b = Collections.emptySet()                    | a != b
          enum E { X } static class H { final EnumSet<E> a = EnumSet.noneOf(E.class), b = a; } H h; | h = new H() | h.a == h.b
          """)
  void itComesBackAsItWasHeld(String fields, String act, String look) {
    var hero =
        hero(
            "%s @Update void act() { %s; } @Query boolean look() { return %s; }"
                .formatted(fields, act, look));

    byte[] saved = act(hero);

    assertThat(hero.query(saved, "look")).isEqualTo(true);
    assertThat(hero.rewrite(saved)).isEqualTo(saved);
  }

  /** The bytes are those that disk format 5 holds for this state. */
  @Test
  void aStateThatSharesNothingIsStoredAsItWasBeforeLinks() {
    var hero = hero("Sword a, b; @Update void act() { a = new Sword(); b = new Sword(); }");

    assertThat(HexFormat.of().formatHex(act(hero)))
        .isEqualTo(
            "030c29481003f6d86a050000000011fd040e060201000000000000000c2d821003f6d86a050000000011fd040e06020100000000000000");
  }

  @Test
  void theFirstPlaceMayBeDropped() {
    byte[] saved = act(hero("Sword a, b, c;" + SHARE_ALL));
    var later =
        Compilation.of(
                "@Actor(Instances.SINGLE) @Dropped(\"a\") class Hero { %s %s }"
                    .formatted(
                        TYPES,
                        "Sword b, c; @Update void act() { b.edge++; } @Query int look() { return c.edge; }"))
            .load();

    byte[] twice = later.update(later.update(saved, "act", new Output()), "act", new Output());

    assertThat(later.query(twice, "look")).isEqualTo(2);
    assertThat(couldLoseSomething(later, saved)).isFalse();
  }

  /** It would write that field back as a stale copy. */
  @Test
  void aBuildThatLacksOneOfTheFieldsReadsTheRestButMayNotUpdate() {
    byte[] saved = act(hero("Sword a, b, c;" + SHARE_ALL));
    byte[] apart =
        act(hero("Sword a, b, c; @Update void act() { a = new Sword(); b = c = new Sword(); }"));
    var earlier = hero("Sword b, c; @Query boolean look() { return b == c && b != null; }");

    assertThat(earlier.query(saved, "look")).isEqualTo(true);
    assertThat(couldLoseSomething(earlier, saved)).isTrue();
    assertThat(couldLoseSomething(earlier, apart)).isFalse();
    assertThat(earlier.query(earlier.rewrite(apart), "look")).isEqualTo(true);
  }

  @Test
  void itStaysOneWhereAllOfItsFieldsAreWidenedAlike() {
    String act =
        "@Update void act() { a = b = c = new LinkedHashMap<>(); a.put(1, d = new Sword()); }";
    byte[] saved = act(hero("Map<Integer, Sword> a, b, c; Sword d;" + act));

    var later =
        hero(
            """
            Map<Long, Sword> a, c; Map<Integer, Sword> b; Sword d;
            @Query boolean look() { return a == c && a.get(1L) == d && b.get(1) == d; }
            """);

    assertThat(later.query(saved, "look")).isEqualTo(true);
  }

  @Test
  void twoFinalFieldsCannotShare() {
    var hero =
        hero(
            """
            static class Two { final List<Long> a = new ArrayList<>(), b; Two(boolean one) { b = one ? a : new ArrayList<>(); } }
            static class Pair extends Two { Pair() { super(false); } Pair(boolean one) { super(one); } }
            Pair pair; @Update void act() { pair = new Pair(true); }
            """);

    assertThat(hero.type().alwaysReadsBack()).isFalse();
    assertThatThrownBy(() -> hero.rewrite(act(hero))).hasMessageContaining("two final fields");
  }

  @Test
  void norCanTwoThatHoldAnEnumMap() {
    var hero =
        hero(
            """
            enum E { X }
            static class Pet { final EnumMap<E, Long> buffs = new EnumMap<>(E.class); }
            Pet pet = new Pet(); final EnumMap<E, Long> buffs = pet.buffs; @Update void act() {}
            """);

    assertThat(hero.type().alwaysReadsBack()).isFalse();
    assertThatThrownBy(() -> hero.rewrite(hero.initialState()))
        .hasMessageContaining("two final fields");
  }

  @Test
  void whatIsHeldAsAListAndAsADequeIsNotSaved() {
    var hero =
        hero(
            "List<Long> a; Deque<Long> b; @Update void act() { var l = new LinkedList<Long>(); a = l; b = l; }");

    assertThatThrownBy(() -> act(hero)).hasMessageContaining("would be read back as two");
  }

  @Test
  void damagedLinksAreMalformedOrReadable() {
    var hero =
        hero(
            """
            Sword a; List<Sword> b; List<Rack> c; long[] d;
            @Update void act() { c = List.of(new Rack()); (b = c.get(0).all).add(a = new Sword()); d = a.runes; }
            """);
    byte[] saved = act(hero);
    assertThat(new Input(saved, 1, Integer.BYTES).readInt()).isEqualTo(Links.FIELD.tag());

    for (int i = 0; i < saved.length * 255; i++) {
      byte[] damaged = saved.clone();
      damaged[i / 255] ^= (byte) (1 + i % 255);
      if (catchThrowable(() -> hero.rewrite(damaged)) instanceof Throwable thrown) {
        assertThat(thrown).isInstanceOf(Malformed.class);
      }
    }
  }

  private static Compilation.Loaded<?> hero(String members) {
    return Compilation.ofHero(TYPES + members).load();
  }

  private static byte[] act(Compilation.Loaded<?> hero) {
    return hero.update(hero.initialState(), "act", new Output());
  }

  private static boolean couldLoseSomething(Compilation.Loaded<?> build, byte[] state) {
    Input in = new Input(state);
    Object actor = build.type().readState(in);
    return in.unknownFields() instanceof UnknownFields unknown && unknown.hasNewerWithin(actor);
  }
}
