package dev.tern.core.trade;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.trade.TradeParticipant.Hold;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an actor's header says of its trades, for a reader that has no cluster to ask. */
public final class StoredTrades {
  public static final StoredTrades NONE = new StoredTrades(null, List.of(), 0);

  private final @Nullable Hold hold;
  private final List<TradeRecord> unapplied;
  private final long made;

  private StoredTrades(@Nullable Hold hold, List<TradeRecord> unapplied, long made) {
    this.made = made;
    this.hold = hold;
    this.unapplied = unapplied;
  }

  /** Reads what a participant and then a coordinator have written, and the count. */
  public static StoredTrades read(Input in) {
    return new StoredTrades(
        in.readBoolean() ? Hold.read(in) : null, in.readList(TradeRecord::read), in.readVarLong());
  }

  /** For an actor that is not held, and has nothing but these decisions. */
  public static void writeOnly(List<TradeRecord> unapplied, Output out) {
    out.writeBoolean(false).writeList(unapplied, TradeRecord::write).writeVarLong(0);
  }

  /** The trades that the actor has committed, and that some voter may still hold. */
  public List<TradeRecord> unapplied() {
    return unapplied;
  }

  /** How many it has ever applied. */
  public long made() {
    return made;
  }

  public static boolean beginsWithHold(Input in) {
    return in.readBoolean();
  }

  public boolean holds(TradeRecord trade) {
    return hold != null && trade.hasTicket(hold.ticket());
  }

  /** The actor that decides the trade which holds this one, if any does. */
  public @Nullable ActorId heldBy() {
    return hold == null ? null : hold.coordinator();
  }

  /**
   * The change that the actor holds, if its trade was committed.
   *
   * @param recordsOf gives all that is stored of another actor, in any region
   */
  public byte @Nullable [] committedChange(Function<ActorId, Stream<StoredTrades>> recordsOf) {
    return hold instanceof Hold held
            && recordsOf
                .apply(held.coordinator())
                .flatMap(it -> it.unapplied.stream())
                .anyMatch(it -> it.hasTicket(held.ticket()))
        ? held.change()
        : null;
  }
}
