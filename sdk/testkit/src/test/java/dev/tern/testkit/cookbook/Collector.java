package dev.tern.testkit.cookbook;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

@Actor(Instances.SINGLE)
public class Collector {
  private long gold = 100;
  private final List<String> cards = new ArrayList<>(List.of("pawn"));
  private final Map<String, Long> offers = new LinkedHashMap<>();

  @Update
  public void offer(String card, long price) {
    if (price < 0) {
      throw new Rejected("a price cannot be negative");
    }
    offers.put(card, price);
  }

  @Task
  public static CompletableFuture<Void> buy(
      TaskContext context, String seller, String card, long price) {
    return context.together(
        CollectorRef.to(context.key()).pay(card, price), CollectorRef.to(seller).sell(card, price));
  }

  @Internal
  @Update
  public void pay(String card, long price) {
    if (price > gold) {
      throw new Rejected("not enough gold");
    }
    gold -= price;
    cards.add(card);
  }

  @Internal
  @Update
  public void sell(String card, long price) {
    if (!offers.remove(card, price) || !cards.remove(card)) {
      throw new Rejected("not for sale at that price");
    }
    gold += price;
  }

  @Query
  public String show() {
    return gold + " " + cards;
  }
}
