package dev.tern.testkit.treasury;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import dev.tern.testkit.probe.MultiProbeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A balance that may go below zero, so that all balances together should always make zero. */
@Actor(Instances.SINGLE)
public class Treasury {
  private long balance;
  private List<String> subsidiaries = new ArrayList<>();

  /** Returns the opposite change, for another treasury to make. */
  @Update
  public long change(long by) {
    balance += by;
    return -by;
  }

  @Update
  public void adopt(String subsidiary) {
    subsidiaries.add(subsidiary);
  }

  /** Sends gold in a letter, and takes it back if that is rejected. */
  @Update
  public void mail(UpdateContext context, String to, long gold) {
    balance -= gold;
    context.send(TreasuryRef.to(to).change(gold).orElse(TreasuryRef.self().change(gold)));
  }

  @Query
  public long balance() {
    return balance;
  }

  @Query
  public List<String> subsidiaries() {
    return subsidiaries;
  }

  @Query
  public byte[] book() {
    return new byte[4_500_000];
  }

  /** Takes out 1, reads so many large books in turn, and then pays it. */
  @Task
  public static CompletableFuture<Long> payAfterAudit(TaskContext context, String to, int books) {
    TreasuryRef own = TreasuryRef.of(context, context.key());
    CompletableFuture<Long> gold = own.change(-1);
    for (int i = 0; i < books; i++) {
      gold = gold.thenCompose(it -> own.book().thenApply(_ -> it));
    }
    return gold.thenCompose(TreasuryRef.of(context, to)::change);
  }

  /** Takes 10, 20, 30 and so on from the payers at once, and pays each sum in as it comes. */
  @Task
  public static CompletableFuture<Void> levy(TaskContext context, List<String> payers) {
    CompletableFuture<?>[] paid = new CompletableFuture<?>[payers.size()];
    for (int i = 0; i < paid.length; i++) {
      paid[i] = move(context, payers.get(i), context.key(), 10L * (i + 1));
    }
    return CompletableFuture.allOf(paid);
  }

  /** Endows a subsidiary under a minted key, and tells a witness. */
  @Task
  public static CompletableFuture<String> spinOff(TaskContext context, String witness) {
    String key = context.mintKey();
    return TreasuryRef.of(context, context.key())
        .adopt(key)
        .thenCompose(_ -> move(context, context.key(), key, 7))
        .thenCompose(_ -> TreasuryRef.of(context, witness).adopt(key))
        .thenApply(_ -> key);
  }

  /** Pays out whatever there is, and so nothing if it were run again from the start. */
  @Task
  public static CompletableFuture<Long> payOutAll(TaskContext context, String to) {
    return TreasuryRef.of(context, context.key())
        .balance()
        .thenCompose(
            gold ->
                gold <= 0
                    ? CompletableFuture.completedFuture(0L)
                    : move(context, context.key(), to, gold).thenApply(_ -> gold));
  }

  /** The same, but the payment has a key of its own, and so is remembered as any key is. */
  @Task
  public static CompletableFuture<Long> payOutUnderKey(TaskContext context, String to) {
    TreasuryRef own = TreasuryRef.of(context, context.key());
    return own.balance()
        .thenCompose(gold -> own.change(-gold))
        .thenCompose(TreasuryRef.of(context, to).withIdempotencyKey("pay-out")::change)
        .thenApply(opposite -> -opposite);
  }

  /** As {@link #collect}, and the other's task has a key of its own. */
  @Task
  public static CompletableFuture<Long> collectUnderKey(TaskContext context, String from) {
    return TreasuryRef.of(context, from).withIdempotencyKey("collect").payOutAll(context.key());
  }

  /** Notes a fee in a multi-instance actor, under a key of its own. */
  @Task
  public static CompletableFuture<Void> noteUnderKey(TaskContext context, String register) {
    return MultiProbeRef.of(context, register)
        .withIdempotencyKey("note")
        .append(1, 0)
        .thenAccept(_ -> {});
  }

  /** Has another treasury pay all that it has to this one. */
  @Task
  public static CompletableFuture<Long> collect(TaskContext context, String from) {
    return TreasuryRef.of(context, from).payOutAll(context.key());
  }

  /** Notes a fee in a multi-instance actor, and does not wait for the verdict. */
  @Task
  public static CompletableFuture<Void> noteInPassing(TaskContext context, String register) {
    return MultiProbeRef.of(context, register).tentatively().append(1, 0).thenAccept(_ -> {});
  }

  /** Pays a sum that blocking work names. */
  @Task
  public static CompletableFuture<Long> payQuote(TaskContext context, String to) {
    Supplier<?> quotes = context.service(Supplier.class);
    return context
        .blocking(() -> (Long) quotes.get())
        .thenCompose(gold -> move(context, context.key(), to, gold).thenApply(_ -> gold));
  }

  /** Asks the bank, pays 1 whatever it says, and only then tells what that was. */
  @Task
  public static CompletableFuture<String> askBank(TaskContext context, String to) {
    return context
        .blocking(context.service(Bank.class)::ask)
        .handle(
            (reply, failure) ->
                failure == null
                    ? "ends in " + Integer.toHexString(reply.charAt(reply.length() - 1))
                    : failure.toString())
        .thenCompose(heard -> move(context, context.key(), to, 1).thenApply(_ -> heard));
  }

  /** Takes out 1, does so many pieces of blocking work in turn, and then pays it. */
  @Task
  public static CompletableFuture<Long> paySlowly(TaskContext context, String to, int pieces) {
    CompletableFuture<Long> gold = TreasuryRef.of(context, context.key()).change(-1);
    for (int i = 0; i < pieces; i++) {
      gold = gold.thenCompose(it -> context.blocking(() -> it));
    }
    return gold.thenCompose(TreasuryRef.of(context, to)::change);
  }

  /** Takes out 1, waits for a slow task that moves nothing, and then pays it. */
  @Task
  public static CompletableFuture<Long> payAfterTask(TaskContext context, String to, int pieces) {
    TreasuryRef other = TreasuryRef.of(context, to);
    return TreasuryRef.of(context, context.key())
        .change(-1)
        .thenCompose(gold -> other.paySlowly(to, pieces).thenCompose(_ -> other.change(gold)));
  }

  /** Pays 1, and then calls a task of its own actor that moves nothing. */
  @Task
  public static CompletableFuture<Long> payAndCallTask(TaskContext context, String to) {
    return paySlowly(context, to, 0)
        .thenCompose(_ -> TreasuryRef.of(context, context.key()).paySlowly(context.key(), 0));
  }

  /** Has an agent pay 1 by a task of its own, which has the order as its key if there is one. */
  @Task
  public static CompletableFuture<Long> payThrough(
      TaskContext context, String agent, String to, String order) {
    TreasuryRef payer = TreasuryRef.of(context, agent);
    return (order.isEmpty() ? payer : payer.withIdempotencyKey(order)).paySlowly(to, 0);
  }

  /** Pays 1, and takes it out under a key of its caller's choice. */
  @Task
  public static CompletableFuture<Long> payOrder(TaskContext context, String to, String order) {
    return TreasuryRef.of(context, context.key())
        .withIdempotencyKey(order)
        .change(-1)
        .thenCompose(TreasuryRef.of(context, to)::change);
  }

  /** Breaks the rules: takes the sum from outside its context, and pays nothing if that is 0. */
  @Task
  public static CompletableFuture<Long> payWhim(TaskContext context, String to) {
    long gold = (Long) context.service(Supplier.class).get();
    return gold == 0
        ? CompletableFuture.completedFuture(0L)
        : move(context, context.key(), to, gold).thenApply(_ -> gold);
  }

  @Query
  public long decline() {
    throw new Rejected("declined");
  }

  /** Begins with work or with a read, as the outside world says, and then pays 1. */
  @Task
  public static CompletableFuture<Long> workOnAWhim(TaskContext context, String to) {
    CompletableFuture<?> first =
        context.service(Supplier.class).get().equals(0L)
            ? context.blocking(() -> 0L)
            : TreasuryRef.of(context, context.key()).decline();
    return first
        .handle((_, _) -> 1L)
        .thenCompose(gold -> move(context, context.key(), to, gold).thenApply(_ -> gold));
  }

  /** Pays 5, and takes it back if the receiver's update fails. */
  @Task
  public static CompletableFuture<Long> payOrUndo(TaskContext context, String to) {
    TreasuryRef own = TreasuryRef.of(context, context.key());
    return own.change(-5)
        .thenCompose(
            gold ->
                TreasuryRef.of(context, to).change(gold).exceptionallyCompose(_ -> own.change(5)));
  }

  /** Notes a fee in a multi-instance actor, and then pays it. */
  @Task
  public static CompletableFuture<Long> noteAndPay(TaskContext context, String register) {
    return MultiProbeRef.of(context, register)
        .append(1, 0)
        .thenCompose(_ -> TreasuryRef.of(context, context.key()).change(-1));
  }

  /** Pays one, notes that in a multi-instance actor, and then pays another. */
  @Task
  public static CompletableFuture<Long> payInTurn(
      TaskContext context, String first, String register, String last) {
    return TreasuryRef.of(context, first)
        .change(1)
        .thenCompose(_ -> MultiProbeRef.of(context, register).append(1, 0))
        .thenCompose(_ -> TreasuryRef.of(context, last).change(1));
  }

  /** Pays two at once, and when the first has its gold, pays it a sum from outside as well. */
  @Task
  public static CompletableFuture<Long> payTwo(TaskContext context, String first, String second) {
    CompletableFuture<Long> paid = TreasuryRef.of(context, second).change(1);
    TreasuryRef favoured = TreasuryRef.of(context, first);
    return favoured
        .change(1)
        .thenCompose(_ -> favoured.change((Long) context.service(Supplier.class).get()))
        .thenCompose(_ -> paid);
  }

  private static CompletableFuture<Long> move(
      TaskContext context, String from, String to, long gold) {
    return TreasuryRef.of(context, from)
        .change(-gold)
        .thenCompose(TreasuryRef.of(context, to)::change);
  }
}
