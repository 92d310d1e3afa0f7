package dev.tern.core.store;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * How far a group's leader has shipped its log.
 *
 * @param stored what the standby and the spare hold between them: of this group, and of the others
 *     as far as it has heard. Its term is the one that all of this is about.
 * @param lagMs how long an entry waits at present until either of them holds it
 * @param standbyLagMs the same of the standby alone, or how long that has been silent
 */
public record ShippingProgress(State state, LogVector stored, long lagMs, long standbyLagMs) {
  /** Ordinals are on the wire. */
  public enum State {
    /** The topology names no standby. */
    OFF,
    /** The standby has not yet caught up in this term. */
    FILLING,
    TO_STANDBY,
    /** The standby is late, so the spare is sent what it lacks. */
    TO_SPARE,
    /** The standby must be filled again, which takes a new term. */
    BROKEN,
    /** The standby or the spare holds entries that the group lacks. So the store has gone back. */
    DIVERGED
  }

  public static ShippingProgress read(Input in) {
    return new ShippingProgress(
        in.readEnum(State.values()), LogVector.read(in), in.readVarLong(), in.readVarLong());
  }

  public void write(Output out) {
    stored.write(out.writeByte(state.ordinal())).writeVarLong(lagMs).writeVarLong(standbyLagMs);
  }
}
