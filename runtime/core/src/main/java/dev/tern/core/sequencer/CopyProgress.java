package dev.tern.core.sequencer;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.link.Backoff;
import dev.tern.core.link.ShardMessage.Push;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a sequencer knows of one region's copy. The position and the subscription are durable. */
final class CopyProgress {
  static final long UNKNOWN = -1;

  /** A heavy push takes a while to leave, and the copy is in no hurry to save it. */
  private static final int HEAVY_PATIENCE_MS = Push.HEAVY_SAVED_WITHIN_MS + 300;

  /** One region's verdicts in one save. It bounds the turn in which that region takes the push. */
  private static final int MAX_UNSAVED_BYTES = 4 << 20;

  private static final int MAX_UNSAVED_RUNS = 8192;

  final int region;

  /** The position of the region's last update in the saved state. */
  long position;

  /** The highest subscription heard of, and whether it still stands. */
  long subscription;

  boolean following;

  /** Batches that wait to be ordered, and the position that they reach. */
  final ArrayDeque<UpdateBatch> inbox = new ArrayDeque<>(2);

  long received;
  final InboxBudget.Account room = new InboxBudget.Account();

  /** Decides whose batch is next; see {@link FairBatchScheduler}. */
  long servedUpdates;

  /** Where its batch begins that waits for a build with its method, and whether one did in vain. */
  long awaitsBuildAt = Long.MAX_VALUE;

  boolean awaitedBuild;

  /**
   * Verdicts on what has been ordered since the last save: full pages, and the one being filled.
   */
  final List<VerdictPage> unsaved = new ArrayList<>(1);

  long unsavedBytes;
  int unsavedRuns;
  VerdictPage.@Nullable Builder filling;

  /** Saved verdicts that the region has yet to take. */
  final ArrayDeque<VerdictPage> untaken = new ArrayDeque<>(2);

  long untakenBytes;

  /** The pages of the last save, until they have been pushed. */
  List<VerdictPage> unpushed = List.of();

  /** The version that the copy has durably cached, and the one that the next push builds on. */
  long cachedVersion;

  long baseVersion;

  /** Whether the next push must bring all that is untaken, and not just what is new. */
  boolean catchingUp;

  /** Whether the last push was heavy, so that its acknowledgement may be slow to come. */
  boolean heavy;

  /** The answer to its last glance, if that waits for the header to be saved. */
  @Nullable Runnable afterSave;

  final Backoff retry = new Backoff();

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
    return untakenBytes + unsavedBytes + (filling == null ? 0 : filling.weightBytes());
  }

  /** Gives the copy its full time to answer. */
  void awaitFrom(long nowMs) {
    retry.restart(nowMs + (heavy ? HEAVY_PATIENCE_MS : 0));
  }

  /** Notes a push that is about to leave. */
  void pushing(long version, boolean heavyPush) {
    if (heavyPush && (catchingUp || !heavy)) {
      retry.delay(HEAVY_PATIENCE_MS);
    }
    heavy = heavyPush;
    baseVersion = version;
    catchingUp = false;
  }

  boolean saveIsDue() {
    return unsavedBytes >= MAX_UNSAVED_BYTES || unsavedRuns >= MAX_UNSAVED_RUNS;
  }

  void clearUnsaved() {
    unsaved.clear();
    unsavedBytes = 0;
    unsavedRuns = 0;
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
  }
}
