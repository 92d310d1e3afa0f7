package dev.tern.core.copy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.activation.Activation;
import dev.tern.core.budget.BudgetShare;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.link.ShardMessage.Results;
import dev.tern.core.link.ShardMessage.ResultsStored;
import dev.tern.core.link.ShardMessage.ResultsStored.Fate;
import dev.tern.core.sequencer.InboxBudget;
import dev.tern.core.sequencer.VerdictPage;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Commit;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The pages of verdicts that a sequencer has had this region store before it confirmed them. None
 * counts until a pushed page names it. They lie in the outbox behind the journal, and leave it with
 * their updates, unless they become {@link KeptResults}.
 */
final class StoredResults {
  /** The first byte of a stored page. That of a journal's batch is 0. */
  private static final int TAG = 0x7F;

  /** A store that lags by more would keep every region's verdicts waiting. */
  private static final int LONGEST_LAG_MS = 500;

  /** A page as it is stored. */
  record Entry(VerdictPage.Original name, VerdictPage page) {
    static Entry read(byte[] stored) {
      Input in = new Input(stored, 1, stored.length - 1);
      return new Entry(VerdictPage.Original.read(in), VerdictPage.of(in.readBytes()));
    }
  }

  private final Shard shard;
  private final Activation copy;
  private final ActorId id;
  private final Map<VerdictPage.Original, VerdictPage> pages = new LinkedHashMap<>(0);
  private final BudgetShare held;
  private final VerdictStore numbered;
  private @Nullable KeptResults kept;

  StoredResults(Shard shard, Activation copy, VerdictStore numbered) {
    this.numbered = numbered;
    this.shard = shard;
    this.copy = copy;
    this.id = copy.id();
    this.held = new BudgetShare(shard.host().budgets().inboxes());
  }

  static boolean isEntry(byte[] stored) {
    return stored[0] == TAG;
  }

  /** A page with its results. They are missing only if this region's store has lost data. */
  static VerdictPage whole(VerdictPage page, Map<VerdictPage.Original, VerdictPage> stored) {
    return page.original() instanceof VerdictPage.Original name
        ? stored.getOrDefault(name, page)
        : page;
  }

  /** Has each run of a pushed page recorded, with its results. */
  void confirm(VerdictPage page, VerdictPage.Visitor recorder) {
    VerdictPage whole = whole(page, pages);
    if (whole.original() != null) {
      shard.host().stats().add(HostStats.Event.RESULTS_MISSING, page.count());
    } else if (page.original() instanceof VerdictPage.Original name && kept().hasRoom()) {
      pages.remove(name);
      held.take(-whole.bytes().length);
      VerdictPage.Visitor keeper = kept().keep(key(name), whole);
      whole.forEach(
          (run, method) -> {
            recorder.run(run, method);
            keeper.run(run, method);
          });
      return;
    }
    whole.forEach(recorder);
  }

  /** A page that has outlived the save of its positions is the one that was confirmed. */
  void restore(byte[] stored, long decided) {
    Entry entry = Entry.read(stored);
    if (entry.page().last() <= decided) {
      entry.page().forEach(kept().keep(key(entry.name()), entry.page()));
    } else {
      keep(entry.name(), entry.page());
    }
  }

  boolean anyKept() {
    return kept != null && !kept.isEmpty();
  }

  /** See {@link KeptResults#anyOverdue}. */
  boolean needsSave(LongPredicate told) {
    return kept != null && kept.anyOverdue(told);
  }

  /** Call this just before the accounts are saved. */
  void prepareSave() {
    if (kept != null) {
      kept.trim();
    }
  }

  /** Stores a page, if its updates lie between two positions, and there is room and time. */
  void store(Results results, long decided, long accepted) {
    VerdictPage page = VerdictPage.of(results.page());
    if (page.first() <= decided
        || page.last() > accepted
        || InboxBudget.grantableBytes(shard.host().budgets().inboxes()) < 0
        || shard.host().budgets().unconfirmed().halfUsed()
        || shard.pipeline().lagMs() > LONGEST_LAG_MS) {
      shard.send(results.sender(), new ResultsStored(id, results.ticket(), Fate.DECLINED));
      return;
    }
    VerdictPage.Original name =
        new VerdictPage.Original(results.sender(), results.ticket(), Push.checksum(page.bytes()));
    if (!pages.containsKey(name)) {
      keep(name, page);
      Output value =
          name.write(shard.host().scratch().truncate(0).writeByte(TAG)).writeBytes(page.bytes());
      shard.write(Commit.Operation.PUT, key(name), value.array(), value.size());
    }
    // A copy that was loaded again before this is confirmed would lack the page.
    shard.afterCommit(copy.pinned(() -> acknowledge(name)));
  }

  /** The sender's window is for this store, and must not take a wait for the standby for that. */
  private void acknowledge(VerdictPage.Original name) {
    if (shard.exit().wouldWait()) {
      shard.send(name.sender(), new ResultsStored(id, name.ticket(), Fate.WRITTEN));
    }
    shard.send(name.sender(), new ResultsStored(id, name.ticket(), Fate.SAFE));
  }

  /** Deletes the pages up to a position, in the batch that saves those verdicts. */
  void trim(long decided) {
    for (var each = pages.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<VerdictPage.Original, VerdictPage> next = each.next();
      if (next.getValue().last() <= decided) {
        held.take(-next.getValue().bytes().length);
        shard.delete(key(next.getKey()));
        each.remove();
      }
    }
  }

  void discard() {
    held.end();
    if (kept != null) {
      kept.discard();
    }
  }

  private KeptResults kept() {
    kept = kept != null ? kept : new KeptResults(shard, numbered);
    return kept;
  }

  private void keep(VerdictPage.Original name, VerdictPage page) {
    pages.put(name, page);
    held.take(page.bytes().length);
  }

  private byte[] key(VerdictPage.Original name) {
    return StoreKeys.outbox(StoreKeys.Role.COPY, id, name.sender(), name.ticket());
  }
}
