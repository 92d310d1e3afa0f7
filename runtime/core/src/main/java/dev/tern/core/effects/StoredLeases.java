package dev.tern.core.effects;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.StoredState;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reminders that go with a state which an operator has read, and may put back: its {@link
 * PresenceLeases}, and those that were overdue. No call could have seen the state without the
 * latter, so they run on it again.
 */
public final class StoredLeases {
  private static final String OVERDUE = Reminder.RESERVED + "overdue ";

  private StoredLeases() {}

  /** Spares nearly every header a parse. */
  public static boolean mayBeIn(byte[] header) {
    return new String(header, StandardCharsets.ISO_8859_1).contains(PresenceLeases.PREFIX);
  }

  /** Picks them from an actor's reminders, the earliest first, as they were at a time. */
  public static byte[] among(ActorId actor, Collection<Reminder> reminders, long atMs) {
    List<Reminder> kept = new ArrayList<>();
    for (Reminder it : reminders) {
      if (PresenceLeases.isLease(it) && it.phase() != Reminder.Phase.UNJOINED) {
        kept.add(it);
      } else if (it.dueMs() <= atMs && changesTheState(actor, it)) {
        kept.add(new Reminder("%s%08d".formatted(OVERDUE, kept.size()), 0, it.letter()));
      }
    }
    return kept.isEmpty()
        ? StoredState.NO_BYTES
        : new Output().writeList(kept, StoredLeases::write).toBytes();
  }

  private static boolean changesTheState(ActorId actor, Reminder it) {
    return it.letter().to().equals(actor)
        && !it.isTick()
        && (it.name().startsWith(OVERDUE) || !it.name().startsWith(Reminder.RESERVED));
  }

  /**
   * Leases have no times, and the others are long due. Null if {@link #among} gave no such bytes.
   */
  public static @Nullable List<Reminder> read(ActorId actor, byte[] leases) {
    try {
      List<Reminder> all =
          leases.length == 0 ? List.of() : new Input(leases).readList(in -> readOne(actor, in));
      return all.stream()
              .allMatch(it -> PresenceLeases.isLease(it) || it.name().startsWith(OVERDUE))
          ? all
          : null;
    } catch (Malformed e) {
      return null;
    }
  }

  private static Reminder readOne(ActorId actor, Input in) {
    String name = in.readString();
    Send letter = new Send(actor, in.readInt(), in.readBytes(), null);
    return new Reminder(name, 1, letter.with(Send.Doubt.REPEATED));
  }

  private static void write(Reminder lease, Output out) {
    out.writeString(lease.name()).writeInt(lease.letter().method());
    out.writeBytes(lease.letter().arguments());
  }
}
