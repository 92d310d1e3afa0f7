package dev.tern.core.effects;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.trade.StoredTrades;
import dev.tern.core.trade.TradeRecord;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a stored actor has yet to tell others: the trades that it has decided, and its letters. They
 * are all that a restore leaves of one that was erased, since others would be torn without them.
 */
public final class OwedEffects {
  public static final OwedEffects NONE = new OwedEffects(List.of(), 0, List.of());

  private final List<TradeRecord> decided;
  private final long numbering;
  private final List<LetterChannel> channels;

  private OwedEffects(List<TradeRecord> decided, long numbering, List<LetterChannel> channels) {
    this.decided = decided;
    this.numbering = numbering;
    this.channels = channels;
  }

  /** Takes them out of what {@link ActorEffects#writeHeader} wrote. */
  public static OwedEffects read(Input header, boolean hasTrades) {
    return new OwedEffects(
        hasTrades ? StoredTrades.read(header).unapplied() : List.of(),
        header.readVarLong(),
        header.readList(LetterChannel::read));
  }

  public OwedEffects plus(List<TradeRecord> decidedLater) {
    Stream<TradeRecord> added =
        decidedLater.stream()
            .filter(it -> decided.stream().noneMatch(known -> known.round() == it.round()));
    return new OwedEffects(Stream.concat(decided.stream(), added).toList(), numbering, channels);
  }

  /** Without any argument that is meant for the actor itself. */
  public OwedEffects toOthersThan(ActorId actor) {
    return new OwedEffects(
        decided.stream().map(it -> it.withoutArgumentsOf(actor)).toList(),
        numbering,
        channels.stream()
            .filter(it -> !it.to.equals(actor))
            .map(it -> it.withoutFallbacksTo(actor))
            .toList());
  }

  public Stream<Send> letters() {
    return channels.stream().flatMap(LetterChannel::letters);
  }

  public boolean isEmpty() {
    return decided.isEmpty() && channels.isEmpty();
  }

  /** As {@link ActorEffects#writeHeader} would, with a part for trades. */
  public void write(Output out) {
    StoredTrades.writeOnly(decided, out);
    out.writeVarLong(numbering).writeList(channels, LetterChannel::write);
    // No dead letters, no senders, no alarm and no reminders.
    out.writeVarLong(0);
    new SenderPositions().write(out);
    out.writeVarLong(0).writeVarLong(0);
  }
}
