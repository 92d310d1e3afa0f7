package dev.tern.testkit.probe;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;

/** An actor that pays another in each way that an effect can, and counts what it is paid. */
@Actor(Instances.SINGLE)
public class Tenant {
  private static final Duration NOTICE = Duration.ofSeconds(20);

  private int payments;

  @Update
  public void receive() {
    payments++;
  }

  @Update
  public void pay(UpdateContext context, String to) {
    context.send(TenantRef.to(to).receive());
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

  @Query
  public int payments() {
    return payments;
  }
}
