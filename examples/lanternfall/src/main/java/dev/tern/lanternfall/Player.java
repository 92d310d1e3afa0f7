package dev.tern.lanternfall;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.OnDelete;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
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
  static final long CRAFTING_PRICE = 20;
  static final Duration CRAFTING_TIME = Duration.ofSeconds(5);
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
  private boolean declinesGifts;
  private boolean crafting;
  private @Nullable Instant lastLogin;
  private final SortedMap<Item, Integer> items = new TreeMap<>();
  private final List<String> paidMatches = new ArrayList<>();
  private final Set<String> vouchers = new LinkedHashSet<>();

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

  /** Takes what a voucher is worth, unless it was ever taken before. Returns the gold. */
  @Update
  public long collectVoucher(String voucher, long worth) {
    // An earlier build kept vouchers among the prizes.
    if (vouchers.add(voucher) && !paidMatches.contains(voucher)) {
      earn(worth);
    }
    return gold;
  }

  /**
   * Gives gold to a friend in any region, and returns how much is left. Whatever fails meanwhile,
   * the gold arrives once: with the friend, or back here if they decline it or are gone, or in the
   * treasury if this account is gone too.
   */
  @Update
  public long give(UpdateContext context, String friend, long amount) {
    spend(amount);
    context.send(
        PlayerRef.to(friend)
            .acceptGift(amount)
            .orElse(PlayerRef.self().earn(amount))
            .orElse(TreasuryRef.to(Treasury.CROWN).deposit(amount)));
    return gold;
  }

  @Update
  public void acceptGift(long amount) {
    if (declinesGifts) {
      throw new Rejected("gifts are not welcome");
    }
    earn(amount);
  }

  @Update
  public void declineGifts(boolean decline) {
    declinesGifts = decline;
  }

  /** Starts making a lantern, which is done in a while even if the player has logged out. */
  @Update
  public void craftLantern(UpdateContext context) {
    if (crafting) {
      throw new Rejected("a lantern is already on the bench");
    }
    spend(CRAFTING_PRICE);
    crafting = true;
    context.remind("craft", CRAFTING_TIME, PlayerRef.self().finishLantern());
  }

  @Update
  public void finishLantern() {
    if (!crafting) {
      throw new Rejected("no lantern is on the bench");
    }
    crafting = false;
    items.merge(Item.LANTERN, 1, Integer::sum);
  }

  /** Closes the account for good. Its name cannot be taken again. */
  @Update
  public void closeAccount(UpdateContext context) {
    context.delete();
  }

  @OnDelete
  void leaveGoldToTheCrown(UpdateContext context) {
    context.send(TreasuryRef.to(Treasury.CROWN).deposit(gold));
  }

  /**
   * Asks the store what a voucher is worth, off the event loop, and returns the gold after that.
   */
  @Task
  public static CompletableFuture<Long> redeem(TaskContext context, String voucher) {
    AppStore store = context.service(AppStore.class);
    return context
        .blocking(() -> store.verify(voucher))
        .thenCompose(worth -> PlayerRef.of(context, context.key()).collectVoucher(voucher, worth));
  }

  /**
   * Buys one item from another player, in any region. Both change, or neither does. The seller is
   * not asked, so no rule may let a player's token call this.
   */
  @Task
  public static CompletableFuture<Void> trade(
      TaskContext context, String seller, Item item, long price) {
    return context.together(
        PlayerRef.to(context.key()).takeBought(item, price),
        PlayerRef.to(seller).handOverSold(item, price));
  }

  @Internal
  @Update
  public void takeBought(Item item, long price) {
    spend(price);
    items.merge(item, 1, Integer::sum);
  }

  @Internal
  @Update
  public void handOverSold(Item item, long price) {
    if (!items.containsKey(item)) {
      throw new Rejected("the seller has no " + item);
    }
    earn(price);
    items.computeIfPresent(item, (_, count) -> count > 1 ? count - 1 : null);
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
