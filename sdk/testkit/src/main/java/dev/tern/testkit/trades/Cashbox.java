package dev.tern.testkit.trades;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gives coins to a broker, who passes them on to the bank. One that is rejected is taken back. */
@Actor(Instances.SINGLE)
public class Cashbox {
  public static final String BROKER = "broker";
  public static final String BANK = "bank";

  /** The broker has it in its state, and in all that it answers or writes to itself. */
  public static final String SECRET = "the broker's home address";

  /** How a coin goes to the broker. */
  public enum Way {
    LETTER,
    TASK,
    TASK_THAT_READS,
    NESTED_TASK,
    TASK_TO_SHARED,
    TRADE_OF_BROKER,
    TRADE_OF_GIVER
  }

  private final List<Long> coins = new ArrayList<>();
  private String note = "";
  private boolean faulty;

  @Update
  public void give(UpdateContext context, long coin, Way way) {
    context.send(
        way == Way.LETTER
            ? CashboxRef.to(BROKER).pass(coin).orElse(CashboxRef.self().keep(coin))
            : CashboxRef.self().pay(coin, way));
  }

  @Task
  public static CompletableFuture<Void> pay(TaskContext context, long coin, Way way) {
    CashboxRef broker = CashboxRef.of(context, BROKER);
    CompletableFuture<Void> paid =
        switch (way) {
          case LETTER, TASK -> broker.pass(coin);
          case TASK_THAT_READS -> broker.passAndTell(coin).thenAccept(_ -> {});
          case NESTED_TASK -> broker.passInTask(coin);
          case TASK_TO_SHARED -> SharedCashboxRef.of(context, BROKER).pass(coin);
          case TRADE_OF_BROKER ->
              context.together(
                  CashboxRef.to(BROKER).pass(coin), CashboxRef.to(context.key()).note(""));
          case TRADE_OF_GIVER ->
              context.together(
                  CashboxRef.to(context.key()).note(""), CashboxRef.to(BROKER).pass(coin));
        };
    return paid.exceptionallyCompose(_ -> CashboxRef.of(context, context.key()).keep(coin));
  }

  @Task
  public static CompletableFuture<Void> passInTask(TaskContext context, long coin) {
    return CashboxRef.of(context, BROKER)
        .note("")
        .thenCompose(_ -> CashboxRef.of(context, BANK).keep(coin));
  }

  @Update
  public void pass(UpdateContext context, long coin) {
    note = SECRET;
    context.send(CashboxRef.to(BANK).keep(coin).orElse(CashboxRef.self().note(SECRET)));
  }

  @Update
  public String passAndTell(UpdateContext context, long coin) {
    pass(context, coin);
    return note;
  }

  /** The letter has no fallback, so it is dead if the bank is faulty. */
  @Update
  public void owe(UpdateContext context, long coin) {
    context.send(CashboxRef.to(BANK).keep(coin));
  }

  /** The coin goes to the bank as the fallback of a letter to itself. */
  @Update
  public void passByDetour(UpdateContext context, long coin) {
    context.send(CashboxRef.self().decline(SECRET).orElse(CashboxRef.to(BANK).keep(coin)));
  }

  @Update
  public void decline(String reason) {
    throw new Rejected(reason);
  }

  @Update
  public void note(String text) {
    note += text;
  }

  @Update
  public void setFaulty(boolean now) {
    faulty = now;
  }

  @Update
  public void keep(long coin) {
    if (faulty) {
      throw new IllegalStateException("a planted fault");
    }
    coins.add(coin);
  }

  @Query
  public List<Long> coins() {
    return coins;
  }
}
