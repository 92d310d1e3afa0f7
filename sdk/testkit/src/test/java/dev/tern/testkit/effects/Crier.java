package dev.tern.testkit.effects;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;

/** A shared actor whose letters and reminders are as large as its caller likes. */
@Actor(Instances.MULTI)
public class Crier {
  private int cries;

  @Update
  public void cry(UpdateContext context, String to, int paddingBytes) {
    context.send(DiaryRef.to(to).note("cry " + cries++, new byte[paddingBytes]));
  }

  /** Cries again and again, so that some letter is always on its way. */
  @Update
  public void chant(UpdateContext context, String to) {
    cry(context, to, 0);
    context.remind("chant", Duration.ofMillis(10), CrierRef.self().chant(to));
  }

  @Update
  public void hoard(UpdateContext context, String name, int paddingBytes) {
    context.remind(name, Duration.ofDays(1), DiaryRef.to(name).note("", new byte[paddingBytes]));
  }
}
