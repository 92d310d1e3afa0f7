package dev.tern.testkit.market;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.OnCreate;
import dev.tern.api.OnDelete;
import dev.tern.api.Query;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;

/** {@link Books} as a multi-instance actor. */
@Actor(Instances.MULTI)
public class MultiTrader {
  private Books books = new Books();

  @OnCreate
  void born() {
    books.births++;
  }

  @OnDelete
  void died(UpdateContext context) {
    books.archive(context);
  }

  @Update
  public void give(UpdateContext context, Books.Gift gift) {
    books.give(context, gift, MultiTraderRef.self().takeBack(gift));
  }

  @Update
  public void accept(Books.Gift gift) {
    books.accept(gift);
  }

  @Update
  public void takeBack(Books.Gift gift) {
    books.takeBack(gift);
  }

  @Update
  public void plan(UpdateContext context, Books.Plan plan) {
    books.plan(context, plan, MultiTraderRef.self().carryOut(plan));
  }

  @Update
  public void cancel(UpdateContext context, String name) {
    books.cancel(context, name);
  }

  @Update
  public void carryOut(UpdateContext context, Books.Plan plan) {
    books.carryOut(context, plan);
  }

  @Update
  public void close(UpdateContext context, long delayMs) {
    books.close(context, delayMs);
  }

  @Query
  public Books books() {
    return books;
  }
}
