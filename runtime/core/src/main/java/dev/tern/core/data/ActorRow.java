package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;

/**
 * What is stored of one actor.
 *
 * @param state empty unless the actor is live, and its state was asked for
 * @param era that of the {@link Lineage} of the host that read it, or 0
 */
public record ActorRow(ActorId actor, Presence presence, long version, byte[] state, int era) {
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

  /** An actor as its owner has it. */
  public static ActorRow of(ActorId actor, long version, boolean deleted, byte[] state) {
    return version == 0 || deleted
        ? new ActorRow(actor, deleted ? Presence.DELETED : Presence.ABSENT, version, NO_STATE, 0)
        : new ActorRow(actor, Presence.LIVE, version, state, 0);
  }

  public static ActorRow unsettled(ActorId actor) {
    return new ActorRow(actor, Presence.UNSETTLED, 0, NO_STATE, 0);
  }

  public boolean exists() {
    return presence == Presence.LIVE;
  }

  public ActorRow withStateIf(boolean wanted) {
    return wanted ? this : new ActorRow(actor, presence, version, NO_STATE, era);
  }

  public ActorRow readIn(Lineage lineage) {
    return lineage.era() == era
        ? this
        : new ActorRow(actor, presence, version, state, lineage.era());
  }

  /** About what it takes in a message. */
  public int sizeBytes() {
    return actor.bytes().length + state.length + 8;
  }

  public static ActorRow read(Input in) {
    return new ActorRow(
        ActorId.read(in),
        in.readEnum(Presence.ALL),
        in.readVarLong(),
        in.readBytes(),
        in.readVarInt());
  }

  public Output write(Output out) {
    actor.write(out);
    return out.writeByte(presence.ordinal())
        .writeVarLong(version)
        .writeBytes(state)
        .writeVarLong(era);
  }
}
