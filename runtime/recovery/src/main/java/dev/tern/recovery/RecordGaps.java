package dev.tern.recovery;

import dev.tern.core.ActorId;
import dev.tern.core.shard.TradeRows;
import dev.tern.core.trade.TradeRecord;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Finds the actors whose records of trades made room for later ones, and are in no backup. */
final class RecordGaps {
  /** For the clocks of the operator and of a coordinator, and for the time that a trade takes. */
  static final long SLACK_MS = 10_000;

  /** By keeper and number, the trades of which a record was found. */
  private final Map<ActorId, NavigableMap<Long, TradeRecord>> found = new LinkedHashMap<>();

  void add(ActorId keeper, long number, TradeRecord trade) {
    found.computeIfAbsent(keeper, _ -> new TreeMap<>()).put(number, trade);
  }

  /** A line for each actor that has dropped the record of a trade from after this time. */
  List<String> since(Instant backedUp) {
    return found.entrySet().stream()
        .filter(it -> hasGapAfter(it.getValue(), backedUp.toEpochMilli() - SLACK_MS))
        .map(
            it ->
                "'%s' has records of only its last %d trades. Any that it made between the backup and those may lack their other parts; check what its trades conserve."
                    .formatted(it.getKey().key(), TradeRows.MOST_OF_AN_ACTOR))
        .toList();
  }

  /** A trade that has no record came before the next one that has. */
  private static boolean hasGapAfter(NavigableMap<Long, TradeRecord> records, long wallMs) {
    long number = records.lastKey() - TradeRows.MOST_OF_AN_ACTOR;
    while (number > 0 && records.containsKey(number)) {
      number--;
    }
    long nextMs = records.higherEntry(number).getValue().beganMs();
    return number > 0 && (nextMs == 0 || nextMs > wallMs);
  }
}
