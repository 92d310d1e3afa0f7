package dev.tern.testkit.simulation;

import static dev.tern.testkit.simulation.AddedFieldsTest.after;
import static dev.tern.testkit.simulation.AddedFieldsTest.hero;
import static dev.tern.testkit.simulation.AddedFieldsTest.newState;
import static dev.tern.testkit.simulation.AddedFieldsTest.schema;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.schema.DroppedValues;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.core.state.ActorFailures;
import dev.tern.core.state.LiveState;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A drop is refused just if it would lose a value, and one that the count missed is kept. */
final class CountedDropTest {
  /** It parks a prize until that is claimed. */
  private static final String PARKING =
      "long gold, prize; @Update void win() { prize += 100; } @Update long claim() { gold += prize; prize = 0; return gold; }";

  private static final String PAYING =
      "long gold; @Update void win() { gold += 100; } @Update long claim() { return gold; }";
  private static final String RESCUING =
      PAYING.replace("gold", "coins")
          + " @MigratedFrom({\"gold\", \"prize\"}) static long coins(long gold, long prize) { return gold + prize; }";
  private static final List<String> PLAYERS =
      IntStream.range(0, 30).mapToObj(it -> "p" + it).toList();

  private final World world = new World(1);
  private SimCluster cluster;
  private SimRegion west;
  private SimClient client;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          record P(int x, int y) {} List<P> l = List.of(new P(1, 2)); | @Dropped("y") record P(int x) {} P[] l; | P.y
          enum R { A, B } TreeSet<R> r = new TreeSet<>(); { r.add(R.B); } | @Dropped("B") enum R { A } EnumSet<R> r; | R.B
          enum R { A, B } EnumMap<R, Long> r = new EnumMap<>(Map.of(R.B, 1L)); | @Dropped("B") enum R { A } EnumMap<R, Long> r; | R.B
          enum R { A, B } EnumSet<R> r = EnumSet.of(R.B); | @Dropped("B") enum R { A } EnumSet<R> r; | R.B
          record P(int x, int y) {} P p = new P(1, 2); | @Dropped("y") record Q(int x) {} Q p; | Q.y
          record P<T>(T x, T y) {} P<Long> p = new P<>(1L, 2L); | @Dropped("y") record P<T>(T x) {} P<Long> p; | POfLong.y
          static class P { int x, y = 2; } P a = new P(); P b = a; | @Dropped("a") :: static class P { int x, y = 2; } P b; | Hero.a
          static class P { int x, y = 2; } P a = new P(); P b = a; | @Dropped("b") :: static class P { int x, y = 2; } P a; | Hero.b
          static class P { int x, y = 2; } P a = new P(); P b = a; | @Dropped("y") static class P { int x; } P a; P b; | P.y
          @RenamedFrom("gold") long coins = 1; | @Dropped("gold") :: | Hero.gold
          sealed interface S {} record A(int x, int y) implements S {} S s = new A(1, 2); | sealed interface S {} @Dropped("y") record A(int x) implements S {} S s; | A.y
          sealed interface S {} enum A implements S { X, Y } S s = A.Y; | sealed interface S {} @Dropped("Y") enum A implements S { X } S s; | A.Y
          static class B { int y = 2; } static class P extends B { int x; } P p = new P(); | @Dropped("y") static class B { } static class P extends B { int x; } P p; | P.y
          record P(int x, int y) {} Optional<P> p = Optional.of(new P(1, 2)); | @Dropped("y") record P(int x) {} Optional<P> p; | P.y
          record P(int x, int y) {} P a = new P(1, 0); P b = new P(1, 2); | @Dropped("y") record P(int x) {} @Dropped("y") record Q(int x) {} P a; Q b; | Q.y
          sealed interface S {} record A() implements S {} S s = new A(); | @Dropped("s") :: | Hero.s
          record P(int x, int y) {} Map<Integer, P> m = Map.of(1, new P(1, 2)); | @Dropped("y") record P(int x) {} Map<Long, P> m; | P.y
          record P(int x, int y) {} P p = new P(1, 2); | @Dropped("y") record P(int x) {} int x; @MigratedFrom("p") static int x(P p) { return p.x(); } | P.y
          BitSet a = BitSet.valueOf(new long[] {3}); | @Dropped("a") :: | Hero.a
          byte[] a = {1}; long[][] b = {{1}}; | @Dropped({"a", "b"}) :: | Hero.a Hero.b
          """)
  void aValueIsFound(String stored, String dropping, String names) {
    assertThat(held(stored, after(stored), dropping)).containsExactly(names.split(" "));
    assertThat(load(stored, dropping, after(stored, dropping))).isNotNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          record P(int x) {} P p = new P(1); | record P(int x, int y) {} P p; | @Dropped("y") record P(int x) {} P p;
          static class P { int x; } P p = new P(); | static class P { int x, y; } P p; | @Dropped("y") static class P { int x; } P p;
          int x; | int x; List<String> y = new ArrayList<>(); String z; | @Dropped({"y", "z"}) :: int x;
          int x; | long x; | @Dropped("x") ::
          int z; | int z; record P(int x, String y) {} P a = new P(0, ""); Duration b = Duration.ZERO; int[] c = {0}; | @Dropped({"a", "b", "c"}) :: int z;
          Integer x = 0; | Long x; | @Dropped("x") ::
          """)
  void noneIsMadeUp(String stored, String next, String dropping) {
    assertThat(held(stored, after(stored, next), dropping)).isEmpty();
    assertThat(load(next, dropping, after(stored, next, dropping))).isNull();
  }

  @ParameterizedTest
  @EnumSource(Instances.class)
  void actorsThatHaveEndedHoldNothing(Instances kind) {
    String methods =
        "long coins; @Update long earn() { return ++coins; } @Update void end(UpdateContext c) { c.delete(); }"
            + " @Update void clear(UpdateContext c) { c.clear(); } @Update void no() { throw new Rejected(\"no\"); }";
    ActorType<?> first = CompiledActors.type("Purse", kind, "long gold;" + methods);
    start(first);
    List.of("earn", "end", "clear", "no").forEach(it -> call(first, it, it));

    restart(CompiledActors.type("@Dropped(\"gold\")", "Purse", kind, methods), west.nodes());

    assertThat(west.nodes()).extracting(SimNode::refusal).containsOnly("");
    assertThat(west.nodes()).allMatch(SimNode::ready);
  }

  @Test
  void aDropBesideAChangeOfKindIsCounted() {
    String methods = "long coins; @Update long earn() { return ++coins; }";
    ActorType<?> first = CompiledActors.type("Purse", Instances.SINGLE, "long gold = 1;" + methods);
    start(first);
    call(first, "a", "earn");

    restart(
        CompiledActors.type(
            "@Dropped({\"gold\", Dropped.OUTCOMES})", "Purse", Instances.MULTI, methods),
        west.nodes().subList(0, 1));

    assertThat(west.nodes().getFirst().refusal()).contains("1 actor still holds");
  }

  @ParameterizedTest
  @EnumSource(Instances.class)
  void aValueThatIsConfirmedDuringTheRolloutIsKept(Instances kind) {
    ActorType<?> paying = winDuringTheRollout(kind);

    List<Answer> claims = PLAYERS.stream().map(it -> call(paying, it, "claim")).toList();
    assertThat(claims)
        .hasAtLeastOneElementOfType(Answer.Refused.class)
        .allMatch(it -> it instanceof Answer.Refused || valueOf(it) == 100);

    restart(CompiledActors.type("@Dropped(\"prize\")", "Purse", kind, RESCUING), west.nodes());
    assertThat(PLAYERS).extracting(it -> valueOf(call(paying, it, "claim"))).containsOnly(100L);
  }

  @Test
  void unlessALaterBuildDiscardsIt() {
    ActorType<?> paying = winDuringTheRollout(Instances.SINGLE);

    restart(
        CompiledActors.type("@Dropped(discarded = \"prize\")", "Purse", Instances.SINGLE, PAYING),
        west.nodes());

    assertThat(PLAYERS).extracting(it -> valueOf(call(paying, it, "claim"))).containsOnly(0L, 100L);
  }

  @Test
  void itIsNotMigratedToAFieldThatIsStoredAndSoWouldNotBeComputed() {
    String dropping = "@Dropped(\"prize\") :: long gold;";
    String migrating =
        dropping + " @MigratedFrom(\"prize\") static long gold(long prize) { return prize; }";

    assertThat(after("long gold, prize;", dropping).objection(schema(migrating)))
        .contains("Hero.prize to a field that is stored already");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          enum R { A, B } R r = R.B; | @Dropped("B") enum R { A } R r;
          sealed interface S {} record A() implements S {} record B() implements S {} S s = new B(); | @Dropped("B") sealed interface S {} record A() implements S {} S s;
          """)
  void aConstantThatTheCountMissedMayComeBack(String stored, String dropping) {
    String again = stored + " int gems;";

    assertThat(load(stored, again, after(stored, dropping, again))).isNull();
  }

  @Test
  void whatWasGivenUpBeforeStopsNoActorThoughItsClassIsRenamed() {
    String stored = "record P(int x, int y) {} P p = new P(1, 2);";
    String discarding = "@Dropped(discarded = \"y\") record P(int x) {} P p;";
    String plain = "@Dropped(\"y\") record P(int x) {} P p;";
    String renamed = plain.replace("P", "Q");

    assertThat(load(stored, renamed, after(stored, discarding, plain, renamed))).isNull();
    assertThat(load(stored, renamed, after(stored, plain, renamed))).isNotNull();
    assertThat(load(stored, plain, uncounted(after(stored, plain)))).isNull();
    assertThat(
            load(stored, renamed, after(renamed).afterRestoring(uncounted(after(stored, plain)))))
        .isNull();
    assertThat(load(stored, renamed, uncounted(after(stored, plain)).with(schema(renamed))))
        .isNull();
    String both = "int z = 1; " + stored;
    String later = "@Dropped(\"z\") :: " + plain;
    assertThat(load(both, later, uncounted(after(both, "int z; " + plain)).with(schema(later))))
        .isNotNull();
    SchemaHistory restored = after(plain).afterRestoring(after(stored));
    assertThat(load(stored, plain, restored)).isNotNull();
    assertThat(load(stored, plain, restored.givingUpDropsSince(after(stored)))).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@Update void take(List<Goods> all) {}",
        "@Task static java.util.concurrent.CompletableFuture<Void> take(TaskContext c, Goods one) { return null; }"
      })
  void aParameterLosesAFieldOnlyIfThatIsDiscarded(String method) {
    SchemaHistory history = after("record Goods(int count, String label) {} " + method);
    String shrunk = "record Goods(int count) {} " + method;

    assertThat(history.objection(schema("@Dropped(\"label\") " + shrunk)))
        .contains("loses the field Goods.label");
    assertThat(history.objection(schema("@Dropped(discarded = \"label\") " + shrunk))).isEmpty();
  }

  /** No prize is parked as the drop is counted. Returns the build that pays at once. */
  private ActorType<?> winDuringTheRollout(Instances kind) {
    ActorType<?> parking = CompiledActors.type("Purse", kind, PARKING);
    ActorType<?> paying = CompiledActors.type("@Dropped(\"prize\")", "Purse", kind, PAYING);
    start(parking);
    restart(paying, west.nodes().subList(0, 1));
    PLAYERS.forEach(
        it -> assertThat(call(parking, it, "win")).isInstanceOf(Answer.Confirmed.class));
    restart(paying, west.nodes().subList(1, 3));
    return paying;
  }

  /** As disk format 7 stored it: without the last flag, and the empty list that ends it. */
  private static SchemaHistory uncounted(SchemaHistory history) {
    Output before = new Output();
    history.latest().write(before);
    before.writeList(history.deployed(), (it, _) -> before.writeLong(it));
    Output all = new Output();
    history.write(all);
    byte[] bytes = Arrays.copyOf(all.toBytes(), all.size() - 1);
    bytes[before.size()] &= ~64;
    return SchemaHistory.read(new Input(bytes));
  }

  /** Null if a build can run the state that another has stored. */
  private static @Nullable Answer load(String stored, String build, SchemaHistory history) {
    ActorType<?> type = hero(build);
    ActorId id = ActorId.of(type.id(), "ana");
    return new LiveState(
            type, id, newState(stored), 1, () -> history, new Output(), new ActorFailures(() -> 0))
        .unreadable();
  }

  private static long valueOf(Answer answer) {
    return new Input(requireNonNull(((Answer.Confirmed) answer).result())).readLong();
  }

  private void start(ActorType<?> type) {
    cluster = new SimCluster(world, new Catalog(List.of(type)), Wiring.DIRECT);
    west = cluster.start(new RegionShape("west", 3, 1, 1, 1 << 20));
    client = west.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(10_000);
  }

  private void restart(ActorType<?> type, List<SimNode> nodes) {
    cluster.deploy(new Catalog(List.of(type)));
    for (SimNode node : nodes) {
      node.crash();
      node.start();
      world.runForMs(30_000);
    }
  }

  private Answer call(ActorType<?> type, String key, String method) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(CompiledActors.request(type, key, method, new Output()), answers::add);
    world.runForMs(1000);
    return answers.getLast();
  }

  private static Set<String> held(String stored, SchemaHistory history, String dropping) {
    assertThat(history.objection(schema(dropping))).isEmpty();
    return new DroppedValues("Hero", history.latest(), history.addedFields(), schema(dropping))
        .heldIn(newState(stored));
  }
}
