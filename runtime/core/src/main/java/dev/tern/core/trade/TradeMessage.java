package dev.tern.core.trade;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.TradePart;
import dev.tern.core.ActorId;
import java.util.Objects;

/** What the actors of a trade say to each other. Each may come late, twice or never. */
public sealed interface TradeMessage {
  /**
   * Starts each of them. They travel as letters do, whose deliveries start with the length of an
   * actor's id, which is at least 4.
   */
  byte TAG = 1;

  /** The older of two trades may wait for the younger, and not the other way round. */
  record Age(long wallMs, long tieBreak) {
    boolean isOlderThan(Age other) {
      return wallMs != other.wallMs ? wallMs < other.wallMs : tieBreak < other.tieBreak;
    }

    static Age read(Input in) {
      return new Age(in.readLong(), in.readLong());
    }

    void write(Output out) {
      out.writeLong(wallMs).writeLong(tieBreak);
    }
  }

  /**
   * Asks an actor to run its part and hold the outcome. It confirms with a {@link #vote}, or with
   * {@link #GIVE_WAY}.
   *
   * @param round names one try at the trade, and is known only in its coordinator's memory
   * @param isOnlyHold whether the trade holds nobody else, so that its waiting holds nobody up
   * @param player whose call led to the trade, or empty
   */
  record Prepare(
      ActorId coordinator, long round, Age age, boolean isOnlyHold, TradePart part, String player)
      implements TradeMessage {
    /** In place of a ticket: an older trade holds the actor, so this one must let go of all. */
    static final long GIVE_WAY = 0;
  }

  /**
   * Has a hold applied if the trade has its ticket. It is confirmed once there is no such hold any
   * more.
   */
  record Apply(TradeRecord trade) implements TradeMessage {}

  /** Says that a round will never commit. */
  record Abort(long round) implements TradeMessage {}

  /** Asks a coordinator whether a hold may be dropped. It confirms with {@link #DROP} if so. */
  record Inquiry(long round, long ticket) implements TradeMessage {
    static final long KEEP = 0;
    static final long DROP = 1;
  }

  static boolean isInquiry(byte[] arguments) {
    try {
      return isOne(arguments) && of(arguments) instanceof Inquiry;
    } catch (Malformed _) {
      return false;
    }
  }

  static boolean isOne(byte[] arguments) {
    return arguments.length > 0 && arguments[0] == TAG;
  }

  /** Throws {@link Malformed} if the bytes are no such message. */
  static TradeMessage of(byte[] arguments) {
    Input in = new Input(arguments, 1, arguments.length - 1);
    return switch (in.readByte()) {
      case 0 ->
          new Prepare(
              ActorId.read(in),
              in.readLong(),
              Age.read(in),
              in.readBoolean(),
              TradePart.read(in),
              in.readString());
      case 1 -> new Apply(TradeRecord.read(in));
      case 2 -> new Abort(in.readLong());
      case 3 -> new Inquiry(in.readLong(), in.readLong());
      default -> throw new Malformed("this is no message of a trade");
    };
  }

  default byte[] toBytes() {
    Output out = new Output().writeByte(TAG);
    switch (this) {
      case Prepare it -> {
        it.coordinator.write(out.writeByte(0));
        it.age.write(out.writeLong(it.round));
        it.part.write(out.writeBoolean(it.isOnlyHold));
        out.writeString(it.player);
      }
      case Apply it -> it.trade.write(out.writeByte(1));
      case Abort it -> out.writeByte(2).writeLong(it.round);
      case Inquiry it -> out.writeByte(3).writeLong(it.round).writeLong(it.ticket);
    }
    return out.toBytes();
  }

  /** Confirms a message with a number. */
  static Answer reply(long number) {
    return new Answer.Confirmed(0, new Output().writeLong(number).toBytes());
  }

  /** Confirms a {@link Prepare}. Its number is the ticket. */
  static Answer vote(TradeRecord.Share share) {
    return new Answer.Confirmed(0, share.write(new Output().writeLong(share.ticket())).toBytes());
  }

  static TradeRecord.Share shareIn(Answer.Confirmed vote) {
    Input in = new Input(Objects.requireNonNull(vote.result()));
    in.readLong();
    return TradeRecord.Share.read(in);
  }

  static long numberIn(Answer.Confirmed reply) {
    return new Input(Objects.requireNonNull(reply.result())).readLong();
  }
}
