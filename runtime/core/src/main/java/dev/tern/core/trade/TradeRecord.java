package dev.tern.core.trade;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.TradePart;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Location;
import java.time.Duration;
import java.util.List;

/**
 * A trade that was committed. Each of its actors keeps this for a week from the batch that applied
 * its part, so that a restore which takes another of them back can give that one its part again.
 *
 * @param round names the trade
 * @param shares the coordinator's comes first
 * @param beganMs by the coordinator's clock, or 0 if that is not known
 */
public record TradeRecord(long round, List<Share> shares, long beganMs) {
  /** Stands where the count of shares would. Disk format 6 has no time. */
  private static final int TIME_FOLLOWS = 0;

  private static final long KEPT_MS = Duration.ofDays(7).toMillis();

  /** By how much two regions' clocks may differ. */
  private static final long CLOCK_SLACK_MS = 4000;

  /** The record of a part with more has none of them, and the part cannot be run again. */
  private static final int MOST_ARGUMENT_BYTES = 1 << 10;

  /**
   * One actor's part, and its place in that actor's history.
   *
   * @param votedAt where the actor was when it ran the part
   * @param version the least that an actor with the part can be at
   * @param ticket of its hold, or 0 for the coordinator
   */
  public record Share(TradePart part, Location votedAt, long version, long ticket) {
    public Share {
      if (part.arguments().length > MOST_ARGUMENT_BYTES) {
        part = emptied(part);
      }
    }

    private static TradePart emptied(TradePart part) {
      return new TradePart(part.type(), part.key(), TradePart.METHOD, new byte[0]);
    }

    private Share withoutArguments() {
      return new Share(emptied(part), votedAt, version, ticket);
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

  public TradeRecord(long round, List<Share> shares) {
    this(round, shares, 0);
  }

  /** The longest that its parts may have run before a time. */
  public long ageMs(long nowMs) {
    return beganMs == 0 ? KEPT_MS : nowMs - beganMs + CLOCK_SLACK_MS;
  }

  public Share shareOf(ActorId actor) {
    return shares.stream().filter(it -> it.actor().equals(actor)).findAny().orElseThrow();
  }

  public TradeRecord withoutArgumentsOf(ActorId actor) {
    return new TradeRecord(
        round,
        shares.stream().map(it -> it.actor().equals(actor) ? it.withoutArguments() : it).toList(),
        beganMs);
  }

  public boolean includes(ActorId actor) {
    return shares.stream().anyMatch(it -> it.actor().equals(actor));
  }

  boolean hasTicket(long ticket) {
    return shares.stream().anyMatch(it -> it.ticket == ticket);
  }

  public static TradeRecord read(Input in) {
    long round = in.readLong();
    List<Share> shares = in.readList(Share::read);
    if (!shares.isEmpty()) {
      return new TradeRecord(round, shares);
    }
    long beganMs = in.readVarLong();
    return new TradeRecord(round, in.readList(Share::read), beganMs);
  }

  public Output write(Output out) {
    return out.writeLong(round)
        .writeVarLong(TIME_FOLLOWS)
        .writeVarLong(beganMs)
        .writeList(shares, Share::write);
  }

  public byte[] toBytes() {
    return write(new Output()).toBytes();
  }
}
