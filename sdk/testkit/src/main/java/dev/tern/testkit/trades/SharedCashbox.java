package dev.tern.testkit.trades;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;

/** A {@link Cashbox} that keeps no coins, and has a copy in each region. */
@Actor(Instances.MULTI)
public class SharedCashbox {
  private String note = "";

  @Update
  public void pass(UpdateContext context, long coin) {
    note = Cashbox.SECRET;
    context.send(CashboxRef.to(Cashbox.BANK).keep(coin));
  }

  @Update
  public String draw(UpdateContext context) {
    note = context.random().nextLong() + " " + context.mintKey();
    return note;
  }

  @Query
  public String note() {
    return note;
  }
}
