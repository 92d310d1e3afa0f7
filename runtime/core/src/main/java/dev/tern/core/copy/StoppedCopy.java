package dev.tern.core.copy;

import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.sequencer.VerdictPage;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a lost region's disks held of its copy of one actor. A restore does for it what it would
 * have done to leave: it has the journal ordered, and gives the heir {@link InheritedReceipts}.
 *
 * @param header the copy's stored header, which is empty if only its journal was ever saved
 * @param results its {@link StoredResults}
 * @param archive its pages of {@link VerdictArchive}, and its {@link RecordPages}
 */
public record StoppedCopy(
    ActorId actor,
    int region,
    byte[] header,
    List<UpdateBatch> journal,
    Map<VerdictPage.Original, VerdictPage> results,
    List<Store.Entry> archive) {
  /**
   * Of the values in a copy's outbox. Its first batch loses the updates that had their verdicts.
   */
  public static StoppedCopy of(
      ActorId actor, int region, byte[] header, List<byte[]> outbox, List<Store.Entry> archive) {
    long decided = CopyHeader.read(header).position();
    List<UpdateBatch> journal = batchesIn(outbox).stream().map(it -> it.after(decided)).toList();
    Map<VerdictPage.Original, VerdictPage> results = new HashMap<>();
    outbox.stream()
        .filter(StoredResults::isEntry)
        .map(StoredResults.Entry::read)
        .forEach(it -> results.put(it.name(), it.page()));
    return new StoppedCopy(actor, region, header, journal, results, archive);
  }

  /** The journal among the values in a copy's outbox. */
  public static List<UpdateBatch> batchesIn(List<byte[]> outbox) {
    return outbox.stream().filter(it -> it[0] == 0).map(UpdateBatch::of).toList();
  }

  /** The memories from which an heir answers for its receipts, given the sequencer's verdicts. */
  public List<Store.Entry> bequest(List<VerdictPage> verdicts) {
    CopyHeader saved = CopyHeader.read(header);
    RecordPages paged = new RecordPages();
    archive.stream()
        .filter(it -> StoreKeys.tableOfPage(it.key()) == StoreKeys.PagedTable.ACCOUNTS)
        .forEach(it -> paged.restore(StoreKeys.numberOfPage(it.key()), it.value()));
    saved.accounts().overflowsTo(paged::find);
    List<Store.Entry> pages = archiveKeptResults(saved);
    List<Store.Entry> memories = new ArrayList<>();
    VerdictPage.Visitor keep =
        (run, method) -> {
          if (run.first().named()) {
            memories.add(outcome(run, method));
          } else {
            saved.accounts().touch(run.first().client(), 0, () -> Long.MAX_VALUE).add(run);
          }
        };
    verdicts.stream()
        .filter(it -> it.last() > saved.position())
        .forEach(it -> StoredResults.whole(it, results).forEach(keep));
    if (!verdicts.isEmpty() && verdicts.getFirst().first() > journal.getFirst().first()) {
      // An earlier attempt had the first dropped, for room. Accounts would call those updates lost.
      return memories;
    }
    saved.accounts().shedResults();
    InheritedReceipts.accounts(actor, region, saved).ifPresent(memories::add);
    pages.forEach(page -> InheritedReceipts.archived(region, page).ifPresent(memories::add));
    return memories;
  }

  /** The archive with the {@link KeptResults} added, since an heir gets nothing of the outbox. */
  private List<Store.Entry> archiveKeptResults(CopyHeader saved) {
    Set<ClientVerdicts> filled = new LinkedHashSet<>();
    VerdictPage.Visitor fill =
        (run, _) -> {
          if (KeptResults.include(run)
              && saved.accounts().find(run.first().client()) instanceof ClientVerdicts account
              && account.takeBack(run)) {
            filled.add(account);
          }
        };
    results.values().stream()
        .filter(it -> it.last() <= saved.position())
        .sorted(Comparator.comparingLong(VerdictPage::first))
        .forEach(it -> it.forEach(fill));
    Map<byte[], Output> pages = new TreeMap<>(Arrays::compareUnsigned);
    archive.forEach(it -> pages.put(it.key(), new Output().writeRaw(it.value())));
    for (ClientVerdicts account : filled) {
      for (VerdictRun run : account.takeOverflow(ClientVerdicts.MOST_IN_HEADER)) {
        long span = VerdictRun.spanOf(run.start());
        byte[] key = StoreKeys.archive(actor, account.client, run.confirmed(), span);
        run.write(pages.computeIfAbsent(key, _ -> new Output()));
      }
    }
    return pages.entrySet().stream()
        .map(it -> new Store.Entry(it.getKey(), it.getValue().toBytes()))
        .toList();
  }

  private Store.Entry outcome(VerdictRun named, int method) {
    return new Store.Entry(
        StoreKeys.memory(actor, region, named.first()),
        new StoredOutcome(0, method, named.verdictOn(named.start())).toBytes());
  }
}
