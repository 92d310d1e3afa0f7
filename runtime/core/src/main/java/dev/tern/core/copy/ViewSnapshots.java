package dev.tern.core.copy;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.Limits;
import dev.tern.core.copy.ViewSnapshot.Basis;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Commit;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores the tentative view now and then while a backlog grows and no news comes, as in a
 * partition. Whoever loads the copy next then reads and runs only the updates since.
 *
 * <p>A short backlog's snapshot is deleted in the batch that saves any news. That of a spilled one
 * outlives the news, and a successor would show it. So until it has been replaced or deleted, no
 * later view is shown, and no verdict is given that it lacks.
 *
 * <p>A prefix that came without its keys may bear no new view. The old one is then stored with it,
 * and outlives the news in the same way.
 */
final class ViewSnapshots {
  /** A copy that hears from its sequencer has news more often than this. */
  private static final int QUIET_MS = 1000;

  private static final long LEAST_WORK_NANOS = 200_000_000;

  /** Keeps snapshots the smaller part of the work, and of what is written. */
  private static final int WORK_NANOS_A_BYTE = 50;

  private static final int USUAL_BYTES = 1400 << 10;
  private static final int MOST_BYTES = Limits.STATE_BYTES + (2 << 20);
  private static final int MOST_APPENDED_BYTES = 2 << 20;

  /** One snapshot, on its way to the store or in it. */
  private static final class Taken {
    final Basis basis;
    final long position;
    int appendedBytes;

    /** Whether it lies beside a header that has a longer prefix. */
    boolean outlivedNews;

    Taken(ViewSnapshot snapshot) {
      this.basis = snapshot.basis();
      this.position = snapshot.position();
    }
  }

  private final Shard shard;
  private final Copy copy;
  private final Journal journal;
  private final TentativeView view;
  private final CopyCheckpointer saves;
  private final Supplier<Basis> basis;

  /** The one that is in the store or the open batch. */
  private @Nullable Taken stored;

  /** Those that outlived news, until their deletion or replacement is confirmed. */
  private final ArrayDeque<Taken> leaving = new ArrayDeque<>(0);

  /** While one is being written: the ids that have had their verdicts saved since it was taken. */
  private @Nullable Output decidedSince;

  private long news = -1;
  private long newsAtMs;

  /** The journal's size and the view's work at the last snapshot, and that snapshot's size. */
  private long coveredBytes;

  private long coveredNanos;
  private long lastBytes;

  /** The version beside which a view that is held back could not be stored. */
  private long unstorableAt;

  ViewSnapshots(
      Shard shard,
      Copy copy,
      Journal journal,
      TentativeView view,
      CopyCheckpointer saves,
      Supplier<Basis> basis) {
    this.shard = shard;
    this.copy = copy;
    this.journal = journal;
    this.view = view;
    this.saves = saves;
    this.basis = basis;
  }

  /** Takes up a snapshot, and returns the key from which the journal has still to be read. */
  byte[] restore(byte[] entry, ActorType<?> type) {
    Input in = new Input(entry);
    ViewSnapshot snapshot = ViewSnapshot.read(in);
    Taken found = new Taken(snapshot);
    stored = found;
    if (!isOfUse(found)) {
      return StoreKeys.after(key());
    }
    found.outlivedNews = !found.basis.equals(basis.get());
    found.appendedBytes = in.remaining();
    journal.restoreIndex(new Input(snapshot.index()));
    Check.that(journal.accepted() == snapshot.position(), "a stored view and its index differ");
    journal.ids().removeAll(in);
    journal.ids().logRemovals(true);
    view.startFrom(
        snapshot, found.outlivedNews, () -> snapshot.instantiate(shard.host(), type, copy.id()));
    coveredBytes = journal.totalBytes();
    lastBytes = entry.length;
    news = view.news();
    shard.host().stats().add(HostStats.Event.VIEW_RESTORED);
    return StoreKeys.outbox(StoreKeys.Role.COPY, copy.id(), 0, snapshot.position() + 1);
  }

  /** Call it whenever the copy's header joins the open batch. */
  void headerSaved() {
    byte[] decided = journal.ids().takeRemovals();
    if (decidedSince != null) {
      decidedSince.writeRaw(decided);
    }
    if (stored instanceof Taken it && mayStay(it, decided.length)) {
      append(it, decided);
    } else {
      delete();
    }
    if (unstoredBeforeGap() instanceof TentativeState old && !take(old, true)) {
      unstorableAt = basis.get().version();
    }
    journal.ids().logRemovals(stored != null || decidedSince != null);
  }

  /** Whether a successor could show an update up to this position as tentative. */
  boolean mayShowAsTentative(long position) {
    return outlived() instanceof Taken it && it.basis.contained() < position;
  }

  /**
   * Whether a view that has run every update may be shown. If not, the snapshot that stands in its
   * way is being replaced by it, or deleted.
   */
  boolean makeWayFor(TentativeState next) {
    if (!(outlived() instanceof Taken it) || it.basis.isBeneath(next)) {
      return true;
    }
    if (decidedSince == null
        && leaving.isEmpty()
        && !(isLong() && storeHasTime() && take(next, false))) {
      delete();
    }
    return false;
  }

  /** Begins a snapshot, if one is due. */
  void pursue(long nowMs) {
    if (news != view.news()) {
      news = view.news();
      newsAtMs = nowMs;
      coveredBytes = 0;
      coveredNanos = 0;
    }
    if (decidedSince == null
        && !journal.isEmpty()
        && nowMs - newsAtMs >= QUIET_MS
        && view.upToDate() instanceof TentativeState state
        && isDue(state)
        && basis.get().isBeneath(state)
        && storeHasTime()) {
      take(state, false);
    } else if (unstoredBeforeGap() != null) {
      saves.soon();
    }
  }

  /** A view that is stored cannot move on until that is deleted, so a slow store gets none. */
  private @Nullable TentativeState unstoredBeforeGap() {
    return stored == null
            && decidedSince == null
            && view.whole() instanceof TentativeState old
            && liesBeforeGap(old.baseVersion())
            && basis.get().contained() < journal.accepted()
            && basis.get().version() != unstorableAt
            && storeHasTime()
        ? old
        : null;
  }

  /** Whether the keys are known of this prefix, but not of the one that the header has. */
  private boolean liesBeforeGap(long version) {
    ConfirmedKeys keys = copy.confirmedKeys();
    if (!keys.anyGaps()) {
      return false;
    }
    Basis now = basis.get();
    return keys.hasGap(copy.id(), now.era(), now.version())
        && !keys.hasGap(copy.id(), now.era(), version);
  }

  private @Nullable Taken outlived() {
    return leaving.isEmpty() && stored != null && stored.outlivedNews ? stored : leaving.peek();
  }

  private boolean storeHasTime() {
    return shard.backlog() == null && !shard.pipeline().slow();
  }

  private boolean isDue(TentativeState state) {
    long bytes = Math.max(lastBytes, state.state().checkpointBytes());
    return journal.totalBytes() - coveredBytes > leastJournalBytes(bytes)
        || state.workNanos() - coveredNanos > LEAST_WORK_NANOS + WORK_NANOS_A_BYTE * bytes;
  }

  private long leastJournalBytes(long snapshotBytes) {
    long usualBytes = shard.host().thresholds().storedViewBytes();
    return Math.max(usualBytes, usualBytes * snapshotBytes / USUAL_BYTES);
  }

  /** The next view of such a journal waits for the store anyway. */
  private boolean isLong() {
    return journal.spilled() && journal.totalBytes() > leastJournalBytes(lastBytes);
  }

  private boolean isOfUse(Taken taken) {
    Basis now = basis.get();
    return now.era() == taken.basis.era() && now.contained() < taken.position;
  }

  private boolean mayStay(Taken taken, int moreBytes) {
    return isOfUse(taken)
        && taken.appendedBytes + moreBytes <= MOST_APPENDED_BYTES
        && (taken.basis.equals(basis.get())
            || ((isLong() || liesBeforeGap(taken.basis.version()))
                && !view.hasShownBeyond(taken.basis)));
  }

  private boolean take(TentativeState state, boolean withHeader) {
    byte[] index = journal.writeIndex();
    coveredBytes = journal.totalBytes();
    coveredNanos = state.workNanos();
    if (!(state.encode() instanceof byte[] encoded) || encoded.length + index.length > MOST_BYTES) {
      return false;
    }
    ViewSnapshot snapshot =
        new ViewSnapshot(
            new Basis(state.baseVersion(), state.basePosition(), basis.get().era()),
            view.currentAtWallMs(state),
            journal.accepted(),
            state.state().version(),
            index,
            encoded);
    byte[] bytes = snapshot.toBytes();
    Taken taken = new Taken(snapshot);
    Output decided = new Output();
    lastBytes = bytes.length;
    decidedSince = decided;
    journal.ids().logRemovals(true);
    // The header must have the marks and the dates of the batches that will not be read.
    if (withHeader && !shard.batchFull() && !shard.staged().suits(bytes.length)) {
      put(taken, bytes, decided);
    } else {
      saves.soon();
      saves.onceSaved(() -> stage(bytes, copy.pinned(() -> put(taken, bytes, decided))));
    }
    return true;
  }

  private void stage(byte[] bytes, Runnable put) {
    if (shard.staged().suits(bytes.length)) {
      shard.staged().write(bytes, put);
    } else {
      put.run();
    }
  }

  private void put(Taken taken, byte[] bytes, Output decided) {
    decidedSince = null;
    if (!mayStay(taken, decided.size()) || shard.batchFull()) {
      delete();
      return;
    }
    if (shard.staged().holds(bytes)) {
      shard.write(Commit.Operation.PUT_STAGED, key(), bytes, 0);
    } else {
      shard.put(key(), bytes);
    }
    append(taken, decided.toBytes());
    replaceBy(taken);
    shard.host().stats().add(HostStats.Event.VIEW_STORED);
  }

  private void append(Taken to, byte[] decided) {
    if (!to.outlivedNews && !to.basis.equals(basis.get())) {
      to.outlivedNews = true;
      shard.host().stats().add(HostStats.Event.VIEW_OUTLIVED_NEWS);
    }
    to.appendedBytes += decided.length;
    if (decided.length > 0) {
      shard.write(Commit.Operation.APPEND, key(), decided, decided.length);
    }
  }

  private void delete() {
    if (stored != null) {
      shard.delete(key());
      replaceBy(null);
    }
  }

  private void replaceBy(@Nullable Taken next) {
    Taken old = stored;
    stored = next;
    if (old != null && old.outlivedNews) {
      leaving.add(old);
    }
    // A copy that was loaded again before this is confirmed would not know what is stored.
    shard.afterCommit(copy.pinned(() -> leaving.remove(old)));
  }

  private byte[] key() {
    return StoreKeys.viewSnapshot(copy.id());
  }
}
