package dev.tern.lanternfall;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One account, keyed by its name. It is single-instance, because gold must not be spent twice.
 *
 * <p>Log in with {@code PlayerRef.of(tern, name).moveHere().login()}. The account then lives in the
 * player's region, and its updates wait for no other.
 */
@Actor(Instances.SINGLE)
public class Player {
  static final long STARTING_GOLD = 100;
  private static final int PRIZES_REMEMBERED = 100;

  /** What the shop sells. */
  public enum Item {
    OIL(5),
    WICK(10),
    LANTERN(60);

    private final long price;

    Item(long price) {
      this.price = price;
    }
  }

  /** What the game shows of an account. */
  public record Profile(
      String name, long gold, SortedMap<Item, Integer> items, @Nullable Instant lastLogin) {}

  private long gold = STARTING_GOLD;
  private @Nullable Instant lastLogin;
  private final SortedMap<Item, Integer> items = new TreeMap<>();
  private final List<String> paidMatches = new ArrayList<>();

  @Update
  public Profile login(Context context) {
    lastLogin = context.now();
    return profile(context);
  }

  /** Adds gold, and returns how much there is. */
  @Update
  public long earn(long amount) {
    if (amount < 0 || amount > Long.MAX_VALUE - gold) {
      throw new Rejected("cannot earn " + amount + " gold");
    }
    gold += amount;
    return gold;
  }

  /** Takes gold, and returns how much is left. */
  @Update
  public long spend(long price) {
    if (price < 0) {
      throw new Rejected("a price cannot be negative");
    }
    if (price > gold) {
      throw new Rejected("not enough gold");
    }
    gold -= price;
    return gold;
  }

  /** Buys one item, and returns how much gold is left. */
  @Update
  public long buy(Item item) {
    spend(item.price);
    items.merge(item, 1, Integer::sum);
    return gold;
  }

  /** Takes the prize of a match, unless it was among the last hundred taken. Returns the gold. */
  @Update
  public long collectPrize(String match, long prize) {
    if (!paidMatches.contains(match)) {
      earn(prize);
      paidMatches.add(match);
      if (paidMatches.size() > PRIZES_REMEMBERED) {
        paidMatches.removeFirst();
      }
    }
    return gold;
  }

  @Query
  public long gold() {
    return gold;
  }

  @Query
  public Profile profile(Context context) {
    return new Profile(context.key(), gold, items, lastLogin);
  }
}
