package dev.tern.core.effects;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.StoredState;
import dev.tern.core.trade.StoredTrades;
import dev.tern.core.trade.TradeRecord;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What others rely on among a stored actor's effects: the trades that it has decided, its letters,
 * dead or not, and how far it has got with theirs. Only its reminders and its hold are left out.
 */
public final class OwedEffects {
  public static final OwedEffects NONE =
      new OwedEffects(List.of(), 0, List.of(), List.of(), new SenderPositions());

  private final List<TradeRecord> decided;
  private final long numbering;
  private final List<LetterChannel> channels;
  private final List<DeadLetter> dead;
  private final SenderPositions senders;

  private OwedEffects(
      List<TradeRecord> decided,
      long numbering,
      List<LetterChannel> channels,
      List<DeadLetter> dead,
      SenderPositions senders) {
    this.decided = decided;
    this.numbering = numbering;
    this.channels = channels;
    this.dead = dead;
    this.senders = senders;
  }

  /** Takes them out of what {@link ActorEffects#writeHeader} wrote, up to its reminders. */
  public static OwedEffects read(Input header, boolean hasTrades) {
    OwedEffects owed =
        new OwedEffects(
            hasTrades ? StoredTrades.read(header).unapplied() : List.of(),
            header.readVarLong(),
            header.readList(LetterChannel::read),
            header.readList(DeadLetter::read),
            new SenderPositions());
    owed.senders.read(header);
    return owed;
  }

  public OwedEffects plus(List<TradeRecord> decidedLater) {
    Stream<TradeRecord> added =
        decidedLater.stream()
            .filter(it -> decided.stream().noneMatch(known -> known.round() == it.round()));
    return new OwedEffects(
        Stream.concat(decided.stream(), added).toList(), numbering, channels, dead, senders);
  }

  /** Without any argument that is meant for the actor itself. */
  public OwedEffects toOthersThan(ActorId actor) {
    return new OwedEffects(
        decided.stream().map(it -> it.withoutArgumentsOf(actor)).toList(),
        numbering,
        channels.stream()
            .map(it -> it.rewritten(letter -> toOthersThan(actor, letter)))
            .filter(it -> !it.to.equals(actor) || it.weightBytes() > 0)
            .toList(),
        dead.stream()
            .flatMap(
                it ->
                    Stream.ofNullable(toOthersThan(actor, it.letter()))
                        .map(kept -> new DeadLetter(it.number(), it.failedMs(), it.cause(), kept)))
            .toList(),
        senders);
  }

  public Stream<Send> letters() {
    return channels.stream().flatMap(LetterChannel::letters);
  }

  /**
   * Null if all its chain is for the actor. A deleted actor rejects a letter unread, so one to it
   * needs no arguments to pass on to its fallback.
   */
  private static @Nullable Send toOthersThan(ActorId actor, Send letter) {
    Send otherwise = letter.otherwise() instanceof Send it ? toOthersThan(actor, it) : null;
    boolean own = letter.to().equals(actor);
    return own && otherwise == null
        ? null
        : new Send(
            letter.to(),
            letter.method(),
            own ? StoredState.NO_BYTES : letter.arguments(),
            otherwise,
            letter.player(),
            letter.doubt(),
            letter.repeats());
  }

  /** Whether the shard's next owner must wake the actor for them. */
  public boolean areUnfinished() {
    return hasTrades() || !channels.isEmpty() || !dead.isEmpty();
  }

  public boolean hasTrades() {
    return !decided.isEmpty();
  }

  /** As {@link ActorEffects#writeHeader} would. */
  public void write(Output out) {
    if (hasTrades()) {
      StoredTrades.writeOnly(decided, out);
    }
    out.writeVarLong(numbering).writeList(channels, LetterChannel::write);
    senders.write(out.writeList(dead, DeadLetter::write));
    // No alarm and no reminders.
    out.writeVarLong(0).writeVarLong(0);
  }
}
