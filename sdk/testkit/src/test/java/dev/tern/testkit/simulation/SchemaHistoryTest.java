package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.schema.Schema;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.core.schema.TypeQualifiers;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Which builds may follow which. Text before {@code ::} annotates the actor's class. */
final class SchemaHistoryTest {
  private static final RandomGenerator RANDOM = () -> 1;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long gold;  | long coins;                       | Hero.gold, which is stored as long. If you renamed it, mark the new field @RenamedFrom("gold")
          long gold;  | transient long gold;              | mark Hero @Dropped("gold")
          long gold;  | @RenamedFrom("glod") long coins;  | lacks the field Hero.gold
          long gold;  | String gold;                      | Hero.gold is stored as long, and this build reads it as String
          long gold;  | int gold;                         | stored as long, and this build reads it as int
          long gold;  | double gold;                      | stored as long, and this build reads it as double
          long gold;  | Long gold;                        | stored as long, and this build reads it as boxed long
          List<String> tags;        | Set<String> tags;         | Hero.tags is stored as List<String>
          Map<String, long[]> runs; | Map<String, int[]> runs;  | Hero.runs is stored as Map<String, long[]>
          record Pet(int age, List<Pet> young) {} Map<String, Pet> pets; | record Pet(int years, List<Pet> young) {} Map<String, Pet> pets; | mark Pet @Dropped("age")
          static class Bag { long gold; } Optional<Bag> bag; | static class Bag { UUID gold; } Optional<Bag> bag; | Hero.bag.gold is stored as long
          record A(int x) {} A one; A two;   | record A(int x) {} record B(int y) {} A one; B two; | lacks the field Hero.two.x
          enum Rank { LOW, HIGH } Set<Rank> ranks; | enum Rank { LOW, TOP } Set<Rank> ranks; | Hero.ranks may hold the constant HIGH
          @Update void payRent() {}          | @Update void pay() {}               | mark Hero @Dropped("payRent()")
          @Update void payRent() {}          | @Query int payRent() { return 1; }  | lacks the update Hero.payRent
          @Update void pay(int gold) {}      | @Update void pay(long gold) {}      | Hero.pay(int gold), and this build takes (long gold)
          @Update void pay(int gold) {}      | @Update void pay(int gold, int tip) {} | Hero.pay(int gold)
          @Update void pay(String from, String to) {} | @Update void pay(String to, String from) {} | Hero.pay(String from, String to)
          record Bill(int gold) {} @Update void pay(Bill bill) {} | record Bill(int coins) {} @Update void pay(Bill bill) {} | Hero.pay(bill).gold
          @Dropped("gold") :: long gems;     | long gems; long gold;               | Keep @Dropped("gold") on Hero
          @Dropped("pay()") :: long gems;    | long gems; @Update void pay() {}    | Keep @Dropped("pay()") on Hero
          static class Pet { int age; } Pet pet; | record Pet(int age) {} Pet pet; | Keep Pet a class
          record Pet(int age) {} Pet pet; | static class Pet { int age; } Pet pet; | Keep Pet a record
          List<String> tags;         | Deque<String> tags;             | stored as List<String>, and this build reads it as Deque<String>
          List<Set<String>> tags;    | List<SortedSet<String>> tags;   | reads it as List<SortedSet<String>>
          Map<String, String> tags;  | SortedMap<String, String> tags; | reads it as SortedMap<String, String>
          SortedSet<String> tags;    | Set<String> tags;               | stored as SortedSet<String>
          @Update void seat(List<String> all) {} | @Update void seat(Deque<String> all) {} | this build takes (Deque<String> all)
          long wonFee;                       | @Dropped("wonFee") :: long epicOre; | Hero.epicOre would be stored under the id of the dropped "wonFee"
          @Dropped("*") ::                   | long gold;                          | Hero dropped "*"
          @Dropped(discarded = "B") enum R { A } R r; | enum R { A, B } R r;                | Keep @Dropped("B") on R
          """)
  void aBuildThatWouldLoseOrStrandDataIsToldWhatAndTheWayOut(String old, String now, String said) {
    assertThat(after(old).objection(hero(now))).contains(said);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long gold;  | long gems; long gold;
          long gold;  | @RenamedFrom("gold") long coins;
          long gold;  | @Dropped("gold") ::
          int gold;   | @RenamedFrom("gold") long coins;
          float luck; Map<Short, List<byte[]>> runs; | double luck; Map<Long, List<int[]>> runs;
          String name; | @org.jspecify.annotations.Nullable String name;
          record Pet(int age, List<Pet> young) {} Pet pet; | record Beast(@RenamedFrom("age") long years, List<Beast> young) {} Beast pet;
          static class Pet { int age; TreeSet<Long> days; } Pet pet; | static class Beast { @RenamedFrom("age") long years; SortedSet<Long> days; } Beast pet;
          record Pet(int age, int xp) {} Pet pet; | @Dropped("xp") record Pet(@RenamedFrom("age") int years) {} Pet pet;
          enum R { A, B, C } R r; | @Dropped("C") enum Rank { D, @RenamedFrom("B") BETTER, A } Rank r;
          @Update void payRent(int gold) {} | @RenamedFrom("payRent") @Update void pay(UpdateContext context, int coins) {}
          @Update void payRent() {} | @Dropped("payRent()") ::
          record Bill(int gold) {} @Update void pay(Bill bill) {} | record Bill(long gold) {} @Update void pay(Bill bill) {}
          @Query int look(int depth) { return 1; } | long gold;
          @Dropped("gems") :: long gold; @Update void pay() {} | @Dropped(Dropped.EVERYTHING) ::
          """)
  void aBuildThatKeepsTheDataOrGivesItUpOnPurposeIsAdmitted(String old, String now) {
    assertThat(after(old).objection(hero(now))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long gold; | @Dropped("gold") :: | the field Hero.gold, which is stored as long
          record Pet(int age, int xp) {} List<Pet> pets; | @Dropped("xp") record Pet(int age) {} List<Pet> pets; | the field Hero.pets.xp
          enum R { A, B } R r; | @Dropped("B") enum R { A } R r; | the constant B of Hero.r
          @Update void pay() {} | @Dropped("pay()") :: | the update Hero.pay
          long gold; | @Dropped(Dropped.EVERYTHING) :: | the field Hero.gold
          """)
  void whatABuildGivesUpIsNamedOnce(String old, String now, String said) {
    assertThat(after(old).givenUpBy(hero(now))).singleElement().asString().contains(said);
    assertThat(after(old, now).givenUpBy(hero(now))).isEmpty();
  }

  @Test
  void aBuildThatSetsAnInitialValueBackIsStillTheOneBeforeTheDrop() {
    Schema five = hero("int level = 5; int gold, coins;");
    Schema one = hero("int level = 1; int gold, coins;");

    assertOnlyTheMoverOutlastsTheDrop(five, one, five);
  }

  @Test
  void soIsOneThatChangesAnInitialValueWhichAnEarlierReleaseDidNotRecord() {
    Schema one = hero("int level = 1; int gold, coins;");
    Schema five = hero("int level = 5; int gold, coins;");

    assertOnlyTheMoverOutlastsTheDrop(one.withOnly(TypeQualifiers.CLASSES), one, five);
  }

  @Test
  void andOneThatGoesBackToAnEarlierSchema() {
    String both = "int level = 5; int gold, coins;";

    assertOnlyTheMoverOutlastsTheDrop(hero(both), hero(both + " int opals;"), hero(both));
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "CLASSES", "INITIAL_VALUES"})
  void codeFromBeforeADropIsRefusedThoughAnEarlierReleaseRecordedItsSchema(TypeQualifiers marks) {
    Schema both = hero("Deque<String> turns; int gold, coins;");
    Schema dropped = hero("@Dropped(\"gold\") :: Deque<String> turns; int coins;");
    SchemaHistory history =
        first(both.withOnly(marks), 1)
            .with(both.withOnly(marks), 2, RANDOM)
            .with(dropped, 3, RANDOM);

    assertThat(history.objectionToServingOn(both, 4)).contains("Hero.gold");
  }

  @Test
  void codeFromBeforeADropIsRefusedThoughItsBuildsAreForgotten() {
    Schema both = hero("int gold, coins;");
    Schema dropped = hero("@Dropped(\"gold\") :: int coins;");
    SchemaHistory history = first(both, 1).with(both, 2, RANDOM);
    for (int digest = 3; digest < 300; digest++) {
      history = history.with(dropped, digest, RANDOM);
      assertThat(history.objectionToServingOn(both, 1)).contains("Hero.gold");
    }

    assertThat(history.objectionToServingOn(dropped, 3)).isEmpty();
  }

  @Test
  void aBackupFromBeforeAConstantWasDroppedIsSaidToHoldIt() {
    String before = "enum Metal { BRONZE, IRON } Metal sword;";
    String since = "@Dropped(\"BRONZE\") enum Metal { IRON } Metal sword;";

    assertThat(after(before, since).droppedSince(after(before)))
        .singleElement()
        .asString()
        .contains("BRONZE");
    assertThat(after(before, since).droppedSince(after(before, since))).isEmpty();
  }

  private static void assertOnlyTheMoverOutlastsTheDrop(
      Schema oldest, Schema before, Schema mover) {
    Schema dropped = hero("@Dropped({\"gold\", \"opals\"}) :: int level = 5; int coins;");
    SchemaHistory history =
        first(oldest, 1).with(before, 2, RANDOM).with(mover, 3, RANDOM).with(dropped, 4, RANDOM);

    assertThat(history.objectionToServingOn(before, 2)).contains("Hero.gold");
    assertThat(history.objectionToServingOn(mover, 3)).isEmpty();
  }

  @Test
  void aTypeMayBeRenamedOnlyBySayingSo() {
    SchemaHistory history = after("long gold;");

    assertThat(history.objection(of(type("", "Knight", Instances.SINGLE))))
        .contains("lacks the actor type Hero", "@RenamedFrom(\"Hero\")", "Dropped.EVERYTHING");
    ActorType<?> renamed = type("@RenamedFrom(\"Hero\")", "Knight", Instances.SINGLE);
    assertThat(history.objection(of(renamed))).isEmpty();
    assertThat(renamed.id()).isEqualTo(type("", "Hero", Instances.SINGLE).id());
  }

  @Test
  void aTypeMayBecomeMultiInstanceIfItGivesUpItsOutcomesButNotGoBack() {
    Schema multi = of(type("@Dropped(Dropped.OUTCOMES)", "Hero", Instances.MULTI));
    SchemaHistory history = after("long gold;");

    assertThat(history.objection(of(type("", "Hero", Instances.MULTI))))
        .contains("applied twice", "@Dropped(Dropped.OUTCOMES)");
    assertThat(history.objection(multi)).isEmpty();
    assertThat(history.with(multi).objection(hero("long gold;"))).contains("multi-instance");
  }

  @Test
  void anEarlierBuildMayComeBackIfItCarriesWhatItLacks() {
    SchemaHistory history = after("long gold;", "long gold; long gems; @Update void dig() {}");

    assertThat(history.objection(hero("long gold;"))).isEmpty();
    assertThat(history.unusedBy(hero("long gold;"))).hasSize(2);
    assertThat(history.with(hero("long gold;")).objection(hero("long gold; String gems;")))
        .contains("Hero.gems is stored as long", "Hero.dig");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"int gold; | long gold;", "enum R { A } R r; | enum R { A, B } R r;"})
  void butNotIfItCouldNotReadWhatWasStoredSince(String first, String second) {
    assertThat(after(first, second).objection(hero(first))).isNotEmpty();
  }

  /** An update that makes the record anew would write it without the component. */
  @Test
  void norIfItLacksAFieldOfAValueWithinTheActor() {
    String first = "record Pet(int age) {} List<Pet> pets;";

    assertThat(after(first, first.replace("int age", "int age, long xp")).objection(hero(first)))
        .contains("lacks the field Hero.pets.xp", "deployed before");
  }

  @Test
  void norIfItWouldShowADroppedFieldInPlaceOfTheOneThatReplacedIt() {
    String first = "int gold = 100;";
    String both = "int gold = 100; String coins;";
    SchemaHistory history = after(first, both, "@Dropped(\"gold\") :: String coins;");

    assertThat(history.objection(hero(both))).contains("Hero.gold", "dropped");
    assertThat(history.objection(hero(first))).contains("lacks the field Hero.coins");
  }

  @Test
  void norIfItUsesAFieldThatWasDropped() {
    String moving = "int gold; @Update void bank() {}";
    SchemaHistory history =
        after("int gold;", moving, "@Dropped(\"gold\") :: @Update void bank() {}");

    assertThat(history.objection(hero(moving))).contains("Hero.gold", "dropped");
    assertThat(history.objection(hero("int gold;"))).contains("Hero.gold", "dropped");
  }

  @Test
  void aSchemaWithoutMarksDoesNotTellAClassFromARecord() {
    Schema ofClass = hero("static class Pet { int age; } Pet pet;");
    Schema ofRecord = hero("record Pet(int age) {} Pet pet;");

    assertThat(ofClass.withOnly(TypeQualifiers.NONE))
        .isEqualTo(ofRecord.withOnly(TypeQualifiers.CLASSES))
        .isNotEqualTo(ofClass.withOnly(TypeQualifiers.CLASSES));
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "CLASSES", "INITIAL_VALUES"})
  void aBuildFromBeforeClassesWereMarkedMayComeBackWhenItIsCompiledAgain(TypeQualifiers marks) {
    String source = "static class Pet { int age; } Pet pet; Deque<String> turns;";
    Schema again = hero(source);
    SchemaHistory history =
        SchemaHistory.NONE
            .with(again.withOnly(marks))
            .with(hero(source + " long gems;").withOnly(marks));

    assertThat(history.objection(again)).isEmpty();
    assertThat(history.with(again)).isEqualTo(history);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "CLASSES"})
  void ifItIsTheLatestItsClassesAreMarkedFromThenOn(TypeQualifiers marks) {
    Schema again = hero("static class Pet { int age; } Pet pet; Deque<String> turns;");
    SchemaHistory history = SchemaHistory.NONE.with(again.withOnly(marks)).with(again);

    assertThat(history.objection(hero("record Pet(int age) {} Pet pet; List<String> turns;")))
        .contains("Keep Pet a class", "stored as Deque<String>");
  }

  /** The first two builds share a schema. The second moves the gold, and the third drops it. */
  @Test
  void aRestoredClusterKnowsWhichBuildMovedAValue() {
    Schema both = hero("int gold; long coins;");
    Schema dropped = hero("@Dropped(\"gold\") :: long coins;");
    SchemaHistory backup = first(both, 1).with(both, 2, RANDOM).with(dropped, 3, RANDOM);

    SchemaHistory restored = first(dropped, 3).afterRestoring(backup);

    assertThat(restored.objectionToServingOn(both, 1)).contains("Hero.gold");
    assertThat(restored.objectionToServingOn(both, 2)).isEmpty();
    assertThat(first(both, 1).objectionToRestoring(backup)).contains("Hero.gold");
    assertThat(first(both, 4).objectionToRestoring(backup)).contains("Hero.gold");
    assertThat(first(both, 2).objectionToRestoring(backup)).contains("Hero.gold");
    assertThat(first(dropped, 3).objectionToRestoring(backup)).isEmpty();
  }

  @Test
  void aRestoreThatBringsOtherBuildsLeavesNoRegionUpToDate() {
    Schema both = hero("int gold; long coins;");
    SchemaHistory backup = first(both, 1).with(both, 2, RANDOM).withRegion(1, true);
    SchemaHistory onFirst = first(both, 1).withRegion(2, true);

    SchemaHistory restored = onFirst.afterRestoring(backup);

    assertThat(restored.isLast(both, 2)).isTrue();
    assertThat(restored.upToDate()).isEmpty();
    assertThat(restored.secret()).isEqualTo(onFirst.secret());
    // A restore that is run again undoes no rollout.
    assertThat(restored.withRegion(2, true).afterRestoring(backup).upToDate()).containsExactly(2);
  }

  /** The new cluster was founded on the build that moves the gold, and went back before that. */
  @Test
  void theBackupsOrderOfBuildsHoldsThoughTheClusterHasRunThemAll() {
    Schema both = hero("int gold; long coins;");
    Schema dropped = hero("@Dropped(\"gold\") :: long coins;");
    SchemaHistory backup = first(both, 1).with(both, 2, RANDOM);
    SchemaHistory onFirst = first(both, 2).with(both, 1, RANDOM).withRegion(2, true);

    SchemaHistory restored = onFirst.afterRestoring(backup);

    assertThat(restored.upToDate()).isEmpty();
    assertThat(restored.with(dropped, 3, RANDOM).objectionToServingOn(both, 1))
        .contains("Hero.gold");
  }

  private static SchemaHistory first(Schema schema, long digest) {
    return SchemaHistory.NONE.with(schema, digest, RANDOM);
  }

  /** By way of its bytes, as a node gets it. */
  private static SchemaHistory after(String... builds) {
    SchemaHistory history = SchemaHistory.NONE;
    for (String build : builds) {
      history = history.with(hero(build));
    }
    Output out = new Output();
    history.write(out);
    return SchemaHistory.read(new Input(out.toBytes()));
  }

  private static Schema hero(String source) {
    String[] parts = source.contains("::") ? source.split("::", 2) : new String[] {"", source};
    return of(CompiledActors.type(parts[0], "Hero", Instances.SINGLE, parts[1]));
  }

  private static ActorType<?> type(String annotations, String name, Instances kind) {
    return CompiledActors.type(annotations, name, kind, "long gold;");
  }

  private static Schema of(ActorType<?> type) {
    return Schema.of(List.of(type));
  }
}
