package dev.tern.testkit.simulation;

import static dev.tern.testkit.simulation.AddedFieldsTest.after;
import static dev.tern.testkit.simulation.AddedFieldsTest.hero;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.RoundTripCheck;
import dev.tern.api.spi.codec.UnknownFields;
import dev.tern.core.schema.SchemaHistory;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Random states, in which many objects are held twice, take each way into a later build. What
 * arrives must be what plain Java makes of the same objects, down to which of them are one.
 */
final class ValuesKeptPropertyTest {
  private static final int SEEDS = 300;

  private static final String COMMON =
      """
      record Title(String text) {
        Title { text = text.replace("&", "&amp;"); }
        public String text() { return text.replace("&amp;", "&"); }
      }
      static class Item { int kind; int[] runes; Item gem; Title title; final List<Long> marks = new ArrayList<>(); }
      static class Dice {
        final Random random;
        final List<Item> items = new ArrayList<>();
        final List<List<Item>> lists = new ArrayList<>();
        Dice(long seed) { random = new Random(seed); }
        boolean again(List<?> made) { return !made.isEmpty() && random.nextInt(3) == 0; }
        <T> T any(List<T> made) { return made.get(random.nextInt(made.size())); }
        Item item() {
          if (again(items)) return any(items);
          Item it = new Item();
          it.kind = random.nextInt(3);
          it.runes = again(items) ? any(items).runes : new int[] {random.nextInt(2)};
          it.gem = again(items) ? item() : null;
          it.title = new Title(random.nextInt(9) == 0 ? "a&b" : "a");
          it.marks.add(random.nextLong(2));
          items.add(it);
          return it;
        }
        List<Item> newList() {
          List<Item> all = new ArrayList<>();
          for (int left = random.nextInt(6); left > 0; left--) all.add(item());
          return all;
        }
        List<Item> list() {
          lists.add(again(lists) ? any(lists) : newList());
          return lists.getLast();
        }
      }
      Item wielded; List<Item> open; List<Long> marks; final List<Chest> chests = new ArrayList<>();
      static Hero drawn(long seed) {
        Dice dice = new Dice(seed);
        Hero hero = new Hero();
        hero.wielded = dice.item();
        hero.open = dice.list();
        hero.marks = dice.item().marks;
        for (int i = 0; i < 3; i++) {
          hero.chests.add(dice.again(hero.chests) ? dice.any(hero.chests) : Chest.of(dice.newList()));
        }
        hero.take(dice.newList(), dice.list());
        return hero;
      }
      """;

  private static final String CHEST =
      """
      static class Chest { List<Item> loot; static Chest of(List<Item> loot) { Chest it = new Chest(); it.loot = loot; return it; } }
      """;
  private static final String LISTS =
      "List<Item> bag, shelf; void take(List<Item> a, List<Item> b) { bag = a; shelf = b; }";
  private static final String FIRST = COMMON + CHEST + LISTS;

  enum Way {
    SAVE(FIRST),
    ADDED_FIELDS(
        FIRST.replace("Item gem;", "Item gem; long[] odds = {1}, evens = odds;")
            + """
            Item pet = new Item();
            final List<Item> stable = new ArrayList<>(List.of(pet, pet));
            List<Item> near = stable;
            List<Long> feats = pet.marks;
            """),
    ADAPTER(
        "@Adapters(Hero.Pouches.class) ::"
            + COMMON
            + CHEST
            + """
            static class Pouch { final Item[] all; Pouch(List<Item> given) { all = given.toArray(new Item[0]); } }
            static class Pouches implements Adapter<Pouch, List<Item>> {
              public List<Item> toStored(Pouch pouch) { return List.of(pouch.all); }
              public Pouch fromStored(List<Item> all) { return new Pouch(all); }
            }
            Pouch bag; List<Item> shelf; void take(List<Item> a, List<Item> b) { bag = new Pouch(a); shelf = b; }
            """),
    SPLIT_IN_PLACE(
        COMMON
            + CHEST
            + """
            final List<Item> potions = new ArrayList<>(); List<Item> all, weapons, shelf;
            @MigratedFrom("bag") static List<Item> all(List<Item> bag) { return bag; }
            @MigratedFrom("bag") static List<Item> potions(List<Item> bag) { bag.removeIf(it -> it.kind != 0); return bag; }
            @MigratedFrom("bag") static List<Item> weapons(List<Item> bag) { bag.removeIf(it -> it.kind == 0); return bag; }
            void take(List<Item> a, List<Item> b) {
              all = a; potions.addAll(potions(new ArrayList<>(a))); weapons = weapons(new ArrayList<>(a)); shelf = b;
            }
            """),
    JOIN(
        COMMON
            + CHEST
            + """
            record Gear(Title title, Map<Integer, Item> byKind, List<Item> bag, List<Item> same, List<Item> shelf) {}
            Gear gear;
            @MigratedFrom({"shelf", "bag"}) static Gear gear(List<Item> shelf, List<Item> bag) {
              Map<Integer, Item> byKind = new LinkedHashMap<>();
              bag.forEach(it -> byKind.put(it.kind, it));
              return new Gear(new Title(bag.size() > 2 ? "x&y" : "x"), byKind, bag, bag, shelf);
            }
            void take(List<Item> a, List<Item> b) { gear = gear(b, a); }
            """),
    MIGRATION_WITHIN(
        COMMON
            + LISTS
            + """
            static class Chest {
              List<Item> best;
              @MigratedFrom("loot") static List<Item> best(List<Item> loot) { loot.removeIf(it -> it.kind == 1); return loot; }
              static Chest of(List<Item> loot) { Chest it = new Chest(); it.best = best(loot); return it; }
            }
            """);

    final String source;

    Way(String source) {
      this.source = source;
    }
  }

  @ParameterizedTest
  @EnumSource
  void aStateIsKeptOnItsWayInAndOut(Way way) throws ReflectiveOperationException {
    ActorType<Object> first = typeOf(FIRST);
    ActorType<Object> later = typeOf(way.source);
    SchemaHistory upgraded = after(FIRST, way.source);
    SchemaHistory restored =
        after(way.source).afterRestoring(after(FIRST)).withValuesOf(List.of(later));

    for (long seed = 0; seed < SEEDS; seed++) {
      SchemaHistory history = seed % 2 == 0 ? upgraded : restored;
      byte[] stored = saved(first, drawn(first, seed), null);
      Input in = input(later, stored, history);
      Object loaded = later.readState(in);
      Object again =
          later.readState(input(later, saved(later, loaded, in.unknownFields()), history));

      assertThat(List.of(outline(loaded), outline(again)))
          .as("seed %d", seed)
          .containsOnly(outline(drawn(later, seed)));
    }
  }

  @SuppressWarnings("unchecked") // It is given only its own actors.
  private static ActorType<Object> typeOf(String source) {
    return (ActorType<Object>) hero(source);
  }

  private static Object drawn(ActorType<Object> type, long seed)
      throws ReflectiveOperationException {
    var method = type.create().getClass().getDeclaredMethod("drawn", long.class);
    method.setAccessible(true);
    return method.invoke(null, seed);
  }

  private static byte[] saved(
      ActorType<Object> type, Object actor, @Nullable UnknownFields unknown) {
    Output out = new Output();
    new RoundTripCheck<>(type::writeState, type::readState, unknown).store(actor, out);
    return out.toBytes();
  }

  private static Input input(ActorType<?> type, byte[] state, SchemaHistory history) {
    Input in = new Input(state);
    in.setAddedValues(history.addedFields().valuesFor(type));
    return in;
  }

  /** Uses no codec. An object that has been met before is shown by its number. */
  private static String outline(Object actor) throws ReflectiveOperationException {
    return outline(actor, new IdentityHashMap<>());
  }

  private static String outline(@Nullable Object value, IdentityHashMap<Object, Integer> met)
      throws ReflectiveOperationException {
    if (value == null || value instanceof Number || value instanceof String) {
      return String.valueOf(value);
    }
    if (!(value instanceof Record) && met.putIfAbsent(value, met.size()) instanceof Integer it) {
      return "#" + it;
    }
    List<@Nullable Object> parts = new ArrayList<>();
    switch (value) {
      case int[] numbers -> parts.add(Arrays.toString(numbers));
      case long[] numbers -> parts.add(Arrays.toString(numbers));
      case Object[] items -> parts.addAll(Arrays.asList(items));
      case Collection<?> items -> parts.addAll(items);
      case Map<?, ?> map -> map.forEach((key, item) -> parts.addAll(List.of(key, item)));
      default -> {
        for (Field field : value.getClass().getDeclaredFields()) {
          field.setAccessible(true);
          parts.add(field.get(value));
        }
      }
    }
    List<String> shown = new ArrayList<>();
    for (Object part : parts) {
      shown.add(outline(part, met));
    }
    return value.getClass().getSimpleName() + shown;
  }
}
