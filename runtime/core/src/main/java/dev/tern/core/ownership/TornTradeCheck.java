package dev.tern.core.ownership;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.core.ActorId;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.StateRestore.RefusedTrades;
import dev.tern.core.state.StateRestore.Terms;
import dev.tern.core.trade.TradeRecord;
import java.util.Optional;
import java.util.function.Consumer;

/** Finds out whether giving one actor an earlier state would take back its side of a trade. */
final class TornTradeCheck {
  private TornTradeCheck() {}

  /** Tells the objection to a restore with these arguments, if there is one. */
  static void run(
      Shard shard,
      ActorId actor,
      long tradesMade,
      byte[] arguments,
      Consumer<Optional<String>> then) {
    Terms terms;
    try {
      terms = Terms.read(new Input(arguments));
    } catch (Malformed _) {
      then.accept(Optional.of("this is no earlier state"));
      return;
    }
    if (tradesMade == 0 || terms.refused() == RefusedTrades.NONE) {
      then.accept(Optional.empty());
      return;
    }
    shard.afterCommit(
        () ->
            shard.read(
                StoreKeys.trade(actor, tradesMade),
                last ->
                    then.accept(
                        doubt(actor, terms, last)
                            .map(
                                it ->
                                    it
                                        + ", and the others would keep their parts; to restore it all the same, give --accept-data-loss, or refuse_trades=none"))));
  }

  private static Optional<String> doubt(ActorId actor, Terms terms, Optional<byte[]> last) {
    if (last.isEmpty()) {
      return Optional.of("the actor made trades over a week ago, perhaps after that state")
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
    return Optional.of("the actor has traded" + when + ", last with " + others)
        .filter(_ -> trade.shareOf(actor).version() > terms.version());
  }
}
