package dev.tern.core.trade;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.TradePart;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Location;
import java.util.List;

/**
 * A trade that was committed. Each of its actors keeps this for a week from the batch that applied
 * its part, so that a restore which takes another of them back can give that one its part again.
 *
 * @param round names the trade
 * @param shares the coordinator's comes first
 */
public record TradeRecord(long round, List<Share> shares) {
  /** The record of a part with more has none of them, and the part cannot be run again. */
  private static final int MOST_ARGUMENT_BYTES = 1 << 10;

  /**
   * One actor's part, and its place in that actor's history.
   *
   * @param votedAt where the actor was when it ran the part
   * @param version the one that the part gave it
   * @param ticket of its hold, or 0 for the coordinator
   */
  public record Share(TradePart part, Location votedAt, long version, long ticket) {
    public Share {
      if (part.arguments().length > MOST_ARGUMENT_BYTES) {
        part = new TradePart(part.type(), part.key(), TradePart.METHOD, new byte[0]);
      }
    }

    public ActorId actor() {
      return ActorId.of(part.type(), part.key());
    }

    public boolean canRunAgain() {
      return part.method() != TradePart.METHOD;
    }

    /** Whether the part was run after a state of its actor. Versions repeat after a restore. */
    public boolean isLaterThan(Location stateAt, long stateVersion) {
      return votedAt.generation() == stateAt.generation()
          ? version > stateVersion
          : votedAt.generation() > stateAt.generation();
    }

    static Share read(Input in) {
      return new Share(TradePart.read(in), Location.read(in), in.readVarLong(), in.readLong());
    }

    Output write(Output out) {
      part.write(out);
      votedAt.write(out);
      return out.writeVarLong(version).writeLong(ticket);
    }
  }

  public Share shareOf(ActorId actor) {
    return shares.stream().filter(it -> it.actor().equals(actor)).findAny().orElseThrow();
  }

  public boolean includes(ActorId actor) {
    return shares.stream().anyMatch(it -> it.actor().equals(actor));
  }

  boolean hasTicket(long ticket) {
    return shares.stream().anyMatch(it -> it.ticket == ticket);
  }

  public static TradeRecord read(Input in) {
    return new TradeRecord(in.readLong(), in.readList(Share::read));
  }

  public Output write(Output out) {
    return out.writeLong(round).writeList(shares, Share::write);
  }

  public byte[] toBytes() {
    return write(new Output()).toBytes();
  }
}
