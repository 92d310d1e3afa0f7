package dev.tern.testkit.trades;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Letter;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Trades gold and gems, and notes each deal that it took part in. */
@Actor(Instances.SINGLE)
public class Merchant {
  public static final long STARTING_GOLD = 100;
  public static final long STARTING_GEMS = 5;

  /** Is sent a letter by each part. */
  public static final String NOTARY = "notary";

  /** What one merchant gains by a deal. Over all legs it comes to nothing. */
  public record Leg(String merchant, long gold, long gems) {}

  /** All that a merchant holds. */
  public record Holdings(long gold, long gems, List<Long> deals, List<Long> attested) {}

  private long gold = STARTING_GOLD;
  private long gems = STARTING_GEMS;
  private final List<Long> deals = new ArrayList<>();
  private final List<Long> attested = new ArrayList<>();

  @Task
  public static CompletableFuture<Void> deal(TaskContext context, long deal, List<Leg> legs) {
    return context.together(
        legs.stream()
            .map(it -> MerchantRef.to(it.merchant).settle(deal, it))
            .toArray(Letter[]::new));
  }

  @Internal
  @Update
  public void settle(UpdateContext context, long deal, Leg leg) {
    deals.add(deal);
    gold += leg.gold;
    gems += leg.gems;
    context.send(MerchantRef.to(NOTARY).attest(deal));
    if (gold < 0 || gems < 0) {
      throw new Rejected(context.key() + " cannot afford it");
    }
  }

  @Internal
  @Update
  public void attest(long deal) {
    attested.add(deal);
  }

  /** An ordinary update, which a hold must neither lose nor let in. */
  @Update
  public void dealAlone(long deal) {
    deals.add(deal);
  }

  @Query
  public Holdings holdings() {
    return new Holdings(gold, gems, deals, attested);
  }
}
