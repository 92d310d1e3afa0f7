package dev.tern.core.standby;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link StandbyGroup} stores about itself.
 *
 * @param term the latest under which it was shipped to
 * @param through the end of what it holds
 * @param settled it holds the entries beyond this as they came. Those up to it are applied, or at a
 *     spare are known to be with the standby.
 * @param staged the part that it has of a run which follows {@code through}. Nothing counts on
 *     that.
 */
public record StandbyHeader(
    Role role, boolean sealed, long term, LogPoint through, long settled, @Nullable Staged staged) {
  public static final StandbyHeader EMPTY =
      new StandbyHeader(Role.EMPTY, false, 0, LogPoint.START, 0);

  private static final int SEALED = 1;

  /** Disk format 8 never has this flag. */
  private static final int STAGING = 2;

  /** The pieces of a {@link PrunedRun} up to a position. */
  public record Staged(long run, long through) {}

  /** Ordinals are on disk. */
  public enum Role {
    /** It holds nothing of use. It may be half filled. */
    EMPTY,
    STANDBY,
    SPARE,
    /** It is the region's store. */
    PROMOTED
  }

  public StandbyHeader(Role role, boolean sealed, long term, LogPoint through, long settled) {
    this(role, sealed, term, through, settled, null);
  }

  /** No entry beyond this position is held or staged. */
  public long lastKept() {
    return staged == null ? through.position() : staged.through();
  }

  /** What is staged follows on from one position only. */
  StandbyHeader at(LogPoint nextThrough, long nextSettled) {
    Staged kept = nextThrough.position() == through.position() ? staged : null;
    return new StandbyHeader(role, sealed, term, nextThrough, nextSettled, kept);
  }

  StandbyHeader staging(@Nullable Staged next) {
    return new StandbyHeader(role, sealed, term, through, settled, next);
  }

  StandbyHeader as(Role nextRole, boolean nextSealed, long nextTerm) {
    return new StandbyHeader(nextRole, nextSealed, nextTerm, through, settled, staged);
  }

  public static StandbyHeader read(Input in) {
    Role role = in.readEnum(Role.values());
    int flags = in.readByte();
    if ((flags & ~(SEALED | STAGING)) != 0) {
      throw new Malformed("unknown flags in a standby's header");
    }
    return new StandbyHeader(
        role,
        (flags & SEALED) != 0,
        in.readVarLong(),
        LogPoint.read(in),
        in.readVarLong(),
        (flags & STAGING) == 0 ? null : new Staged(in.readLong(), in.readVarLong()));
  }

  public Output write(Output out) {
    out.writeByte(role.ordinal()).writeByte((sealed ? SEALED : 0) | (staged == null ? 0 : STAGING));
    through.write(out.writeVarLong(term)).writeVarLong(settled);
    return staged == null ? out : out.writeLong(staged.run()).writeVarLong(staged.through());
  }
}
