package dev.tern.core.effects;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.StoredState;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link PresenceLeases} that go with a state which an operator has read, and may put back. */
public final class StoredLeases {
  private StoredLeases() {}

  /** Spares nearly every header a parse. */
  public static boolean mayBeIn(byte[] header) {
    return new String(header, StandardCharsets.ISO_8859_1).contains(PresenceLeases.PREFIX);
  }

  /** Takes them out of what {@link ActorEffects#writeHeader} wrote. */
  public static byte[] in(Input header, boolean hasTrades) {
    return among(StoredReminders.in(header, hasTrades));
  }

  static byte[] among(Collection<Reminder> reminders) {
    List<Reminder> leases =
        reminders.stream()
            .filter(it -> PresenceLeases.isLease(it) && it.phase() != Reminder.Phase.UNJOINED)
            .toList();
    return leases.isEmpty()
        ? StoredState.NO_BYTES
        : new Output().writeList(leases, StoredLeases::write).toBytes();
  }

  /** They have no times. Null if the bytes are not what {@link #in} gave. */
  public static @Nullable List<Reminder> read(ActorId actor, byte[] leases) {
    try {
      List<Reminder> all =
          leases.length == 0 ? List.of() : new Input(leases).readList(in -> readOne(actor, in));
      return all.stream().allMatch(PresenceLeases::isLease) ? all : null;
    } catch (Malformed e) {
      return null;
    }
  }

  private static Reminder readOne(ActorId actor, Input in) {
    return new Reminder(in.readString(), 0, new Send(actor, in.readInt(), in.readBytes(), null));
  }

  private static void write(Reminder lease, Output out) {
    out.writeString(lease.name()).writeInt(lease.letter().method());
    out.writeBytes(lease.letter().arguments());
  }
}
