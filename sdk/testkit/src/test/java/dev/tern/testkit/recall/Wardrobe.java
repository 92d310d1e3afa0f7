package dev.tern.testkit.recall;

import dev.tern.api.Actor;
import dev.tern.api.Adapter;
import dev.tern.api.Adapters;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import dev.tern.api.ValueAdapter;
import java.math.BigDecimal;
import java.net.URI;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Shares objects through sealed types, generics, arrays, enum maps, bit sets and adapters. */
@Actor(Instances.SINGLE)
@Adapters({
  Wardrobe.TextAdapter.class,
  Wardrobe.CellAdapter.class,
  Wardrobe.UriAdapter.class,
  Wardrobe.HeapAdapter.class
})
class Wardrobe {
  /** Those after these depend on an order that a load changes. */
  static final int PLAIN_MOVES = 24;

  static final int ALL_MOVES = 28;

  sealed interface Item {}

  sealed interface Worn extends Item {}

  static final class Cloak implements Worn {
    int warmth;
    List<String> patches = new ArrayList<>();

    @Override
    public String toString() {
      return "cloak " + warmth + patches;
    }
  }

  record Ring(BigDecimal worth, LocalDate made) implements Worn {}

  record Parcel(@Nullable Worn content) implements Item {}

  enum Token implements Item {
    TIN,
    GOLD
  }

  record Pair<A, B>(A left, B right) {}

  static final class TextAdapter implements Adapter<StringBuilder, char[]> {
    @Override
    public char[] toStored(StringBuilder value) {
      return value.toString().toCharArray();
    }

    @Override
    public StringBuilder fromStored(char[] stored) {
      return new StringBuilder().append(stored);
    }

    @Override
    public boolean behavesAsLoaded() {
      return true;
    }
  }

  static final class CellAdapter<E> implements ValueAdapter<Map.Entry<String, E>, Pair<String, E>> {
    @Override
    public Pair<String, E> toStored(Map.Entry<String, E> value) {
      return new Pair<>(value.getKey(), value.getValue());
    }

    @Override
    public Map.Entry<String, E> fromStored(Pair<String, E> stored) {
      return Map.entry(stored.left(), stored.right());
    }

    @Override
    public boolean behavesAsLoaded() {
      return true;
    }
  }

  static final class UriAdapter implements ValueAdapter<URI, String> {
    @Override
    public String toStored(URI value) {
      return value.toString();
    }

    @Override
    public URI fromStored(String stored) {
      return URI.create(stored);
    }
  }

  static final class HeapAdapter implements Adapter<PriorityQueue<Integer>, List<Integer>> {
    @Override
    public List<Integer> toStored(PriorityQueue<Integer> value) {
      return value.stream().sorted().toList();
    }

    @Override
    public PriorityQueue<Integer> fromStored(List<Integer> stored) {
      return new PriorityQueue<>(stored);
    }
  }

  private Cloak cloak = new Cloak();
  private @Nullable Item held;
  private Item[] shelf = new Item[3];
  private Item[][] racks = {new Item[3], new Item[3]};
  private EnumMap<DayOfWeek, Item> week = new EnumMap<>(DayOfWeek.class);
  private EnumMap<DayOfWeek, Item> lastWeek = new EnumMap<>(DayOfWeek.class);
  private final Map<Token, BitSet> stamps = new EnumMap<>(Token.class);
  private final Set<DayOfWeek> days = EnumSet.noneOf(DayOfWeek.class);
  private BitSet bits = new BitSet();
  private @Nullable Pair<Cloak, Pair<BitSet, StringBuilder>> pair;
  private StringBuilder label = new StringBuilder();
  private Map.@Nullable Entry<String, Cloak> cell;
  private final List<URI> links = new ArrayList<>();
  private @Nullable PriorityQueue<Integer> heap;

  @Update
  String move(int move, int n) {
    DayOfWeek day = DayOfWeek.of(1 + n % 7);
    switch (move) {
      case 0 -> cloak = new Cloak();
      case 1 -> cloak.warmth += n;
      case 2 -> held = cloak;
      case 3 -> held = new Ring(BigDecimal.valueOf(n, 2), LocalDate.ofEpochDay(n));
      case 4 -> held = held instanceof Worn worn ? new Parcel(worn) : Token.GOLD;
      case 5 -> shelf[n % 3] = held;
      case 6 -> racks[n % 2] = shelf;
      case 7 -> shelf = n % 3 == 0 ? new Item[3] : racks[n % 2];
      case 8 -> cloak = shelf[n % 3] instanceof Cloak it ? it : cloak;
      case 9 -> week.put(day, held);
      case 10 -> lastWeek = week;
      case 11 -> week = new EnumMap<>(week);
      case 12 -> bits.flip(7 * n);
      case 13 -> stamps.put(n % 2 == 0 ? Token.GOLD : Token.TIN, bits);
      case 14 -> bits = new BitSet();
      case 15 -> days.add(day);
      case 16 -> pair = new Pair<>(cloak, new Pair<>(bits, label));
      case 17 -> label.append(n);
      case 18 -> label = new StringBuilder();
      case 19 -> cell = Map.entry("c" + n, cloak);
      case 20 -> cloak = cell == null ? cloak : cell.getValue();
      case 21 -> links.add(URI.create("tern:" + n));
      case 22 -> cloak.patches.add("p" + n);
      case 23 -> held = week.get(day);
      case 24 -> cloak.patches = List.of("fixed");
      case 25 -> {
        Cloak onlyInCell = new Cloak();
        onlyInCell.patches = List.of("fixed");
        cell = Map.entry("own", onlyInCell);
      }
      case 26 -> (cell == null ? cloak : cell.getValue()).patches.add("c" + n);
      default -> {
        String order = String.valueOf(heap);
        heap = n % 2 == 0 ? null : new PriorityQueue<>(List.of(1, n + 9, n + 2));
        return order;
      }
    }
    return show();
  }

  @Update
  void moveAndThrow(int move, int n) {
    move(move, n);
    throw new Rejected("no");
  }

  @Query
  String show() {
    return Arrays.deepToString(
        new Object[] {
          cloak, held, shelf, racks, week, lastWeek, stamps, days, bits, pair, label, cell, links,
          heap
        });
  }
}
