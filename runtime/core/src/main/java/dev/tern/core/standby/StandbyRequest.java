package dev.tern.core.standby;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.store.LogVector;
import java.util.List;
import java.util.function.Function;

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
   * Part of a {@link PrunedRun}, for the standby. It holds nothing of the run until it has the
   * last.
   *
   * @param run drawn at random, the same for all that follow on from one first piece
   */
  record Piece(long term, long run, boolean first, boolean last, LogSpan span)
      implements StandbyRequest {}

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
    return this instanceof Ship
        || this instanceof Piece
        || (this instanceof Keep it && !it.span().entries().isEmpty());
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
      case 8 -> readPiece(in, LogSpan::read);
      default -> throw new Malformed("unknown kind of request to a standby");
    };
  }

  /** As {@link #read}, but the span of a {@link Ship} or {@link Piece} has no entries. */
  static StandbyRequest readWithoutEntries(Input in) {
    int tag = in.array()[in.position()];
    if (tag != 1 && tag != 8) {
      return read(in);
    }
    in.skip(1);
    Function<Input, LogSpan> bare =
        it -> new LogSpan(it.readVarLong(), LogPoint.read(it), List.of());
    return tag == 1 ? new Ship(LogVector.read(in), bare.apply(in)) : readPiece(in, bare);
  }

  private static Piece readPiece(Input in, Function<Input, LogSpan> span) {
    return new Piece(
        in.readVarLong(), in.readLong(), in.readBoolean(), in.readBoolean(), span.apply(in));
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
      case Piece it -> {
        out.writeByte(8).writeVarLong(it.term()).writeLong(it.run());
        yield it.span().write(out.writeBoolean(it.first()).writeBoolean(it.last()));
      }
    };
  }
}
