package dev.tern.testkit.probe;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.OnDelete;
import dev.tern.api.Presence;
import dev.tern.api.Query;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** An actor that pays another in each way that an effect can, and counts what it is paid. */
@Actor(Instances.SINGLE)
public class Tenant {
  private static final Duration NOTICE = Duration.ofSeconds(20);

  private int payments;
  private String heir = "";

  @Update
  public void receive() {
    payments++;
  }

  @Update
  public void pay(UpdateContext context, String to) {
    context.send(TenantRef.to(to).receive());
  }

  @Update
  public void payThrough(UpdateContext context, String agent, String to) {
    context.send(TenantRef.to(agent).pay(to));
  }

  @Update
  public void payLaterThrough(UpdateContext context, String agent, String to) {
    context.send(TenantRef.to(agent).payInAMinute(to));
  }

  @Update
  public void payOrKeep(UpdateContext context, String to) {
    context.send(TenantRef.to(to).receive().orElse(TenantRef.self().receive()));
  }

  @Update
  public void payEither(UpdateContext context, String to, String otherwise) {
    context.send(TenantRef.to(to).receive().orElse(TenantRef.to(otherwise).receive()));
  }

  @Update
  public void payLater(UpdateContext context, String to) {
    context.remind("rent", NOTICE, TenantRef.to(to).receive());
  }

  @Update
  public void rememberToPay(UpdateContext context, String to) {
    context.remind("rent", NOTICE, TenantRef.self().pay(to));
  }

  @Update
  public void leaveLater(UpdateContext context, String to) {
    heir = to;
    context.deleteAfter(NOTICE);
  }

  @OnDelete
  void bequeath(UpdateContext context) {
    pay(context, heir);
  }

  @Query
  @Presence(joined = "moveIn", left = "payLater")
  public void rent(String to) {}

  @Query
  @Presence(joined = "moveIn", left = "leaveLater")
  public void own(String to) {}

  @Update
  public void moveIn(String to) {}

  @Update
  public void payInAMinute(UpdateContext context, String to) {
    context.remind("rent", Duration.ofMinutes(1), TenantRef.to(to).receive());
  }

  @Task
  public static CompletableFuture<Void> signForAMinute(TaskContext context, String to) {
    return context.together(
        TenantRef.to(context.key()).payInAMinute(to), TenantRef.to(to).moveIn(to));
  }

  @Task
  public static CompletableFuture<Void> sign(TaskContext context, String to, boolean leaves) {
    var self = TenantRef.to(context.key());
    return context.together(
        leaves ? self.leaveLater(to) : self.payLater(to), TenantRef.to(to).moveIn(to));
  }

  @Query
  public int payments() {
    return payments;
  }
}
