package dev.tern.core.state;

import dev.tern.api.Recurrence;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Something that an update asked for beyond its change of state. */
public sealed interface Effect {
  /** About what the runtime must keep for it. */
  default int weightBytes() {
    return 0;
  }

  /** The same, with any letter in it marked as a player's doing. */
  default Effect causedBy(String player) {
    return this;
  }

  static void writeAny(Effect effect, Output out) {
    switch (effect) {
      case Send it -> it.write(out.writeByte(0));
      case Reminder it -> it.write(out.writeByte(1));
      case Timer(String name, long delayMs, Send letter) ->
          letter.write(out.writeByte(2).writeString(name).writeLong(delayMs));
      case Cancellation(String name) -> out.writeByte(3).writeString(name);
      case LaterDeletion(long delayMs) -> out.writeByte(4).writeLong(delayMs);
      case Deletion _ -> out.writeByte(5);
      case Clearing _ -> out.writeByte(6);
      case TaskStart(Send letter) -> letter.write(out.writeByte(7));
    }
  }

  static Effect readAny(Input in) {
    return switch (in.readByte()) {
      case 0 -> Send.read(in);
      case 1 -> Reminder.read(in);
      case 2 -> new Timer(in.readString(), in.readLong(), Send.read(in));
      case 3 -> new Cancellation(in.readString());
      case 4 -> new LaterDeletion(in.readLong());
      case 5 -> new Deletion();
      case 6 -> new Clearing();
      case 7 -> new TaskStart(Send.read(in));
      default -> throw new Malformed("this is no effect");
    };
  }

  /**
   * A letter with its address filled in, and the letter that takes its place if it is rejected.
   *
   * @param player whose call led to it, as the quarantine names him; empty if none is known
   * @param repeats whether it is one firing of a reminder that repeats
   */
  record Send(
      ActorId to,
      int method,
      byte[] arguments,
      @Nullable Send otherwise,
      String player,
      Doubt doubt,
      boolean repeats)
      implements Effect {
    private static final int OVERHEAD_BYTES = 32;
    private static final int HAS_FALLBACK = 1;
    private static final int HAS_PLAYER = 2;
    private static final int DOUBT_SHIFT = 2;
    private static final int REPEATS = 16;

    /** What a restore has made of a letter of an actor to itself. Ordinals are stored. */
    public enum Doubt {
      NONE,
      /** It may be a missing part of a trade, which no rejection may discard. */
      OWED,
      /** It must run, but may have run before, so the letters that it sends may have arrived. */
      REPEATED;

      private static final Doubt[] ALL = values();

      static Doubt in(int flags) {
        if (flags >>> DOUBT_SHIFT >= ALL.length) {
          throw new Malformed("a letter has unknown flags");
        }
        return ALL[flags >>> DOUBT_SHIFT];
      }
    }

    public Send(ActorId to, int method, byte[] arguments, @Nullable Send otherwise, String player) {
      this(to, method, arguments, otherwise, player, Doubt.NONE, false);
    }

    public Send(ActorId to, int method, byte[] arguments, @Nullable Send otherwise) {
      this(to, method, arguments, otherwise, "");
    }

    public static Send read(Input in) {
      ActorId to = ActorId.read(in);
      int method = in.readInt();
      byte[] arguments = in.readBytes();
      int flags = in.readByte();
      String player = (flags & HAS_PLAYER) != 0 ? in.readString() : "";
      return new Send(
          to,
          method,
          arguments,
          (flags & HAS_FALLBACK) != 0 ? read(in) : null,
          player,
          Doubt.in(flags & ~REPEATS),
          (flags & REPEATS) != 0);
    }

    @Override
    public Send causedBy(String player) {
      return new Send(to, method, arguments, otherwise, player, doubt, repeats);
    }

    public Send withArguments(byte[] others) {
      return new Send(to, method, others, otherwise, player, doubt, repeats);
    }

    public Send with(Doubt next) {
      return new Send(to, method, arguments, otherwise, player, next, repeats);
    }

    public Send repeating(boolean isFiring) {
      return isFiring == repeats
          ? this
          : new Send(to, method, arguments, otherwise, player, doubt, isFiring);
    }

    public void write(Output out) {
      to.write(out);
      out.writeInt(method).writeBytes(arguments);
      out.writeByte(
          (otherwise == null ? 0 : HAS_FALLBACK)
              | (player.isEmpty() ? 0 : HAS_PLAYER)
              | (repeats ? REPEATS : 0)
              | (doubt.ordinal() << DOUBT_SHIFT));
      if (!player.isEmpty()) {
        out.writeString(player);
      }
      if (otherwise != null) {
        otherwise.write(out);
      }
    }

    @Override
    public int weightBytes() {
      return OVERHEAD_BYTES
          + to.bytes().length
          + arguments.length
          + (player.isEmpty() ? 0 : player.getBytes(StandardCharsets.UTF_8).length)
          + (otherwise == null ? 0 : otherwise.weightBytes());
    }
  }

  /**
   * A letter that waits, durably, for a time on the wall clock.
   *
   * @param termEndMs when its delay is over: counted from the update that asks for it, and once it
   *     is set, on the shard's clock. Only one that a doubtful clock has set keeps its term.
   * @param schedule null unless it repeats
   * @param lackedZone the schedule's time zone, if this JVM does not know it. The schedule then has
   *     the offset at which it was last worked out, and the reminder must not fire.
   */
  record Reminder(
      String name,
      long dueMs,
      long termEndMs,
      Send letter,
      @Nullable Recurrence schedule,
      @Nullable String lackedZone,
      Phase phase)
      implements Effect {
    /** What its time does not tell of a reminder. Ordinals are stored. */
    public enum Phase {
      USUAL,
      /** One of the calendar, that has had none of its times. */
      UNFIRED,
      /** A lease of presence that has run out once, and ends when it does so again. */
      EXTENDED,
      /** A lease of presence that a restored state knows nothing of. */
      UNJOINED,
      /** A lease of presence that has a holder, and so no time. */
      HELD;

      private static final Phase[] ALL = values();
    }

    /** Starts the names that the runtime keeps for itself. */
    public static final String RESERVED = "tern:";

    public static final long NO_TERM = Long.MIN_VALUE;

    /** Stands where the time would. */
    private static final long TERM_FOLLOWS = 0;

    /** So does this, which is beyond any time. */
    private static final long SCHEDULE_FOLLOWS = 1L << 62;

    private static final long PHASE_FOLLOWS = SCHEDULE_FOLLOWS + 1;

    /** A shorter period than this makes a tick, which keeps its actor in memory. */
    private static final long SHORTEST_SLEEP_MS = 10_000;

    public Reminder(
        String name, long dueMs, long termEndMs, Send letter, @Nullable Recurrence schedule) {
      this(name, dueMs, termEndMs, letter, schedule, null, Phase.USUAL);
    }

    public Reminder(String name, long dueMs, long termEndMs, Send letter) {
      this(name, dueMs, termEndMs, letter, null);
    }

    public Reminder(String name, long dueMs, Send letter) {
      this(name, dueMs, NO_TERM, letter);
    }

    public static Reminder read(Input in) {
      String name = in.readString();
      long first = in.readVarLong();
      if (first != PHASE_FOLLOWS) {
        return read(name, first, in);
      }
      Phase phase = in.readEnum(Phase.ALL);
      return read(name, in.readVarLong(), in).in(phase);
    }

    private static Reminder read(String name, long dueMs, Input in) {
      if (dueMs == SCHEDULE_FOLLOWS) {
        long nextMs = in.readVarLong();
        Send letter = Send.read(in);
        RecurrenceCodec.Stored it = RecurrenceCodec.read(in, nextMs);
        return new Reminder(
            name, nextMs, NO_TERM, letter, it.schedule(), it.lackedZone(), Phase.USUAL);
      }
      return dueMs == TERM_FOLLOWS
          ? new Reminder(name, in.readVarLong(), in.readLong(), Send.read(in))
          : new Reminder(name, dueMs, Send.read(in));
    }

    public Reminder withTermEnd(long atMs) {
      return new Reminder(name, dueMs, atMs, letter, schedule, lackedZone, phase);
    }

    public Reminder in(Phase next) {
      return new Reminder(name, dueMs, termEndMs, letter, schedule, lackedZone, next);
    }

    public Reminder dueAt(long wallMs) {
      return new Reminder(name, wallMs, termEndMs, letter, schedule, lackedZone, phase);
    }

    public boolean isTick() {
      return schedule instanceof Recurrence.FixedRate(Duration period)
          && period.toMillis() < SHORTEST_SLEEP_MS;
    }

    /** Whether it may wait for its actor's next call, for a while or for ever. */
    public boolean isDeferred() {
      return schedule instanceof Recurrence.Deferred;
    }

    public Reminder with(Send.Doubt doubt) {
      return new Reminder(name, dueMs, termEndMs, letter.with(doubt), schedule, lackedZone, phase);
    }

    /** This reminder, which repeats, at the first of its times after one. */
    public Reminder nextAfter(long wallMs) {
      Instant next =
          Objects.requireNonNull(schedule)
              .next(Instant.ofEpochMilli(dueMs), Instant.ofEpochMilli(wallMs));
      return new Reminder(
          name, next.toEpochMilli(), NO_TERM, letter.causedBy(""), schedule, lackedZone, phase);
    }

    public void write(Output out) {
      out.writeString(name);
      if (phase != Phase.USUAL) {
        out.writeVarLong(PHASE_FOLLOWS).writeByte(phase.ordinal());
      }
      if (schedule != null) {
        letter.write(out.writeVarLong(SCHEDULE_FOLLOWS).writeVarLong(dueMs));
        RecurrenceCodec.write(schedule, lackedZone, out);
        return;
      }
      if (termEndMs != NO_TERM || dueMs == TERM_FOLLOWS) {
        out.writeVarLong(TERM_FOLLOWS).writeVarLong(dueMs).writeLong(termEndMs);
      } else {
        out.writeVarLong(dueMs);
      }
      letter.write(out);
    }

    @Override
    public Reminder causedBy(String player) {
      return new Reminder(
          name, dueMs, termEndMs, letter.causedBy(player), schedule, lackedZone, phase);
    }

    @Override
    public int weightBytes() {
      return name.length() + letter.weightBytes();
    }
  }

  /** A letter that waits in memory. */
  record Timer(String name, long delayMs, Send letter) implements Effect {
    @Override
    public Timer causedBy(String player) {
      return new Timer(name, delayMs, letter.causedBy(player));
    }

    @Override
    public int weightBytes() {
      return name.length() + letter.weightBytes();
    }
  }

  /** The turn of a letter to one of the actor's tasks. */
  record TaskStart(Send letter) implements Effect {}

  /** The end of the reminder or timer of a name. */
  record Cancellation(String name) implements Effect {}

  /** The end of the actor after a delay, which replaces any earlier one. */
  record LaterDeletion(long delayMs) implements Effect {}

  /** The end of the actor, and so of all its reminders and timers. */
  record Deletion() implements Effect {}

  /** The same for an actor whose key is to be used again. */
  record Clearing() implements Effect {}
}
