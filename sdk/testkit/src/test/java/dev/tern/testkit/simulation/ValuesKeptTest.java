package dev.tern.testkit.simulation;

import static dev.tern.testkit.simulation.AddedFieldsTest.after;
import static dev.tern.testkit.simulation.AddedFieldsTest.hero;
import static dev.tern.testkit.simulation.AddedFieldsTest.newState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A later build reads what the first one stored as it was meant, or says that it cannot. */
final class ValuesKeptTest {
  private static final String TYPES =
      """
      static class P { int x; }
      static class Box { final List<P> all = new ArrayList<>(List.of(new P())); List<P> open = all; int n; }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # Each method has its own arguments.
          List<Long> a = List.of(1L, 2L); | List<Long> b, c; @MigratedFrom("a") static List<Long> b(List<Long> a) { a.remove(1L); return a; } @MigratedFrom("a") static List<Long> c(List<Long> a) { a.remove(2L); return a; } | b + " " + c | [2] [1]
          Box a = new Box(); | Box b, c; @MigratedFrom("a") static Box b(Box a) { return a; } @MigratedFrom("a") static Box c(Box a) { a.all.clear(); return a; } | b.all.size() + " " + c.open.size() | 1 0
          List<Long> a = new ArrayList<>(List.of(1L)), b = a; | List<Long> b; long c; @MigratedFrom("a") static long c(List<Long> a) { return a.removeFirst(); } | b + " " + c | [1] 1
          List<Long> a = List.of(1L); | List<Long> b, c; @MigratedFrom("a") static List<Long> b(List<Long> a) { return a; } @MigratedFrom("a") static List<Long> c(List<Long> a) { return a; } | b != c | true
          # What was one object stays one.
          P a = new P(), b = a; | P b; List<P> c; @MigratedFrom("a") static List<P> c(P a) { return List.of(a); } | c.get(0) == b && c.add(b) | true
          P a = new P(); | P b; List<P> c; @MigratedFrom("a") static P b(P a) { return a; } @MigratedFrom("a") static List<P> c(P a) { return List.of(a); } | c.get(0) == b | true
          P a = new P(), b = a; | P[] c; @MigratedFrom({"a", "b"}) static P[] c(P a, P b) { a.x = 4; return new P[] {a, b}; } | c[0] == c[1] && c[1].x == 4 | true
          Box a = new Box(); P b = a.all.get(0); | P b; Box c; @MigratedFrom("a") static Box c(Box a) { a.n = 1; return a; } | c.open == c.all && c.all.get(0) == b && c.n == 1 | true
          int a = 2; | List<P> b; @MigratedFrom("a") static List<P> b(int a) { return Collections.nCopies(a, new P()); } | b.get(0) == b.get(1) | true
          List<Long> a = new ArrayList<>(), b = a; | List<Long> b, c; @MigratedFrom("a") static List<Long> c(List<Long> a) { return a; } | b == c | true
          # A copy that the method makes is one of its own.
          Box a = new Box(); P b = a.all.get(0); | P b; Box c; @MigratedFrom("a") static Box c(Box a) { a.all.set(0, new P()); return a; } | c.all.get(0) != b | true
          # A result is stored as an update's would be.
          int a = 7; | record R(int n) { R { n *= 100; } public int n() { return n / 100; } } R b; @MigratedFrom("a") static R b(int a) { return new R(a); } | b.n() | 7
          long a = 7; | final Set<Long> b = new LinkedHashSet<>(); @MigratedFrom("a") static Set<Long> b(long a) { return new TreeSet<>(Set.of(a, 1L)); } | b | [1, 7]
          long a = 7; | enum E { Z, A } final Map<E, Long> b = new EnumMap<>(E.class); final Set<E> c = EnumSet.noneOf(E.class); @MigratedFrom("a") static Map<E, Long> b(long a) { return Map.of(E.Z, a, E.A, 1L); } @MigratedFrom("a") static Set<E> c(long a) { return Set.of(E.values()); } | b + " " + c | {Z=7, A=1} [Z, A]
          byte a = 1; char b = 66; float c = 2; | String d; @MigratedFrom({"a", "b", "c"}) static String d(byte a, char b, float c) { return "" + a + b + c; } | d | 1B2.0
          # Added fields come from one new object.
          int n; | int n; P a = new P(); final List<P> b = new ArrayList<>(List.of(a)); | a == b.get(0) | true
          int n; | int n; final List<P> b = new ArrayList<>(); List<P> a = b; | a == b | true
          int n; | int n; Box a = new Box(); | a.open == a.all | true
          static class Q {} Q a = new Q(), b = new Q(); | static class Q { P y = new P(), z = y; } Q a, b; | a.y == a.z && a.y != b.y | true
          int n; | int n; static long draw() { return new Random().nextLong(); } long a = draw(), b = a; | a == b | true
          P a = new P(), b = a; | P b = new P(); List<P> c = List.of(b); @MigratedFrom("a") static List<P> c(P a) { return List.of(a); } | c.get(0) == b | true
          # An adapter need not store one element for each key.
          List<Long> a = List.of(1L, 2L); | @Adapters(Hero.A.class) :: static class A implements Adapter<Hashtable<Long, Long>, List<Long>> { public List<Long> toStored(Hashtable<Long, Long> m) { List<Long> l = new ArrayList<>(); m.forEach((k, v) -> l.addAll(List.of(k, v))); return l; } public Hashtable<Long, Long> fromStored(List<Long> l) { return new Hashtable<>(Map.of(l.get(0), l.get(1))); } } Hashtable<Long, Long> a; | a | {1=2}
          """)
  void itIsKept(String first, String later, String look, String expected) {
    String shown = later + " @Override public String toString() { return \"\" + (" + look + "); }";

    assertThat(loaded(first, shown)).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          P a = new P(), b = a; | P b, c; @MigratedFrom("a") static P c(P a) { a.x++; return a; } | Hero.c would make two of one P
          P[] a = {new P()}; | P b, c; @MigratedFrom("a") static P b(P[] a) { return a[0]; } @MigratedFrom("a") static P c(P[] a) { a[0].x++; return a[0]; } | would make two of one P
          List<P> a = new ArrayList<>(), b = a; | List<P> b; final List<P> c = new ArrayList<>(); @MigratedFrom("a") static List<P> c(List<P> a) { return a; } | would make two of one ArrayList
          long a; | Set<Long> b; @MigratedFrom("a") static Set<Long> b(long a) { return new TreeSet<>(); } | does not sort
          int a = 1; | record R(int n) { R { n++; } } R b; @MigratedFrom("a") static R b(int a) { return new R(a); } | loading would change
          P a = new P(); | P a = new P(); List<P> b = List.of(a); | Hero.b cannot be recorded: it shares an object with a
          int a; | P b = new P(), c = b; @MigratedFrom("a") static P b(int a) { return new P(); } | Hero.c cannot be recorded: it shares an object with b
          Set<String> a = Set.of("x", "X"); | @Adapters(Hero.A.class) :: record N(String s) {} static class A implements ValueAdapter<N, String> { public String toStored(N n) { return n.s(); } public N fromStored(String s) { return new N(s.toLowerCase()); } } Set<N> a; | 2 different values of String are read as 1
          Map<String[], Long> a = Map.of(new String[0], 1L, new String[0], 2L); | Map<List<String>, Long> a; | are read as 1
          Map<Long, List<Long>> a = Map.of(1L, List.of(2L, 2L)); | @Adapters(Hero.A.class) :: static class M { final Set<Long> all = new HashSet<>(); } static class A implements Adapter<M, Map<Long, List<Long>>> { public Map<Long, List<Long>> toStored(M m) { return Map.of(1L, List.copyOf(m.all)); } public M fromStored(Map<Long, List<Long>> s) { M m = new M(); m.all.addAll(s.get(1L)); return m; } } M a; | are read as 2
          Set<byte[]> a = Set.of(new byte[] {1}, new byte[] {1, 0}); | Set<BitSet> a; | are read as 1
          List<Long> a = List.of(1L, 1L); | @Adapters(Hero.A.class) :: static class A implements Adapter<HashSet<Long>, List<Long>> { public List<Long> toStored(HashSet<Long> s) { return List.copyOf(s); } public HashSet<Long> fromStored(List<Long> l) { return new HashSet<>(l); } } HashSet<Long> a; | are read as 1
          """)
  void itIsRefused(String first, String later, String reason) {
    assertThatThrownBy(() -> loaded(first, later)).hasMessageContaining(reason);
  }

  /** A load that seems to stand still is stopped sooner. */
  @Test
  void aStateWithLinksShowsHowFarItHasBeenRead() {
    String source = "P a = new P(), b = a; String z = \"end\";" + TYPES;
    byte[] state = newState(source);
    Input cutShort = new Input(state, 0, state.length - 1);

    assertThatThrownBy(() -> hero(source).readState(cutShort)).isInstanceOf(Malformed.class);
    assertThat(cutShort.progress()).isPositive();
  }

  private static Object loaded(String first, String later) {
    ActorType<?> type = hero(later + TYPES);
    Input in = new Input(newState(first + TYPES));
    in.setAddedValues(after(first + TYPES, later + TYPES).addedFields().valuesFor(type));
    return type.readState(in);
  }
}
