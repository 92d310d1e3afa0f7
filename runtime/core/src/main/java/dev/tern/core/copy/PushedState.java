package dev.tern.core.copy;

import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.mirror.ShownState;
import dev.tern.core.sequencer.VerdictPage;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a sequencer has pushed to a copy, on its way to the copy's callers. A state is shown, and
 * the verdicts that it contains are given, only once that state is saved. So whoever owns the shard
 * next has all that anybody was told, even if it cannot reach the sequencer.
 *
 * <p>Verdicts are saved with their state. Those of a spilled journal, and any that the batch has no
 * room for, wait for the next save. Until then their updates stay in the journal.
 */
final class PushedState {
  /** A state whose save takes longer is shown all the same: promise 4 does not wait for disks. */
  private static final int SHOWN_WITHIN_MS = 1200;

  /** Each such state goes whole to the neighbours, so a large one is shown less often. */
  private static final int EARLY_BYTES_A_MS = 256;

  /** The verdicts in one save, which bounds its turn and its commit. A slow store has few saves. */
  private static final int RECORDED_BYTES = 2 << 20;

  private static final int RECORDED_BYTES_WHEN_SLOW = 12 << 20;

  private static final long NOTHING_WAITS = Long.MAX_VALUE;

  /** {@code position} is that of the region's last update that the state contains. */
  private record Snapshot(long serial, long version, byte[] state, long position) {}

  private final Shard shard;
  private final Copy copy;
  private final ViewFloor floor;
  private final ConfirmedPrefix received;
  private final ConfirmedPrefix shown;
  private final Journal journal;
  private final TentativeView view;
  private final CopyCheckpointer saves;
  private final Consumer<VerdictPage> decide;
  private final EarlyVerdicts early = new EarlyVerdicts();

  /**
   * The position through which pushes have brought verdicts, and how much the next save records.
   */
  private long pushedVerdicts;

  private long recordedBytes;

  private long position;

  /** Counts the changes of what was received, and says which of them is shown. */
  private long serial;

  private long shownSerial;

  /** The last that has gone into a batch. */
  private long savingSerial;

  /** Snapshots up to this serial were of a sequencer that has since been restored. */
  private long undoneSerial = -1;

  /**
   * The last that was taken before its sequencer had confirmed it, and the last known to be saved.
   */
  private long unconfirmedSerial;

  private long confirmedSerial;

  private long unsavedSinceMs = NOTHING_WAITS;
  private long savingSinceMs = NOTHING_WAITS;
  private long nextEarlyAtMs = Long.MIN_VALUE;

  PushedState(
      Shard shard,
      Copy copy,
      ViewFloor floor,
      ConfirmedPrefix received,
      ConfirmedPrefix shown,
      Journal journal,
      TentativeView view,
      CopyCheckpointer saves,
      Consumer<VerdictPage> decide) {
    this.shard = shard;
    this.copy = copy;
    this.floor = floor;
    this.received = received;
    this.shown = shown;
    this.journal = journal;
    this.view = view;
    this.saves = saves;
    this.decide = decide;
  }

  void restore(CopyHeader header, byte[] state) {
    received.restore(header.version(), state);
    shown.restore(header.version(), state);
    position = header.statePosition();
    early.startAt(header.position());
    journal.startAt(header.position());
    journal.containedThrough(position);
  }

  /** The position of the region's last update that the received state contains. */
  long position() {
    return position;
  }

  /** The position of the last update whose verdict has been recorded. */
  long decided() {
    return early.taken();
  }

  boolean allShown() {
    return shownSerial == serial;
  }

  /** Names what has been received so far, for {@link #shows}. */
  long serial() {
    return serial;
  }

  boolean shows(long received) {
    return shownSerial >= received;
  }

  void addVerdicts(List<byte[]> pages) {
    early.add(pages);
  }

  /** Whether the verdicts at hand, and a push's steps, carry on from here without a gap. */
  boolean leadsTo(Push push) {
    return early.reach() >= push.position() && received.leadsTo(push);
  }

  /** Takes a push that follows on, unless its checksum differs. */
  boolean take(Push push) {
    boolean longer = push.version() > received.version() || push.position() > position;
    if (!advance(push)) {
      return false;
    }
    boolean verdicts = push.position() > Math.max(decided(), pushedVerdicts);
    if (verdicts) {
      shard.host().stats().confirmed(push.sequencer().region(), journal.waitedMs());
      pushedVerdicts = push.position();
    }
    if (longer) {
      serial++;
      position = push.position();
      unsavedSinceMs = Math.min(unsavedSinceMs, shard.host().loop().millis());
    }
    if (longer || verdicts) {
      journal.pushed(push, verdicts);

      saves.afterPush(push.heavy());
    }
    return true;
  }

  /**
   * Takes a push that the open batch will confirm, if all before it is shown. Save the copy next.
   */
  boolean takeUnconfirmed(Push push) {
    if (!allShown()
        || early.reach() != position
        || decided() != position
        || journal.spilled()
        || push.version() < received.version()
        || push.position() < position
        || push.position() > journal.accepted()
        || !received.leadsTo(push)) {
      return false;
    }
    early.add(push.verdicts());
    if (early.reach() != push.position() || !advance(push)) {
      early.clear();
      return false;
    }
    if (push.position() > position) {
      shard.host().stats().confirmed(push.sequencer().region(), journal.waitedMs());
    }
    serial++;
    position = push.position();
    pushedVerdicts = position;
    unconfirmedSerial = serial;
    return true;
  }

  private boolean advance(Push push) {
    long before = received.version();
    if (push.keys().omittedThrough() > before && push.position() < journal.accepted()) {
      // Until those keys have come, only the present prefix may bear a view.
      view.current();
    }
    if (!received.advance(push)) {
      return false;
    }
    copy.confirmedKeys().lack(copy.id(), push.sequencer(), before, push.keys().omittedThrough());
    floor.noteKeyAt(push.keys().lastVersion());
    return true;
  }

  /** Takes and shows a state that callers have already been shown, unless it has a later one. */
  void catchUpWith(long version, long shownPosition, byte[] state) {
    if (version > received.version()
        && shownPosition >= position
        && shownPosition <= journal.accepted()) {
      received.replace(version, state);
      position = shownPosition;
      serial++;
      saves.soon();
      showEarly();
    }
  }

  /** Goes on from what an earlier epoch showed unsaved, as far as that is at hand. */
  void riseToFloor() {
    if (floor.above(copy.sequencer(), shown.version()) instanceof ShownState least) {
      copy.learn(least.sequencer());
      if (least.state() instanceof byte[] state) {
        copy.confirmedKeys()
            .lack(copy.id(), least.sequencer(), received.version(), least.lastKeyVersion());
        floor.noteKeyAt(least.lastKeyVersion());
        catchUpWith(least.version(), least.position(), state);
      }
      showUnsaved();
    } else if (serial == 0) {
      floor.saved(copy.sequencer(), shown.version());
    }
  }

  /** Whether the region has shown a later state than this copy would. */
  boolean belowFloor() {
    return floor.above(copy.sequencer(), shown.version()) != null;
  }

  /** Drops the state, and the verdicts that were not recorded. Their updates are sent again. */
  void forget() {
    early.clear();
    pushedVerdicts = 0;
    received.forget();
    position = decided();
    undoneSerial = serial++;
    unsavedSinceMs = NOTHING_WAITS;
    savingSinceMs = NOTHING_WAITS;
    journal.resolve(position);
    view.prefixUndone();
    showReceived();
  }

  /** Call this just before the copy is saved. */
  void prepareSave() {
    // A spilled batch must stay in the store for as long as the view may need it.
    if (!journal.spilled()) {
      decideThrough(position);
    }
  }

  /** Call this once the copy is in the open batch. */
  void showOnceSaved() {
    savingSerial = serial;
    recordedBytes = 0;
    shard.missedPushes().unsaved().saved(copy.id(), received.version());
    if (!allShown() || journal.resolved() < position || unsavedSinceMs != NOTHING_WAITS) {
      Snapshot saving = snapshot();
      savingSinceMs = Math.min(savingSinceMs, unsavedSinceMs);
      unsavedSinceMs = NOTHING_WAITS;
      shard.afterCommit(copy.pinned(() -> saved(saving)));
    }
  }

  /** Says that what has just been taken came earlier. */
  void waitingSince(long arrivedMs) {
    if (unsavedSinceMs != NOTHING_WAITS) {
      unsavedSinceMs = Math.min(unsavedSinceMs, arrivedMs);
    }
  }

  /** Shows what the store has been too slow to save. */
  void pursue(long nowMs) {
    if (!allShown()
        && nowMs >= nextEarlyAtMs
        && nowMs - SHOWN_WITHIN_MS > Math.min(unsavedSinceMs, savingSinceMs)) {
      showUnsaved();
    }
  }

  /** An epoch that is ending may have told its successor already what it has shown. */
  void showUnsaved() {
    if (!allShown() && confirmedSerial >= unconfirmedSerial && !shard.lease().ending()) {
      showEarly();
    }
  }

  private void showEarly() {
    shard.host().stats().add(HostStats.Event.SHOWN_UNSAVED);
    if (serial > savingSerial) {
      shard.missedPushes().unsaved().show(copy.id(), received.version());
    }
    nextEarlyAtMs =
        shard.host().loop().millis()
            + Math.min(received.state().length / EARLY_BYTES_A_MS, SHOWN_WITHIN_MS);
    floor.raise(copy.sequencer(), received.version(), position, received.state());
    showReceived();
  }

  private void showReceived() {
    show(snapshot());
  }

  private Snapshot snapshot() {
    return new Snapshot(serial, received.version(), received.state(), position);
  }

  private void show(Snapshot next) {
    shownSerial = next.serial();
    if (next.version() != shown.version()) {
      shown.restore(next.version(), next.state());
    }
    journal.containedThrough(next.position());
    view.prefixChanged();
    copy.changed();
  }

  private void saved(Snapshot saved) {
    confirmedSerial = Math.max(confirmedSerial, saved.serial());
    if (saved.serial() <= undoneSerial) {
      return;
    }
    floor.saved(copy.sequencer(), saved.version());
    savingSinceMs = saved.serial() == serial ? NOTHING_WAITS : shard.host().loop().millis();
    long decidedBefore = decided();
    boolean all = decideThrough(saved.position());
    journal.resolve(Math.max(journal.resolved(), Math.min(decided(), saved.position())));
    if (saved.serial() > shownSerial) {
      show(saved);
    } else {
      view.prefixChanged();
    }
    if (decided() > decidedBefore || !all) {
      saves.beforeTelling();
      saves.hurry();
    }
  }

  /** Records verdicts page by page while the save has room, and returns whether it got so far. */
  private boolean decideThrough(long last) {
    while (decided() < Math.min(last, pushedVerdicts)) {
      if (shard.batchFull()
          || (recordedBytes >= RECORDED_BYTES
              && (recordedBytes >= RECORDED_BYTES_WHEN_SLOW || !shard.pipeline().slow()))) {
        return false;
      }
      VerdictPage page = early.take();
      recordedBytes += page.weightBytes();
      decide.accept(page);
    }
    return true;
  }
}
