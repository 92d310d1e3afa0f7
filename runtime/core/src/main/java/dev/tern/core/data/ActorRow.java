package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;

/**
 * What is stored of one actor.
 *
 * @param state empty unless the actor is live, and its state was asked for
 * @param era that of the {@link Lineage} of the host that read it, or 0
 * @param leases those of the players whom the state has as present, for a restore; or empty
 */
public record ActorRow(
    ActorId actor, Presence presence, long version, byte[] state, int era, byte[] leases) {
  /** Ordinals are on the wire. */
  public enum Presence {
    /** No update of it has been confirmed. */
    ABSENT,
    LIVE,
    DELETED,
    /** It has left the region that was read, or is in a trade, so it must be asked for by name. */
    UNSETTLED;

    private static final Presence[] ALL = values();
  }

  private static final byte[] NO_STATE = {};

  /** Stands where the ordinal would. */
  private static final int LIVE_WITH_LEASES = 64;

  /** An actor as its owner has it. */
  public static ActorRow of(ActorId actor, long version, boolean deleted, byte[] state) {
    return version == 0 || deleted
        ? new ActorRow(
            actor, deleted ? Presence.DELETED : Presence.ABSENT, version, NO_STATE, 0, NO_STATE)
        : new ActorRow(actor, Presence.LIVE, version, state, 0, NO_STATE);
  }

  public static ActorRow unsettled(ActorId actor) {
    return new ActorRow(actor, Presence.UNSETTLED, 0, NO_STATE, 0, NO_STATE);
  }

  public boolean exists() {
    return presence == Presence.LIVE;
  }

  public ActorRow withStateIf(boolean wanted) {
    return wanted ? this : new ActorRow(actor, presence, version, NO_STATE, era, NO_STATE);
  }

  public ActorRow withLeases(byte[] others) {
    return exists() ? new ActorRow(actor, presence, version, state, era, others) : this;
  }

  public ActorRow readIn(Lineage lineage) {
    return lineage.era() == era
        ? this
        : new ActorRow(actor, presence, version, state, lineage.era(), leases);
  }

  /** About what it takes in a message. */
  public int sizeBytes() {
    return actor.bytes().length + state.length + leases.length + 8;
  }

  public static ActorRow read(Input in) {
    ActorId actor = ActorId.read(in);
    int kind = in.readByte();
    if (kind != LIVE_WITH_LEASES && (kind < 0 || kind >= Presence.ALL.length)) {
      throw new Malformed("this is no stored actor");
    }
    return new ActorRow(
        actor,
        kind == LIVE_WITH_LEASES ? Presence.LIVE : Presence.ALL[kind],
        in.readVarLong(),
        in.readBytes(),
        in.readVarInt(),
        kind == LIVE_WITH_LEASES ? in.readBytes() : NO_STATE);
  }

  public Output write(Output out) {
    actor.write(out);
    out.writeByte(leases.length > 0 ? LIVE_WITH_LEASES : presence.ordinal())
        .writeVarLong(version)
        .writeBytes(state)
        .writeVarLong(era);
    return leases.length > 0 ? out.writeBytes(leases) : out;
  }
}
