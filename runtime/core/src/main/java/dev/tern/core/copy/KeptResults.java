package dev.tern.core.copy;

import dev.tern.core.Pooling;
import dev.tern.core.budget.BudgetShare;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.sequencer.VerdictPage;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import java.util.ArrayDeque;
import java.util.function.LongPredicate;

/**
 * The pages of {@link StoredResults} that have been confirmed, and stay in the store until their
 * clients have taken them. Meanwhile the header lacks those runs, so a result that is taken in time
 * is written only once. Any other moves to the header or the archive, in the batch that deletes its
 * page.
 */
final class KeptResults {
  /** From when a page's verdicts may be told, its clients have so long to say that they heard. */
  private static final int KEPT_MS = 5000;

  /** An account with kept results stays in the header, which each save writes whole. */
  private static final int MOST_ACCOUNTS = 1024;

  private static final int MOVED_BYTES_A_SAVE = 2 << 20;
  private static final int RUN_BYTES = 200;
  private static final long UNTOLD = Long.MAX_VALUE;

  private record KeptRun(ClientVerdicts account, VerdictRun run) {}

  private static final class KeptPage {
    final byte[] key;
    final long last;
    final ArrayDeque<KeptRun> runs = new ArrayDeque<>();
    long untilMs = UNTOLD;

    KeptPage(byte[] key, long last) {
      this.key = key;
      this.last = last;
    }
  }

  private final Shard shard;
  private final VerdictStore numbered;
  private final ByteBudget budget;
  private final BudgetShare held;
  private final ArrayDeque<KeptPage> pages = new ArrayDeque<>();

  KeptResults(Shard shard, VerdictStore numbered) {
    this.shard = shard;
    this.numbered = numbered;
    this.budget = shard.host().budgets().keptResults();
    this.held = new BudgetShare(budget);
  }

  /**
   * Other verdicts must outlast their client's floor, as must a pool's, so they are saved at once.
   */
  static boolean include(VerdictRun run) {
    return run.confirmed() && !run.first().named() && !Pooling.numbers(run.first());
  }

  boolean isEmpty() {
    return pages.isEmpty();
  }

  /** An heir is left only the header and the archive, so a region that leaves keeps no more. */
  boolean hasRoom() {
    return !shard.sealed() && !budget.halfUsed() && numbered.accountsInHeader() <= MOST_ACCOUNTS;
  }

  /** Keeps a stored page. The result takes each of its runs, once that has been recorded. */
  VerdictPage.Visitor keep(byte[] key, VerdictPage whole) {
    KeptPage page = new KeptPage(key, whole.last());
    pages.add(page);
    return (run, _) -> {
      if (include(run)
          && numbered.account(run.first().client()) instanceof ClientVerdicts account) {
        account.keepAside(run);
        page.runs.add(new KeptRun(account, run));
        held.take(weightBytes(run));
        shard.host().stats().add(HostStats.Event.RESULTS_KEPT, run.count());
      }
    };
  }

  /** Starts the wait of the pages whose position has been told, and says if any must go now. */
  boolean anyOverdue(LongPredicate told) {
    for (KeptPage page : pages) {
      if (page.untilMs == UNTOLD) {
        if (!told.test(page.last)) {
          break;
        }
        page.untilMs = shard.host().loop().millis() + KEPT_MS;
      }
    }
    return !pages.isEmpty() && isOverdue(pages.element());
  }

  /** Deletes the pages that are taken or overdue. The header must be saved in this turn. */
  void trim() {
    long movedBytes = 0;
    for (int left = pages.size(); left > 0; left--) {
      KeptPage page = pages.remove();
      boolean moves = movedBytes < MOVED_BYTES_A_SAVE && !shard.batchFull() && isOverdue(page);
      // A page goes whole or stays, for a successor takes up all of it that is above the floors.
      while (page.runs.peek() instanceof KeptRun it && (moves || it.account().hasHeard(it.run()))) {
        page.runs.remove();
        held.take(-weightBytes(it.run()));
        movedBytes += it.account().takeBack(it.run()) ? weightBytes(it.run()) : 0;
      }
      if (page.runs.isEmpty()) {
        shard.delete(page.key);
      } else {
        pages.add(page);
      }
    }
    shard.host().stats().add(HostStats.Event.RESULTS_NOT_TAKEN_IN_TIME, movedBytes > 0 ? 1 : 0);
  }

  void discard() {
    held.end();
  }

  private boolean isOverdue(KeptPage page) {
    return shard.sealed() || budget.exceeded() || shard.host().loop().millis() >= page.untilMs;
  }

  private static int weightBytes(VerdictRun run) {
    return RUN_BYTES + run.payloads().length;
  }
}
