package dev.tern.core.ownership;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.directory.Location;
import dev.tern.core.effects.OwedEffects;
import dev.tern.core.effects.StoredLeases;
import dev.tern.core.effects.StoredReminders;
import dev.tern.core.sequencer.SequencerHeader;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.StoredState;
import dev.tern.core.trade.StoredTrades;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How every stored {@link OwnershipRecord}'s header begins. Unless it is a pointer's, the {@link
 * OwnedActor}'s part follows.
 */
public record OwnershipHeader(Standing standing, Location location) {
  /** For a row that is only shown: a time by which no reminder was due. It spares most a parse. */
  public static final long LEASES_ALONE = Long.MIN_VALUE;

  /** Ordinals are on disk. */
  public enum Standing {
    /** Not here. The location is the best that is known. */
    POINTER,
    RESIDENT,
    /** Given up for good, and held only until the location's region has taken it. */
    MOVING;

    private static final Standing[] ALL = values();
  }

  public static OwnershipHeader read(Input in) {
    return new OwnershipHeader(in.readEnum(Standing.ALL), Location.read(in));
  }

  /** A stored actor's header, as it would be if the actor had been given up to a location. */
  public static byte[] readdress(byte[] header, Location to) {
    Input in = new Input(header);
    read(in);
    Output out = new OwnershipHeader(Standing.MOVING, to).write(new Output());
    return out.writeRaw(in.readRaw(in.remaining())).toBytes();
  }

  /** The whole header of a pointer. */
  public static byte[] pointingTo(Location at) {
    return new OwnershipHeader(Standing.POINTER, at).write(new Output()).toBytes();
  }

  /** The version of a stored actor, with which the resident's part begins. */
  public static long versionIn(byte[] stored) {
    Input in = new Input(StoredState.load(stored).header());
    read(in);
    return in.readVarLong();
  }

  /** A stored actor or pointer, as an operator sees it. A claim alone says nothing of an actor. */
  static ActorRow rowOf(ActorId actor, StoredState image, long atMs) {
    Input in = new Input(image.header());
    OwnershipHeader header = read(in);
    if (header.standing != Standing.RESIDENT && header.location.generation() > 1) {
      return ActorRow.unsettled(actor);
    }
    long version = header.standing == Standing.POINTER ? 0 : in.readVarLong();
    // A trade that holds it may have been confirmed already.
    if (header.standing != Standing.POINTER && mayBeHeld(in)) {
      return ActorRow.unsettled(actor);
    }
    return ActorRow.of(actor, version, LiveState.hasEnded(image.state()), image.state())
        .withLeases(version == 0 ? StoredState.NO_BYTES : leasesIn(actor, image.header(), atMs));
  }

  /**
   * As {@link #rowOf}. A damaged row must be asked for by name, which is refused with the reason.
   */
  public static ActorRow rowOrUnsettled(ActorId actor, byte[] stored, long atMs) {
    try {
      return rowOf(actor, StoredState.load(stored), atMs);
    } catch (RuntimeException _) {
      return ActorRow.unsettled(actor);
    }
  }

  /**
   * A row with no state, or null unless a run of this task sleeps in the header. One that is
   * damaged runs no task.
   */
  public static @Nullable ActorRow rowIfAsleepIn(int task, ActorId actor, byte[] stored) {
    try {
      if (!hasAffairs(stored)) {
        return null;
      }
      return effectsIn(StoredState.load(stored).header(), StoredReminders::in)
          .filter(it -> StoredReminders.holdSleeperOf(task, it))
          // A task can sleep with an actor that has had no update.
          .map(_ -> ActorRow.of(actor, Math.max(1, versionIn(stored)), false, StoredState.NO_BYTES))
          .orElse(null);
    } catch (RuntimeException _) {
      return null;
    }
  }

  /** The tasks that sleep in the header of a stored actor, as they were packed. */
  public static List<byte[]> sleepersIn(byte[] stored) {
    return hasAffairs(stored)
        ? effectsIn(StoredState.load(stored).header(), StoredReminders::in)
            .map(StoredReminders::sleepersAmong)
            .orElse(List.of())
        : List.of();
  }

  /** The letters that a stored actor has yet to deliver, and those of its reminders. */
  public static List<Send> lettersIn(byte[] stored) {
    if (!hasAffairs(stored)) {
      return List.of();
    }
    byte[] header = StoredState.load(stored).header();
    List<Reminder> reminders = effectsIn(header, StoredReminders::in).orElse(List.of());
    return Stream.concat(owedIn(header).letters(), reminders.stream().map(Reminder::letter))
        .toList();
  }

  /** The {@link ActorRow#leases} in the header of a stored actor, as of a time. */
  public static byte[] leasesIn(ActorId actor, byte[] header, long atMs) {
    return atMs == LEASES_ALONE && !StoredLeases.mayBeIn(header)
        ? StoredState.NO_BYTES
        : effectsIn(header, StoredReminders::in)
            .map(it -> StoredLeases.among(actor, it, atMs))
            .orElse(StoredState.NO_BYTES);
  }

  /** Given the header of a stored actor. */
  public static OwedEffects owedIn(byte[] header) {
    return effectsIn(header, OwedEffects::read).orElse(OwedEffects.NONE);
  }

  /** The reader is also told whether they begin with trades. */
  private static <T> Optional<T> effectsIn(byte[] header, BiFunction<Input, Boolean, T> reader) {
    Input in = new Input(header);
    read(in);
    in.readVarLong();
    int parts = partsIn(in);
    if ((parts & OwnedActor.HAS_SEQUENCER) != 0) {
      SequencerHeader.skip(in);
    }
    return (parts & OwnedActor.HAS_AFFAIRS) == 0
        ? Optional.empty()
        : Optional.of(reader.apply(in, (parts & OwnedActor.HAS_TRADES) != 0));
  }

  /** Whether a stored actor has ever had a letter, a reminder or a timer. */
  public static boolean hasAffairs(byte[] stored) {
    Input in = new Input(StoredState.load(stored).header());
    if (read(in).standing == Standing.POINTER) {
      return false;
    }
    in.readVarLong();
    return (partsIn(in) & OwnedActor.HAS_AFFAIRS) != 0;
  }

  /** Given the header of a stored actor. One that has a sequencer does not trade. */
  public static StoredTrades tradesIn(byte[] header) {
    Input in = new Input(header);
    read(in);
    in.readVarLong();
    int parts = partsIn(in);
    return (parts & OwnedActor.HAS_TRADES) != 0 && (parts & OwnedActor.HAS_SEQUENCER) == 0
        ? StoredTrades.read(in)
        : StoredTrades.NONE;
  }

  private static boolean mayBeHeld(Input afterVersion) {
    int parts = partsIn(afterVersion);
    return (parts & OwnedActor.HAS_TRADES) != 0
        && ((parts & OwnedActor.HAS_SEQUENCER) != 0 || StoredTrades.beginsWithHold(afterVersion));
  }

  /** Given what follows the version, the flags of the header's other parts. */
  private static int partsIn(Input rest) {
    rest.readVarLong();
    return rest.readByte();
  }

  /** Where a stored actor went, or null if it is still held here. */
  static @Nullable Location pointerIn(byte[] stored) {
    OwnershipHeader header = read(new Input(StoredState.load(stored).header()));
    return header.standing == Standing.POINTER ? header.location : null;
  }

  /** A pointer as it is kept in memory, where one more byte marks it if the store has none. */
  byte[] asCached(boolean recorded) {
    Output out = write(new Output());
    return (recorded ? out : out.writeByte(0)).toBytes();
  }

  /** Given what follows this header, whether it is that of a record in the store. */
  boolean recorded(Input rest) {
    return standing != Standing.POINTER || rest.remaining() == 0;
  }

  Output write(Output out) {
    location.write(out.writeByte(standing.ordinal()));
    return out;
  }
}
