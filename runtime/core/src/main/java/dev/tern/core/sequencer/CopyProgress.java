package dev.tern.core.sequencer;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.shard.WriteWindow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a sequencer knows of one region's copy. The position and the subscription are durable. */
final class CopyProgress {
  static final long UNKNOWN = -1;

  /** A region that has yet to take this much of its verdicts gets no more. */
  private static final int MAX_HELD_BYTES = 24 << 20;

  /** One region's verdicts in one save. A busy sequencer makes only one or two saves a second. */
  private static final int MAX_UNSAVED_BYTES = MAX_HELD_BYTES / 2;

  /** The same two, with the results that the region stores itself. */
  private static final int MAX_OWED_BYTES = 80 << 20;

  private static final int MAX_UNSAVED_OWED_BYTES = 24 << 20;

  private static final int MAX_UNSAVED_RUNS = 32_768;

  final int region;

  /** The position of the region's last update in the saved state. */
  long position;

  /** The highest subscription heard of, and whether it still stands. */
  long subscription;

  boolean following;

  /** Batches that wait to be ordered, and the position that they reach. */
  final ArrayDeque<UpdateBatch> inbox = new ArrayDeque<>(2);

  long received;

  /** When it was last told where to go on from, and in answer to which round. */
  long redirectedAtMs = Long.MIN_VALUE;

  int redirectedRound;

  /** When it was last sent a {@link WorkSignal} for the gate's sake. */
  long signalledAtMs = Long.MIN_VALUE;

  /** Decides whose batch is next; see {@link FairBatchScheduler}. */
  long servedUpdates;

  /** Where its batch begins that waits for a build with its method, and whether one did in vain. */
  long awaitsBuildAt = Long.MAX_VALUE;

  boolean awaitedBuild;

  /** Its verdicts since the last checkpoint, and those of one that has yet to be saved. */
  UnsavedVerdicts.Pages unsaved = new UnsavedVerdicts.Pages();

  UnsavedVerdicts.@Nullable Pages saving;

  /** Whether its results go to its own store, and when they may again after that failed. */
  boolean storesResults;

  long mayStoreResultsAtMs = Long.MIN_VALUE;
  int distrustMs;
  final WriteWindow ownStore = new WriteWindow();

  /** Saved verdicts that the region has yet to take. */
  final ArrayDeque<VerdictPage> untaken = new ArrayDeque<>(2);

  long untakenBytes;
  private long untakenHeldBytes;

  /** Those of them that are not in the store. They are put there before the turn ends. */
  final List<VerdictPage> unwritten = new ArrayList<>(0);

  /** The pages of the last save, until they have been pushed. */
  List<VerdictPage> unpushed = List.of();

  /** The version that the copy has durably cached, and the one that the next push builds on. */
  long cachedVersion;

  long baseVersion;

  /** Whether the next push must bring all that is untaken, and not just what is new. */
  boolean catchingUp;

  /** Whether a push is due even with no news, for the copy to acknowledge or to find a gap by. */
  boolean asking;

  /** Whether the last push was heavy. */
  boolean heavy;

  /** Null until it has been pushed anything. */
  @Nullable PushQueue pushes;

  /** The answer to its last glance, if that waits for the header to be saved. */
  @Nullable Runnable afterSave;

  CopyProgress(int region, long version) {
    this.region = region;
    this.cachedVersion = version;
    this.baseVersion = version;
  }

  static CopyProgress read(Input in, long version) {
    CopyProgress follower = new CopyProgress(in.readVarInt(), version);
    follower.position = in.readVarLong();
    follower.received = follower.position;
    follower.subscription = in.readVarLong();
    follower.following = in.readBoolean();
    return follower;
  }

  void write(Output out) {
    out.writeVarLong(region)
        .writeVarLong(position)
        .writeVarLong(subscription)
        .writeBoolean(following);
  }

  /** Whether the copy has yet to acknowledge something. */
  boolean behind(long version) {
    return !untaken.isEmpty() || (following && cachedVersion < version);
  }

  /** How many updates are in the inbox. */
  long waitingUpdates() {
    return inbox.isEmpty() ? 0 : received - inbox.element().first() + 1;
  }

  /** The weight of all the verdicts that it has been given and has yet to take. */
  long owedBytes() {
    return untakenBytes + unsaved.weightBytes + (saving == null ? 0 : saving.weightBytes);
  }

  /** The same, without the results that have gone to the region's own store. */
  long heldBytes() {
    return untakenHeldBytes + unsaved.heldBytes + (saving == null ? 0 : saving.heldBytes);
  }

  /** Whether it must get no more verdicts until some are saved, or taken. */
  boolean isOverdrawn() {
    return saveIsDue() || isFull();
  }

  boolean isFull() {
    return heldBytes() > MAX_HELD_BYTES || owedBytes() > MAX_OWED_BYTES;
  }

  void pushed(Push push) {
    heavy = push.heavy();
    baseVersion = push.version();
    catchingUp = false;
    asking = false;
  }

  /** Has the next push bring all that the copy lacks, if it has this version. */
  void catchUpFrom(long version) {
    baseVersion = version;
    catchingUp = true;
  }

  boolean saveIsDue() {
    return unsaved.heldBytes >= MAX_UNSAVED_BYTES
        || unsaved.weightBytes >= MAX_UNSAVED_OWED_BYTES
        || unsaved.runs >= MAX_UNSAVED_RUNS;
  }

  /** Counts a page as saved. A region's updates are ordered one after another, each once. */
  void saved(VerdictPage page) {
    Check.that(page.first() == position + 1, "verdicts were saved with a gap, or twice");
    position = page.last();
    keep(page);
  }

  void keep(VerdictPage page) {
    untaken.add(page);
    untakenBytes += page.weightBytes();
    untakenHeldBytes += page.heldBytes();
  }

  VerdictPage takeFirst() {
    VerdictPage page = untaken.remove();
    untakenBytes -= page.weightBytes();
    untakenHeldBytes -= page.heldBytes();
    return page;
  }
}
