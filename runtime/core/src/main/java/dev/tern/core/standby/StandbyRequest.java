package dev.tern.core.standby;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.store.LogVector;
import java.util.List;

/** What a {@link StandbyGroup} logs and applies. Each is harmless to repeat. Tags are on disk. */
public sealed interface StandbyRequest {
  /** Asks only how the group stands. */
  record Ask() implements StandbyRequest {}

  /**
   * Entries for the standby.
   *
   * @param stored what is held of every group, under the shipper's term
   */
  record Ship(LogVector stored, LogSpan span) implements StandbyRequest {}

  /**
   * Entries for the spare.
   *
   * @param base how much the standby has said that it holds, which the spare need not
   */
  record Keep(long term, LogPoint base, LogSpan span) implements StandbyRequest {}

  /**
   * Entries from a stopped disk, which the standby takes only if they follow its very last one.
   *
   * @param seals whether it then takes no more, so that no leader can go on from a tail that it
   *     does not have
   */
  record AddLeftover(LogSpan span, boolean seals) implements StandbyRequest {}

  /** Ends shipping for good. Only a promotion's requests are taken after it. */
  record Seal() implements StandbyRequest {}

  /** Asks a sealed spare for a page of what it holds beyond a position. */
  record ReadTail(long after) implements StandbyRequest {}

  /** Gives such a page to the sealed standby. */
  record AddTail(LogSpan span) implements StandbyRequest {}

  /**
   * Has the sealed standby apply all whose needs are met, drop the rest, and become the region's
   * store. It takes several if much is left to apply.
   *
   * @param ends how much the standby holds of every group
   */
  record TakeOver(LogVector ends) implements StandbyRequest {}

  /**
   * Whether a holder refuses it while a disk is short of room. A standby refuses even an empty
   * span, or its region would send a whole window again and again. A spare takes that, since it
   * frees what the standby has caught up with.
   */
  default boolean canWaitForRoom() {
    return this instanceof Ship || (this instanceof Keep it && !it.span().entries().isEmpty());
  }

  static StandbyRequest read(Input in) {
    return switch (in.readByte()) {
      case 0 -> new Ask();
      case 1 -> new Ship(LogVector.read(in), LogSpan.read(in));
      case 2 -> new Keep(in.readVarLong(), LogPoint.read(in), LogSpan.read(in));
      case 3 -> new Seal();
      case 4 -> new ReadTail(in.readVarLong());
      case 5 -> new AddTail(LogSpan.read(in));
      case 6 -> new TakeOver(LogVector.read(in));
      case 7 -> new AddLeftover(LogSpan.read(in), in.readBoolean());
      default -> throw new Malformed("unknown kind of request to a standby");
    };
  }

  /** As {@link #read}, but the span of a {@link Ship} is left without its entries. */
  static StandbyRequest readWithoutEntries(Input in) {
    if (in.array()[in.position()] != 1) {
      return read(in);
    }
    in.skip(1);
    return new Ship(
        LogVector.read(in), new LogSpan(in.readVarLong(), LogPoint.read(in), List.of()));
  }

  default Output write(Output out) {
    return switch (this) {
      case Ask _ -> out.writeByte(0);
      case Ship it -> it.span().write(it.stored().write(out.writeByte(1)));
      case Keep it -> it.span().write(it.base().write(out.writeByte(2).writeVarLong(it.term())));
      case Seal _ -> out.writeByte(3);
      case ReadTail it -> out.writeByte(4).writeVarLong(it.after());
      case AddTail it -> it.span().write(out.writeByte(5));
      case TakeOver it -> it.ends().write(out.writeByte(6));
      case AddLeftover it -> it.span().write(out.writeByte(7)).writeBoolean(it.seals());
    };
  }
}
