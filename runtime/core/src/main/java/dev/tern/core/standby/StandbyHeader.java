package dev.tern.core.standby;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * What a {@link StandbyGroup} stores about itself.
 *
 * @param term the latest under which it was shipped to
 * @param through the end of what it holds
 * @param settled it holds the entries beyond this as they came. Those up to it are applied, or at a
 *     spare are known to be with the standby.
 */
public record StandbyHeader(Role role, boolean sealed, long term, LogPoint through, long settled) {
  public static final StandbyHeader EMPTY =
      new StandbyHeader(Role.EMPTY, false, 0, LogPoint.START, 0);

  /** Ordinals are on disk. */
  public enum Role {
    /** It holds nothing of use. It may be half filled. */
    EMPTY,
    STANDBY,
    SPARE,
    /** It is the region's store. */
    PROMOTED
  }

  StandbyHeader at(LogPoint nextThrough, long nextSettled) {
    return new StandbyHeader(role, sealed, term, nextThrough, nextSettled);
  }

  StandbyHeader as(Role nextRole, boolean nextSealed, long nextTerm) {
    return new StandbyHeader(nextRole, nextSealed, nextTerm, through, settled);
  }

  public static StandbyHeader read(Input in) {
    return new StandbyHeader(
        in.readEnum(Role.values()),
        in.readBoolean(),
        in.readVarLong(),
        LogPoint.read(in),
        in.readVarLong());
  }

  public Output write(Output out) {
    out.writeByte(role.ordinal()).writeBoolean(sealed).writeVarLong(term);
    return through.write(out).writeVarLong(settled);
  }
}
