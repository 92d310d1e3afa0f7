package dev.tern.core.effects;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.Outcomes;
import dev.tern.core.state.Update;
import org.jspecify.annotations.Nullable;

/** The reminders that the runtime itself sets at the end of an actor's life. */
final class Expiry {
  private static final String EXPIRY = Reminder.RESERVED + "expiry";
  private static final String TIDYING = Reminder.RESERVED + "tidying";
  private static final long TIDY_AFTER_MS = (Outcomes.KEPT_S + 120) * 1000;

  private Expiry() {}

  /** Deletes an actor whose last update was at this time. */
  static Reminder after(long updatedMs, ActorType<?> type, ActorId id) {
    byte[] since = new Output().writeVarLong(updatedMs).toBytes();
    return new Reminder(
        EXPIRY, updatedMs + type.expiryMs(), new Send(id, Update.DELETE, since, null));
  }

  /** Has a deleted actor saved once more, when the outcomes of its last calls can be dropped. */
  static Reminder tidying(long deletedMs, ActorId id) {
    return new Reminder(TIDYING, deletedMs + TIDY_AFTER_MS, Send.deletion(id));
  }

  /**
   * A reminder as this build would have set it, or null if it would not have. A type may have been
   * given a longer life since, or an endless one.
   */
  static @Nullable Reminder current(Reminder stored, ActorType<?> type) {
    if (!stored.name().equals(EXPIRY)) {
      return stored;
    }
    long updatedMs = new Input(stored.letter().arguments()).readVarLong();
    return type.expiryMs() == 0 ? null : after(updatedMs, type, stored.letter().to());
  }
}
