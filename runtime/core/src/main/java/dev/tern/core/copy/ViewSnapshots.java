package dev.tern.core.copy;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.core.Check;
import dev.tern.core.Limits;
import dev.tern.core.activation.Activation;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Commit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores the tentative view now and then while a backlog grows and no news comes, as in a
 * partition. Whoever loads the copy next then reads and runs only the updates since.
 *
 * <p>A snapshot is deleted in the batch that saves any news, for it would show updates as tentative
 * whose verdicts have been given.
 */
final class ViewSnapshots {
  /** A copy that hears from its sequencer has news more often than this. */
  private static final int QUIET_MS = 1000;

  private static final long LEAST_WORK_NANOS = 200_000_000;

  /** Keeps snapshots the smaller part of the work, and of what is written. */
  private static final int WORK_NANOS_A_BYTE = 50;

  private static final int JOURNAL_BYTES_A_BYTE = 3;
  private static final int MOST_BYTES = Limits.STATE_BYTES + (2 << 20);

  private final Shard shard;
  private final Activation copy;
  private final Journal journal;
  private final TentativeView view;
  private final CopyCheckpointer saves;
  private final Supplier<ViewSnapshot.Basis> basis;

  /** Of the snapshot that is in the store or the open batch, if there is one. */
  private ViewSnapshot.@Nullable Basis stored;

  private long news = -1;
  private long newsAtMs;

  /** The journal's size and the view's work at the last snapshot, and that snapshot's size. */
  private long coveredBytes;

  private long coveredNanos;
  private long lastBytes;
  private boolean writing;

  ViewSnapshots(
      Shard shard,
      Activation copy,
      Journal journal,
      TentativeView view,
      CopyCheckpointer saves,
      Supplier<ViewSnapshot.Basis> basis) {
    this.shard = shard;
    this.copy = copy;
    this.journal = journal;
    this.view = view;
    this.saves = saves;
    this.basis = basis;
  }

  /** Takes up a snapshot, and returns the key from which the journal has still to be read. */
  byte[] restore(byte[] entry, ActorType<?> type) {
    ViewSnapshot snapshot = ViewSnapshot.read(entry);
    stored = snapshot.basis();
    if (!stored.equals(basis.get())) {
      return StoreKeys.after(StoreKeys.viewSnapshot(copy.id()));
    }
    journal.restoreIndex(new Input(snapshot.index()));
    Check.that(journal.accepted() == snapshot.position(), "a stored view and its index differ");
    view.startFrom(snapshot.position(), () -> snapshot.instantiate(shard.site(), type, copy.id()));
    coveredBytes = journal.totalBytes();
    lastBytes = entry.length;
    news = view.news();
    shard.site().stats().add(HostStats.Event.VIEW_RESTORED);
    return StoreKeys.outbox(StoreKeys.Role.COPY, copy.id(), 0, snapshot.position() + 1);
  }

  /** Call it whenever the copy's header joins the open batch. */
  void headerSaved() {
    if (stored != null && !stored.equals(basis.get())) {
      stored = null;
      shard.delete(StoreKeys.viewSnapshot(copy.id()));
    }
  }

  /** Begins a snapshot, if one is due. */
  void pursue(long nowMs) {
    if (news != view.news()) {
      news = view.news();
      newsAtMs = nowMs;
      coveredBytes = 0;
      coveredNanos = 0;
    }
    if (!writing
        && !journal.isEmpty()
        && nowMs - newsAtMs >= QUIET_MS
        && view.upToDate() instanceof TentativeState state
        && isDue(state)
        && saves.clean()
        && shard.backlog() == null
        && !shard.lane().slow()) {
      take(state);
    }
  }

  private boolean isDue(TentativeState state) {
    long bytes = Math.max(lastBytes, state.state().checkpointBytes());
    long leastBytes =
        Math.max(shard.site().thresholds().commitBytes(), JOURNAL_BYTES_A_BYTE * bytes);
    return journal.totalBytes() - coveredBytes > leastBytes
        || state.workNanos() - coveredNanos > LEAST_WORK_NANOS + WORK_NANOS_A_BYTE * bytes;
  }

  private void take(TentativeState state) {
    ViewSnapshot.Basis now = basis.get();
    if (now.version() != state.baseVersion()
        || now.contained() != state.basePosition()
        || now.decided() != journal.resolved()) {
      return;
    }
    byte[] index = journal.writeIndex();
    coveredBytes = journal.totalBytes();
    coveredNanos = state.workNanos();
    if (state.encode() instanceof byte[] encoded && encoded.length + index.length <= MOST_BYTES) {
      byte[] bytes =
          new ViewSnapshot(now, journal.accepted(), state.state().version(), index, encoded)
              .toBytes();
      lastBytes = bytes.length;
      writing = true;
      // The header must have the marks and the dates of the batches that will not be read.
      saves.soon();
      saves.then(copy.pinned(() -> stage(now, bytes)));
    }
  }

  private void stage(ViewSnapshot.Basis of, byte[] bytes) {
    if (shard.staged().suits(bytes.length)) {
      shard.staged().write(bytes, copy.pinned(() -> put(of, bytes)));
    } else {
      put(of, bytes);
    }
  }

  private void put(ViewSnapshot.Basis of, byte[] bytes) {
    writing = false;
    if (!of.equals(basis.get()) || shard.batchFull()) {
      return;
    }
    byte[] key = StoreKeys.viewSnapshot(copy.id());
    if (shard.staged().holds(bytes)) {
      shard.write(Commit.Operation.PUT_STAGED, key, bytes, 0);
    } else {
      shard.put(key, bytes);
    }
    stored = of;
    shard.site().stats().add(HostStats.Event.VIEW_STORED);
    // A copy that was loaded again before this is confirmed would not know to delete it.
    shard.afterCommit(copy.pinned(() -> {}));
  }
}
