package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts of a closed {@link ClientVerdicts} that its client may not have heard, kept for a
 * week among the shard's memories. Only a client that was away for long has them read.
 */
record UntakenVerdicts(Shard shard, ActorId actor, int region) {
  /** Larger results and reasons are dropped. */
  static final int MOST_PAYLOAD_BYTES = 1024;

  /** They may fill this share of the key filters' budget, which other keys need more. */
  private static final int BUDGET_DIVISOR = 8;

  /** The ids of a span below this one name the pages of an {@link InheritedReceipts}. */
  private static final int FIRST_ID_IN_SPAN = 3;

  /** Where runs were. Each comes here in its own time, and so has a key of its own in each span. */
  enum Source {
    HEADER,
    ARCHIVED_CONFIRMATIONS,
    ARCHIVED_OTHERS
  }

  UntakenVerdicts(Shard shard, ActorId actor) {
    this(shard, actor, shard.host().cluster().region());
  }

  /** Answers for a numbered receipt that no account remembers, also one of a region that left. */
  static void recall(Shard shard, UpdateReceipt receipt, Consumer<Answer> then) {
    long number = receipt.id().sequence();
    new UntakenVerdicts(shard, receipt.actor(), receipt.region())
        .recall(
            receipt.id(),
            runs ->
                then.accept(
                    runs.holding(number) instanceof VerdictRun run
                        ? run.verdictOn(number)
                        : InheritedReceipts.FORGOTTEN));
  }

  static boolean haveRoom(Shard shard) {
    ByteBudget filters = shard.host().budgets().keyFilters();
    return filters.usedBytes() <= filters.mostBytes() / BUDGET_DIVISOR && !shard.batchFull();
  }

  /** Adds one client's runs to the open batch, if there is room. */
  void keep(Source source, List<VerdictRun> runs) {
    if (!haveRoom(shard)) {
      return;
    }
    Map<Long, Output> spans = new TreeMap<>();
    for (VerdictRun run : runs) {
      if (run.kind() != VerdictRun.Kind.UNKNOWN) {
        Output page = spans.computeIfAbsent(VerdictRun.spanOf(run.start()), _ -> new Output());
        boolean fits = page.size() + run.payloads().length <= MOST_PAYLOAD_BYTES;
        (fits ? run : run.withoutPayloads()).write(page);
      }
    }
    spans.forEach(
        (span, page) -> {
          Answer carrier = new Answer.Confirmed(0, page.toBytes());
          StoredOutcome memory =
              new StoredOutcome(shard.clockS(), 0, carrier, 0, StoredOutcome.Term.LASTING);
          shard.outcomes().keep(key(source, runs.getFirst().first().client(), span), memory);
        });
  }

  /** Finds what is kept of the span that holds an id. */
  void recall(CallId id, Consumer<VerdictRuns> then) {
    List<byte[]> keys = new ArrayList<>();
    for (Source source : Source.values()) {
      keys.add(key(source, id.client(), VerdictRun.spanOf(id.sequence())));
    }
    List<@Nullable StoredOutcome> found = new ArrayList<>();
    InheritedReceipts.recallAll(
        shard,
        keys,
        found,
        () -> {
          VerdictRuns runs = new VerdictRuns();
          for (StoredOutcome page : found) {
            if (page != null) {
              VerdictArchive.readPage(InheritedReceipts.carriedBy(page), runs);
            }
          }
          then.accept(runs);
        });
  }

  private byte[] key(Source source, long client, long span) {
    int offset =
        switch (source) {
          case HEADER -> 0;
          case ARCHIVED_CONFIRMATIONS -> 1;
          case ARCHIVED_OTHERS -> 2;
        };
    CallId id = CallId.numbered(client, span + FIRST_ID_IN_SPAN + offset);
    return StoreKeys.memory(actor, region, id);
  }
}
