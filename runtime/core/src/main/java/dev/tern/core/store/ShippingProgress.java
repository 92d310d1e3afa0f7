package dev.tern.core.store;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far a group's leader has shipped its log.
 *
 * @param stored what the standby and the spare hold between them: of this group, and of the others
 *     as far as it has heard. Its term is the one that all of this is about.
 * @param lagMs how long an entry waits at present until either of them holds it
 * @param standbyLagMs the same of the standby alone, or how long that has been silent
 * @param revision that of the plan by which it ships
 * @param holderAgrees whether a holder has shown this leader an end of its own log, and none has
 *     shown anything else
 * @param rooms what each holder last said of its disks, by its region
 * @param takingRun whether the standby advances within a pruned run, of which nothing is stored yet
 */
public record ShippingProgress(
    State state,
    LogVector stored,
    long lagMs,
    long standbyLagMs,
    long revision,
    boolean holderAgrees,
    boolean spareAnswers,
    Successor successor,
    Map<Integer, DiskRoom> rooms,
    boolean takingRun) {
  /** Ordinals are on the wire. */
  public enum State {
    /** The topology names no standby. */
    OFF,
    /** The standby has not yet caught up in this term. */
    FILLING,
    TO_STANDBY,
    /** The standby is late, so any spare is sent what it lacks. */
    TO_SPARE,
    /** The standby has kept its copy, but the log no longer follows on from that. */
    OUTRUN,
    /** A holder has lost something that it held, so nothing more is stored in this term. */
    BROKEN,
    /** The group's entries rest on some that a group has lost, so no promotion would keep them. */
    FORKED,
    /** The standby or the spare holds entries that the group lacks. So the store has gone back. */
    DIVERGED
  }

  /** How far the plan's successor has come. Ordinals are on the wire. */
  public enum Successor {
    /** There is none, or it has yet to catch up. */
    BEHIND,
    CAUGHT_UP,
    /** It holds all that is stored of the group, and nothing more is stored without it. */
    COMPLETE,
    FAILED
  }

  public static ShippingProgress read(Input in) {
    return new ShippingProgress(
        in.readEnum(State.values()),
        LogVector.read(in),
        in.readVarLong(),
        in.readVarLong(),
        in.readVarLong(),
        in.readBoolean(),
        in.readBoolean(),
        in.readEnum(Successor.values()),
        readRooms(in),
        in.readBoolean());
  }

  private static Map<Integer, DiskRoom> readRooms(Input in) {
    Map<Integer, DiskRoom> rooms = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      rooms.put(in.readVarInt(), in.readEnum(DiskRoom.values()));
    }
    return rooms;
  }

  public void write(Output out) {
    stored.write(out.writeByte(state.ordinal())).writeVarLong(lagMs).writeVarLong(standbyLagMs);
    out.writeVarLong(revision).writeBoolean(holderAgrees);
    out.writeBoolean(spareAnswers).writeByte(successor.ordinal());
    out.writeVarLong(rooms.size());
    rooms.forEach((holder, room) -> out.writeVarLong(holder).writeByte(room.ordinal()));
    out.writeBoolean(takingRun);
  }
}
