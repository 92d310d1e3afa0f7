package dev.tern.core.copy;

import dev.tern.core.Check;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.state.StoredState;

/**
 * All that a copy keeps in the store: its header, and the journal and results beside that. It reads
 * them back, and takes an update out of the journal in the batch that saves its verdict.
 */
final class CopyContents {
  private final CopyHeaderParts header;
  private final Journal journal;
  private final StoredResults results;
  private final ViewSnapshots snapshots;
  private long savedVerdicts;

  CopyContents(
      CopyHeaderParts header, Journal journal, StoredResults results, ViewSnapshots snapshots) {
    this.header = header;
    this.journal = journal;
    this.results = results;
    this.snapshots = snapshots;
  }

  /** The position of the last update whose verdict has been saved. */
  long savedVerdicts() {
    return savedVerdicts;
  }

  boolean anyPageExpiring() {
    return header.anyPageExpiring();
  }

  void loadPages(StoredState stored, Runnable then) {
    header.loadPages(CopyHeader.read(stored.header()), then);
  }

  void restore(StoredState image) {
    CopyHeader stored = CopyHeader.read(image.header());
    header.restore(stored, image.state());
    savedVerdicts = stored.position();
  }

  void restoreEntry(byte[] entry) {
    if (StoredResults.isEntry(entry)) {
      results.restore(entry, savedVerdicts);
      return;
    }
    UpdateBatch batch = UpdateBatch.of(entry);
    journal.restore(batch);
    header.numbered().restore(batch);
  }

  /** Records the verdicts that this save has room for. Follow with {@link #prepareHeader}. */
  void recordVerdicts() {
    Check.that(
        header.pushed().position() <= journal.accepted(),
        "a copy has verdicts on updates that it never accepted");
    header.pushed().prepareSave();
    results.prepareSave();
  }

  CopyHeader prepareHeader() {
    return header.prepareSave();
  }

  /** Deletes what the header in the open batch has made needless. */
  void trim() {
    savedVerdicts = header.pushed().decided();
    journal.trim(savedVerdicts);
    results.trim(savedVerdicts);
    snapshots.headerSaved();
  }
}
