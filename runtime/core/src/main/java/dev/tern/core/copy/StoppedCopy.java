package dev.tern.core.copy;

import dev.tern.core.ActorId;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.sequencer.VerdictPage;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.List;

/**
 * What a lost region's disks held of its copy of one actor. A restore does for it what it would
 * have done to leave: it has the journal ordered, and gives the heir {@link InheritedReceipts}.
 *
 * @param header the copy's stored header, which is empty if only its journal was ever saved
 * @param archive its pages of {@link VerdictArchive}
 */
public record StoppedCopy(
    ActorId actor,
    int region,
    byte[] header,
    List<UpdateBatch> journal,
    List<Store.Entry> archive) {
  /** Leaves out of the first batch the updates that had their verdicts. */
  public StoppedCopy {
    long decided = CopyHeader.read(header).position();
    journal = journal.stream().map(batch -> batch.after(decided)).toList();
  }

  /** The memories from which an heir answers for its receipts, given the sequencer's verdicts. */
  public List<Store.Entry> bequest(List<VerdictPage> verdicts) {
    CopyHeader saved = CopyHeader.read(header);
    List<Store.Entry> memories = new ArrayList<>();
    VerdictPage.Visitor keep =
        (run, method) -> {
          if (run.first().named()) {
            memories.add(outcome(run, method));
          } else {
            saved.accounts().touch(run.first().client(), 0).add(run);
          }
        };
    verdicts.stream().filter(it -> it.last() > saved.position()).forEach(it -> it.forEach(keep));
    saved.accounts().shedResults();
    InheritedReceipts.accounts(actor, region, saved).ifPresent(memories::add);
    archive.forEach(page -> memories.add(InheritedReceipts.archived(region, page)));
    return memories;
  }

  private Store.Entry outcome(VerdictRun named, int method) {
    return new Store.Entry(
        StoreKeys.memory(actor, region, named.first()),
        new StoredOutcome(0, method, named.verdictOn(named.start())).toBytes());
  }
}
