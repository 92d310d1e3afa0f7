package dev.tern.testkit.recall;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Holds objects in several places at once, and collections that a load replaces. */
@Actor(Instances.SINGLE)
public class Armory {
  /** The moves below this number use only the collections that Tern loads. */
  static final int PLAIN_MOVES = 18;

  static final int ALL_MOVES = 35;

  static class Sword {
    int edge;
    int[] runes = new int[2];
  }

  static final class Rack {
    final List<Sword> swords = new ArrayList<>();
    List<Integer> marks = new ArrayList<>();
  }

  /** A key that can be changed while it is in a set. */
  static final class Badge {
    int number;

    @Override
    public boolean equals(Object other) {
      return other instanceof Badge it && it.number == number;
    }

    @Override
    public int hashCode() {
      return number;
    }
  }

  record Gift(Sword sword, List<Integer> marks) {}

  record Sealed(List<Sword> swords) {
    Sealed {
      swords = List.copyOf(swords);
    }
  }

  private Sword hand = new Sword();
  private Optional<Gift> gift = Optional.empty();
  private Sealed sealed = new Sealed(List.of());
  private Badge badge = new Badge();
  private List<Sword> active = new ArrayList<>();
  private final List<Sword> bag = new ArrayList<>();
  private final Set<Sword> cursed = new LinkedHashSet<>();
  private final Map<Integer, Rack> racks = new LinkedHashMap<>();
  private List<Integer> marks = new ArrayList<>();
  private Map<Integer, Sword> prices = new LinkedHashMap<>();
  private Map<Integer, Sword> offers = new LinkedHashMap<>();
  private Set<Integer> seen = new LinkedHashSet<>();
  private final SortedSet<Integer> ranks = new TreeSet<>();
  private SortedSet<Integer> lowRanks = new TreeSet<>();
  private final Set<Badge> badges = new LinkedHashSet<>();

  /** Makes a move, and answers with the state that the move found. */
  @Update
  public String move(int move, int n) {
    String before = show();
    if (move < PLAIN_MOVES) {
      share(move, n);
    } else {
      storeOtherClass(move - PLAIN_MOVES, n);
    }
    return before;
  }

  @Update
  public void moveAndThrow(int move, int n) {
    var _ = move(move, n);
    throw new Rejected("thought better of it");
  }

  @Update
  public Sword swap(Sword given) {
    Sword old = hand;
    hand = given;
    bag.add(given);
    return old;
  }

  /** Leaves a state that cannot be saved, until the hand is given another sword. */
  @Update
  public void wieldSubclass() {
    hand = new Sword() {};
  }

  private void share(int move, int n) {
    Rack rack = racks.computeIfAbsent(n % 3, _ -> new Rack());
    switch (move) {
      case 0 -> hand = new Sword();
      case 1 -> active.add(hand);
      case 2 -> hand = active.isEmpty() ? hand : active.get(n % active.size());
      case 3 -> hand.edge++;
      case 4 -> hand.runes[n % 2]++;
      case 5 -> active = bag;
      case 6 -> active = rack.swords;
      case 7 -> active = new ArrayList<>(active);
      case 8 -> active.removeIf(it -> it.edge % 2 == n % 2);
      case 9 -> bag.forEach(it -> it.runes = hand.runes);
      case 10 -> marks = rack.marks;
      case 11 -> marks.add(n);
      case 12 -> gift = Optional.of(new Gift(hand, marks));
      case 13 -> sealed = new Sealed(active);
      case 14 -> prices.put(n * 61, hand);
      case 15 -> offers = n % 2 == 0 ? prices : new LinkedHashMap<>();
      case 16 -> {
        seen.add(n * 61);
        ranks.add(n);
      }
      default -> {
        if (!cursed.remove(hand)) {
          cursed.add(hand);
        }
        racks.remove(n % 7);
      }
    }
  }

  @SuppressWarnings("nondeterminism")
  private void storeOtherClass(int move, int n) {
    Rack rack = racks.computeIfAbsent(n % 3, _ -> new Rack());
    switch (move) {
      case 0 -> prices = new HashMap<>(prices);
      case 1 -> offers = prices = new HashMap<>(prices);
      case 2 -> prices = Map.of(n * 61, hand);
      case 3 -> offers = Collections.unmodifiableMap(prices);
      case 4 -> seen = new HashSet<>(seen);
      case 5 -> seen = Set.of(n, 300, 7000);
      case 6 -> seen = prices.keySet();
      case 7 -> marks = rack.marks = List.of();
      case 8 -> rack.marks = marks.stream().map(it -> it + 1).toList();
      case 9 -> marks = Arrays.asList(n, n);
      case 10 -> marks = rack.marks.subList(0, rack.marks.size() / 2);
      case 11 -> active = sealed.swords();
      case 12 -> active = bag.reversed();
      case 13 -> gift = Optional.of(new Gift(hand, Collections.unmodifiableList(marks)));
      case 14 -> {
        badge = new Badge();
        badges.add(badge);
      }
      case 15 -> lowRanks = ranks.headSet(n);
      default -> badge.number = badges.contains(badge) ? 1 + badges.size() * 100 + n : badge.number;
    }
  }

  /** All of the state, with a number for each mutable object in the order of meeting. */
  @Query
  public String show() {
    Names names = new Names();
    return String.join(
        " ",
        names.of(hand),
        gift.map(it -> names.of(it.sword()) + names.of(it.marks())).orElse("-"),
        sealed.swords().stream().map(names::of).toList().toString(),
        names.of(active),
        names.of(bag),
        names.of(cursed),
        names.of(racks),
        names.of(marks),
        names.of(prices),
        names.of(offers),
        names.of(seen),
        names.of(lowRanks),
        String.valueOf(badges.contains(badge)));
  }

  private static final class Names {
    private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();

    String of(@Nullable Object value) {
      if (value == null || value instanceof Integer) {
        return String.valueOf(value);
      }
      numbers.putIfAbsent(value, numbers.size());
      return "#%d%s".formatted(numbers.get(value), contentsOf(value));
    }

    private String contentsOf(Object value) {
      return switch (value) {
        case Sword it -> "(" + it.edge + of(it.runes) + ")";
        case Rack it -> "(" + of(it.swords) + of(it.marks) + ")";
        case int[] it -> Arrays.toString(it);
        case Map<?, ?> it ->
            it.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + of(entry.getValue()))
                .collect(Collectors.joining(",", "{", "}"));
        case List<?> it -> it.stream().map(this::of).toList().toString();
        default -> ((Set<?>) value).stream().map(this::of).toList().toString();
      };
    }
  }
}
