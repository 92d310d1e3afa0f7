package dev.tern.core.host;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.core.data.ChangedRows;
import dev.tern.core.data.Lineage;
import dev.tern.core.data.LogRead;
import dev.tern.core.directory.Topology;
import dev.tern.core.ownership.Ownership;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Answers a change feed for one shard. The host that a caller asks reads its own region's log, and
 * has its counterparts read theirs. A region that is silent does not hold up the others.
 */
final class ShardChanges {
  private final Shard shard;
  private final Ownership ownership;
  private final Counterparts counterparts;

  ShardChanges(Shard shard, Ownership ownership, Counterparts counterparts) {
    this.shard = shard;
    this.ownership = ownership;
    this.counterparts = counterparts;
  }

  void call(CallAttempt attempt) {
    int own = shard.host().cluster().region();
    Map<Integer, LogRead> reads = new TreeMap<>();
    try {
      LogRead.listIn(attempt.call().arguments()).forEach(it -> reads.put(it.region(), it));
    } catch (Malformed _) {
      // It is told below.
    }
    reads.keySet().removeIf(region -> attempt.forwarded() && region != own);
    if (reads.isEmpty()) {
      attempt.answer(new Answer.Invalid(Answer.Flaw.MALFORMED, "this names no log of changes"));
      return;
    }
    List<ChangedRows> pages = new ArrayList<>();
    Consumer<ChangedRows> gather =
        page -> {
          pages.add(page);
          if (pages.size() == reads.size()) {
            attempt.answer(new Answer.Confirmed(0, ChangedRows.toResult(pages)));
          }
        };
    for (LogRead read : reads.values()) {
      if (read.region() == own) {
        new ChangeLookup(shard, ownership, attempt, read, gather).start();
      } else {
        ask(read.region(), attempt, gather);
      }
    }
  }

  private void ask(int region, CallAttempt attempt, Consumer<ChangedRows> then) {
    Topology topology = shard.host().cluster().topology();
    Lineage lineage = Lineage.of(topology);
    ChangedRows unanswered = ChangedRows.none(region, lineage, ChangedRows.Finding.UNANSWERED, 0);
    if (topology.successor(region) != region) {
      then.accept(ChangedRows.none(region, lineage, ChangedRows.Finding.EMPTIED, 0));
    } else if (topology.region(region) == null || topology.gone(region)) {
      then.accept(unanswered);
    } else {
      counterparts.ask(
          region,
          attempt,
          answer ->
              then.accept(
                  answer instanceof Answer.Confirmed it
                      ? ChangedRows.listIn(Objects.requireNonNull(it.result())).getFirst()
                      : unanswered));
    }
  }
}
