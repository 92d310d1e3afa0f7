package dev.tern.core.state;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import org.jspecify.annotations.Nullable;

/** Something that an update asked for beyond its change of state. */
public sealed interface Effect {
  /** About what the runtime must keep for it. */
  default int weightBytes() {
    return 0;
  }

  /** A letter with its address filled in, and the letter that takes its place if it is rejected. */
  record Send(ActorId to, int method, byte[] arguments, @Nullable Send otherwise)
      implements Effect {
    private static final int OVERHEAD_BYTES = 32;

    public static Send read(Input in) {
      return new Send(
          ActorId.read(in), in.readInt(), in.readBytes(), in.readBoolean() ? read(in) : null);
    }

    public void write(Output out) {
      to.write(out);
      out.writeInt(method).writeBytes(arguments).writeBoolean(otherwise != null);
      if (otherwise != null) {
        otherwise.write(out);
      }
    }

    @Override
    public int weightBytes() {
      return OVERHEAD_BYTES
          + to.bytes().length
          + arguments.length
          + (otherwise == null ? 0 : otherwise.weightBytes());
    }
  }

  /** A letter that waits, durably, for a time on the wall clock. */
  record Reminder(String name, long dueMs, Send letter) implements Effect {
    /** Starts the names that the runtime keeps for itself. */
    public static final String RESERVED = "tern:";

    public static Reminder read(Input in) {
      return new Reminder(in.readString(), in.readVarLong(), Send.read(in));
    }

    public void write(Output out) {
      letter.write(out.writeString(name).writeVarLong(dueMs));
    }

    @Override
    public int weightBytes() {
      return name.length() + letter.weightBytes();
    }
  }

  /** A letter that waits in memory. */
  record Timer(String name, long delayMs, Send letter) implements Effect {
    @Override
    public int weightBytes() {
      return name.length() + letter.weightBytes();
    }
  }

  /** The end of the reminder or timer of a name. */
  record Cancellation(String name) implements Effect {}

  /** The end of the actor after a delay, which replaces any earlier one. */
  record LaterDeletion(long delayMs) implements Effect {}

  /** The end of the actor, and so of all its reminders and timers. */
  record Deletion() implements Effect {}
}
