package dev.tern.recovery;

import dev.tern.core.ActorId;
import dev.tern.core.directory.Location;
import dev.tern.core.trade.StoredTrades;
import dev.tern.core.trade.TradeRecord;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The trades whose parts one actor lacks, in the state that a restore has it go on from. */
final class MissedTrades {
  /** They go in one message and one batch, and may all become dead letters. */
  private static final int MOST_SENT_BYTES = 512 << 10;

  private final ActorId actor;
  private final StoredTrades stored;
  private final List<TradeRecord> inOrder;
  private int sent;

  MissedTrades(
      ActorId actor, List<TradeRecord> all, Location at, long version, StoredTrades stored) {
    this.actor = actor;
    this.stored = stored;
    this.inOrder =
        all.stream()
            .filter(it -> stored.holds(it) || it.shareOf(actor).isLaterThan(at, version))
            .sorted(
                Comparator.comparing(
                    it -> it.shareOf(actor),
                    Comparator.<TradeRecord.Share>comparingLong(it -> it.votedAt().generation())
                        .thenComparingLong(TradeRecord.Share::version)))
            .toList();
    for (int bytes = 0; sent < inOrder.size() && bytes < MOST_SENT_BYTES; sent++) {
      bytes += inOrder.get(sent).toBytes().length;
    }
  }

  /** Those that the actor's next host is given. */
  List<TradeRecord> toRedo() {
    return inOrder.subList(0, sent);
  }

  /** Names each of them for the operator. */
  void report(Consumer<String> line) {
    for (int i = 0; i < inOrder.size(); i++) {
      TradeRecord trade = inOrder.get(i);
      boolean redone = i < sent && (stored.holds(trade) || trade.shareOf(actor).canRunAgain());
      line.accept(
          "Trade %016x of %s: the part of '%s' %s."
              .formatted(
                  trade.round(),
                  trade.shares().stream()
                      .map(it -> "'" + it.part().key() + "'")
                      .collect(Collectors.joining(", ")),
                  actor.key(),
                  redone ? "is run again" : "is missing; mend it by hand"));
    }
  }
}
