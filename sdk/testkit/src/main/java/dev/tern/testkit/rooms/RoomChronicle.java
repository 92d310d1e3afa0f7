package dev.tern.testkit.rooms;

import dev.tern.api.Context;
import dev.tern.api.EventLog;
import dev.tern.api.Letter;
import dev.tern.api.Recurrence;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;

/** The state of a room of either kind. */
public class RoomChronicle {
  static final long TICK_MS = 500;

  /** What can happen in a room. */
  public enum Occasion {
    JOINED,
    LEFT,
    OPENED,
    TICKED,
    PAYOUT_SET,
    PAID
  }

  /** One event. Only those of presence have a player. */
  public record Happening(Occasion occasion, String player, long atMs) {}

  EventLog<Happening> log = new EventLog<>(10_000);
  private boolean isOpen;

  void note(Context context, Occasion occasion, String player) {
    log.publish(context, new Happening(occasion, player, context.now().toEpochMilli()));
  }

  void open(UpdateContext context, Letter tick) {
    if (!isOpen) {
      isOpen = true;
      note(context, Occasion.OPENED, "");
      context.repeat("tick", Recurrence.every(Duration.ofMillis(TICK_MS)), tick);
    }
  }

  void setPayout(UpdateContext context, long atMs, Letter pay) {
    LocalTime time = LocalTime.ofInstant(Instant.ofEpochMilli(atMs), ZoneOffset.UTC);
    context.repeat("pay", Recurrence.daily(time, ZoneOffset.UTC), pay);
    note(context, Occasion.PAYOUT_SET, "");
  }
}
