package dev.tern.recovery;

import dev.tern.core.ActorId;
import dev.tern.core.directory.Location;
import dev.tern.core.trade.StoredTrades;
import dev.tern.core.trade.TradeRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The trades whose parts one actor lacks, in the state that a restore has it go on from. */
final class MissedTrades {
  /**
   * They go in one message and one batch, and may all become dead letters. Those that a voter
   * awaits go on top, and their coordinator had room for about as many.
   */
  private static final int MOST_SENT_BYTES = 512 << 10;

  private final ActorId actor;
  private final StoredTrades stored;

  /** Both are by round, in the order in which the actor had them. */
  private final Map<Long, TradeRecord> missed = new LinkedHashMap<>();

  private final Map<Long, TradeRecord> sent = new LinkedHashMap<>();

  MissedTrades(ActorId actor, TradeLedger ledger, Location at, long version, StoredTrades stored) {
    this.actor = actor;
    this.stored = stored;
    int bytes = 0;
    for (TradeRecord trade : ledger.inOrder(actor)) {
      if (stored.holds(trade) || trade.shareOf(actor).isLaterThan(at, version)) {
        missed.put(trade.round(), trade);
        if (bytes < MOST_SENT_BYTES || ledger.isAwaitedFrom(actor, trade)) {
          sent.put(trade.round(), trade);
          bytes += trade.toBytes().length;
        }
      }
    }
  }

  boolean includes(TradeRecord trade) {
    return missed.containsKey(trade.round());
  }

  /** Those that the actor's next host is given. */
  List<TradeRecord> toRedo() {
    return List.copyOf(sent.values());
  }

  /** Names each of them for the operator. */
  void report(Consumer<String> line) {
    for (TradeRecord trade : missed.values()) {
      line.accept(
          line(trade, actor, isRedone(trade) ? "is run again" : "is missing; mend it by hand"));
    }
  }

  /** A line for the operator, if the actor cannot be given all of its parts. */
  Optional<String> loss() {
    long lacking = missed.values().stream().filter(it -> !isRedone(it)).count();
    return lacking == 0
        ? Optional.empty()
        : Optional.of(
            "'%s' would lack its parts of %d trades, which are too many or too large to be run again."
                .formatted(actor.key(), lacking));
  }

  /** False if an actor with these trades can be given them all, however far it goes back. */
  static boolean mayNotFit(ActorId actor, List<TradeRecord> trades) {
    return trades.stream().anyMatch(it -> !it.shareOf(actor).canRunAgain())
        || trades.stream().mapToLong(it -> it.toBytes().length).sum() >= MOST_SENT_BYTES;
  }

  private boolean isRedone(TradeRecord trade) {
    return sent.containsKey(trade.round())
        && (stored.holds(trade) || trade.shareOf(actor).canRunAgain());
  }

  static String line(TradeRecord trade, ActorId actor, String fate) {
    return "Trade %016x of %s: the part of '%s' %s."
        .formatted(
            trade.round(),
            trade.shares().stream()
                .map(it -> "'" + it.part().key() + "'")
                .collect(Collectors.joining(", ")),
            actor.key(),
            fate);
  }
}
