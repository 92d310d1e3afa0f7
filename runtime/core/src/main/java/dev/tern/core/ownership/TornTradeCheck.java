package dev.tern.core.ownership;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.StateRestore.RefusedTrades;
import dev.tern.core.state.StateRestore.Terms;
import dev.tern.core.trade.TradeRecord;
import java.util.Optional;
import java.util.function.Consumer;

/** Finds out whether giving one actor another state would change its side of a trade. */
final class TornTradeCheck {
  /** Names an outcome that has the version with which an operator last tore one of its trades. */
  static final CallId LAST_TEAR = CallId.named("(restore) tear");

  private static final String KEPT = ", and the others would keep their parts";

  private TornTradeCheck() {}

  /**
   * Tells which trade a restore on these terms may tear, if any.
   *
   * @param tearKey that of the actor's {@link #LAST_TEAR}
   */
  static void run(
      Shard shard,
      ActorId actor,
      long tradesMade,
      byte[] tearKey,
      Terms terms,
      Consumer<Optional<String>> then) {
    if (tradesMade == 0) {
      then.accept(Optional.empty());
      return;
    }
    Consumer<Optional<byte[]>> withLastTrade =
        last ->
            shard.read(
                tearKey,
                tear -> then.accept(doubt(actor, terms, last).or(() -> doubt(terms, tear))));
    shard.afterCommit(() -> shard.read(StoreKeys.trade(actor, tradesMade), withLastTrade));
  }

  /** The other actors may have been put back too, and a state from before would have its part. */
  private static Optional<String> doubt(Terms terms, Optional<byte[]> tear) {
    return tear.map(it -> (Answer.Confirmed) StoredOutcome.read(it).answer())
        .filter(it -> it.version() > terms.version())
        .map(
            _ ->
                "the actor was put back past a trade since that state, and the others may have been too");
  }

  private static Optional<String> doubt(ActorId actor, Terms terms, Optional<byte[]> last) {
    if (last.isEmpty()) {
      return Optional.of("the actor made trades over a week ago, perhaps after that state" + KEPT)
          .filter(_ -> terms.refused() == RefusedTrades.DOUBTFUL);
    }
    var kept = (Answer.Confirmed) StoredOutcome.read(last.get()).answer();
    TradeRecord trade = TradeRecord.read(new Input(requireNonNull(kept.result())));
    String others =
        trade.shares().stream()
            .filter(it -> !it.actor().equals(actor))
            .map(it -> "'" + it.actor().key() + "'")
            .collect(joining(", "));
    String when =
        terms.version() == 0
            ? ", perhaps since that state of before a restore or a promotion"
            : " since that state";
    return Optional.of("the actor has traded" + when + ", last with " + others + KEPT)
        .filter(_ -> trade.shareOf(actor).version() > terms.version());
  }
}
