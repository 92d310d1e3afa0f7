package dev.tern.testkit.simulation;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.Limits;
import java.time.Duration;

/**
 * Sends letters with no fallback, which fail as they are told to until their receiver is mended.
 */
@Actor(Instances.SINGLE)
public class Mailer {
  private long taken;
  private boolean mended;
  byte[] ballast = {};

  @Update
  public void send(UpdateContext context, String to, String how, int paddingBytes) {
    context.send(MailerRef.to(to).take(how, new byte[paddingBytes]));
  }

  @Update
  public void sendMend(UpdateContext context, String to) {
    context.send(MailerRef.to(to).mend());
  }

  @Update
  public void remind(UpdateContext context, String how) {
    context.remind(how, Duration.ofMillis(100), MailerRef.self().take(how, new byte[0]));
  }

  @Update
  public void take(String how, byte[] padding) {
    taken++;
    switch (mended ? "take" : how) {
      case "throw" -> throw new IllegalStateException("a bug");
      case "decline" -> throw new Rejected("no");
      case "stop" -> throw new RunStopped(RunStopped.Kind.SPINNING);
      case "grow" -> ballast = new byte[Limits.STATE_BYTES + 1];
      default -> {}
    }
  }

  @Update
  public void mend() {
    mended = true;
  }

  @Query
  public long taken() {
    return taken;
  }
}
