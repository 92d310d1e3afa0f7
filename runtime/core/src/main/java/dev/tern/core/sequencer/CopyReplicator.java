package dev.tern.core.sequencer;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.activation.Activation;
import dev.tern.core.activation.SavePacer;
import dev.tern.core.activation.WakeConditions;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.KeyNews;
import dev.tern.core.link.ShardMessage.AskKeys;
import dev.tern.core.link.ShardMessage.Cached;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.link.ShardMessage.Subscribe;
import dev.tern.core.shard.LinkFlow;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.StoredState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings a sequencer's confirmed states and verdicts to the copies, until each has acknowledged
 * them.
 */
public final class CopyReplicator {

  /** Time for a push, and for its first repeat. */
  private static final int STUCK_AFTER_MS = 3000;

  /** For a sequencer that cannot tell when its wait will end. */
  private static final int DORMANT_MS = 10_000;

  private final Shard shard;
  private final ActorId id;
  private final Sequencer.Seat seat;
  private final SavePacer pace;
  private final List<CopyProgress> followers = new ArrayList<>(4);
  private final StoredKeys storedKeys;
  private final RecentKeys keys;
  private final PushWriter writer;
  private boolean headerChanged;

  /** Whether the outbox holds the mark that makes the shard's next owner resume this feed. */
  private boolean marked;

  CopyReplicator(Shard shard, Activation activation, Sequencer.Seat seat, SavePacer pace) {
    this.shard = shard;
    this.id = activation.id();
    this.storedKeys = new StoredKeys(shard, activation, seat);
    this.keys = new RecentKeys(shard, storedKeys, seat, pace::request);
    this.seat = seat;
    this.pace = pace;
    this.writer = new PushWriter(shard, id, seat, keys);
  }

  public void readHeader(Input in) {
    keys.loaded();
    followers.addAll(in.readList(each -> CopyProgress.read(each, seat.savedVersion())));
  }

  public void writeHeader(Output out) {
    out.writeList(followers, CopyProgress::write);
  }

  /** Takes up a page of verdicts that lies in the outbox, unless its state was never saved. */
  public void restore(byte[] page) {
    VerdictPage verdicts = VerdictPage.of(page);
    CopyProgress follower = follower(verdicts.region());
    if (verdicts.last() <= follower.position) {
      follower.keep(verdicts);
    } else {
      shard.delete(key(verdicts));
    }
  }

  /** Takes up the verdicts that came with a handover, and puts them in the outbox. */
  public void adopt(List<byte[]> pages) {
    for (byte[] page : pages) {
      // Taking a page up deletes it if its state was never saved.
      shard.put(key(VerdictPage.of(page)), page);
      restore(page);
    }
    resume();
  }

  /**
   * Carries on from another owner, who may have died before telling the copies of its last commit.
   */
  public void resume() {
    // The actor may have been woken for another entry of the outbox, which can go before this.
    mark();
    for (CopyProgress follower : followers) {
      follower.cachedVersion = CopyProgress.UNKNOWN;
      follower.catchUpFrom(CopyProgress.UNKNOWN);
    }
    pace.request();
  }

  public boolean unfinished() {
    return marked;
  }

  /** Whether a region's copy follows, and has said that it has saved all that there is. */
  public boolean hasSavedAll(int region) {
    return !headerChanged
        && followers.stream()
            .filter(it -> it.region == region && it.following && !it.catchingUp)
            .anyMatch(it -> !it.behind(seat.savedVersion()));
  }

  /** Sends on, and asks each copy that has been silent for too long. */
  public void pursue(long nowMs) {
    Topology topology = shard.host().cluster().topology();
    for (CopyProgress follower : followers) {
      if (!follower.behind(seat.savedVersion())) {
        continue;
      }
      if (topology.gone(follower.region)) {
        headerChanged |= follower.following;
        follower.following = false;
        // A restore reads the verdicts in the region's stead, and may have to begin again.
        if (!topology.is(follower.region, Topology.Standing.RECOVERING) && !shard.batchFull()) {
          take(follower, follower.position);
        }
      } else {
        pursue(follower, nowMs);
      }
    }
    unmarkIfDone();
  }

  private void pursue(CopyProgress follower, long nowMs) {
    PushQueue queue = queueOf(follower);
    queue.wake();
    if (!shard.reaches(follower.region)) {
      return;
    }
    WorkSignal.whileAtGate(shard, id, follower);
    if (queue.isEmpty() && queue.isOverdue(nowMs) && !follower.catchingUp) {
      follower.asking = true;
      if (writer.unacknowledgedBytes(follower) <= LinkFlow.REPEATED_BYTES) {
        follower.catchUpFrom(follower.cachedVersion);
      }
    }
    if (follower.catchingUp || follower.asking) {
      pace.request();
    }
  }

  /** What is queued or sent counts as lost, if the way to the copy has been interrupted. */
  private PushQueue queueOf(CopyProgress follower) {
    if (follower.pushes == null) {
      follower.pushes = new PushQueue(shard, id);
    }
    if (follower.pushes.resumeTowards(follower.region)) {
      follower.pushes.clear();
      follower.catchUpFrom(follower.cachedVersion);
    }
    return follower.pushes;
  }

  /**
   * The terms on which to leave memory, if the copies that are behind will stay so for a while.
   * Whoever wakes the sequencer {@linkplain #resume resumes} it, as the shard's next owner would.
   */
  @Nullable WakeConditions dormancy(long nowMs, long waitedMs) {
    List<CopyProgress> behind =
        followers.stream().filter(it -> it.behind(seat.savedVersion())).toList();
    if (!marked || headerChanged || behind.isEmpty()) {
      return null;
    }
    if (behind.stream().anyMatch(it -> shard.reaches(it.region))) {
      // One that gave up its place at a link whenever that took long might never get through.
      boolean queued =
          behind.stream().anyMatch(it -> it.pushes != null && it.pushes.waitsForLink());
      return !queued && waitedMs > STUCK_AFTER_MS
          ? new WakeConditions(0, nowMs + DORMANT_MS, 0)
          : null;
    }
    return behind.size() == 1
        ? new WakeConditions(behind.getFirst().region, nowMs, 0)
        : new WakeConditions(0, nowMs + DORMANT_MS, 0);
  }

  /** The verdicts that must go with a handover. */
  public List<byte[]> untaken() {
    return followers.stream()
        .flatMap(follower -> follower.untaken.stream())
        .map(VerdictPage::bytes)
        .toList();
  }

  /** Those of one region. */
  public List<VerdictPage> untaken(int region) {
    return List.copyOf(follower(region).untaken);
  }

  /** The position of a region's last update in the saved state. */
  public long position(int region) {
    return follower(region).position;
  }

  /** Deletes those verdicts here, once the next region has them. */
  public void clearOutbox() {
    followers.forEach(follower -> take(follower, Long.MAX_VALUE));
  }

  /** See {@link StoredKeys#answer}. */
  public void answer(int region, AskKeys ask, BooleanSupplier seated) {
    storedKeys.answer(region, ask, seated);
  }

  RecentKeys keys() {
    return keys;
  }

  /**
   * The chosen keys that a region may lack, for a state that it is shown {@link #whenFollowing}.
   */
  KeyNews keysFor(int region) {
    return keys.after(follower(region).cachedVersion, region);
  }

  List<CopyProgress> followers() {
    return followers;
  }

  CopyProgress follower(int region) {
    for (CopyProgress follower : followers) {
      if (follower.region == region) {
        return follower;
      }
    }
    followers.add(new CopyProgress(region, CopyProgress.UNKNOWN));
    return followers.getLast();
  }

  boolean headerChanged() {
    return headerChanged;
  }

  void subscribe(CopyProgress follower, Subscribe message) {
    enrol(follower, message.subscription());
    follower.cachedVersion = Math.min(follower.cachedVersion, message.version());
    // A copy asks again and again while a large state is on its way to it.
    if (queueOf(follower).isCatchingUp()) {
      follower.asking = true;
    } else {
      follower.catchUpFrom(message.version());
    }
    pace.request();
  }

  /**
   * Runs {@code show} once a region is a follower in the open batch or an earlier one. It is then
   * owed whatever it is shown, so its next owner hears of that if it is never saved there.
   */
  public void whenFollowing(int region, long subscription, Runnable show) {
    CopyProgress follower = follower(region);
    if (!follower.following) {
      enrol(follower, subscription);
      pace.request();
    }
    if (!mayShow(follower)) {
      follower.afterSave = show;
    } else {
      show.run();
    }
  }

  private boolean mayShow(CopyProgress follower) {
    return keys.knownAfter(follower.cachedVersion) && !headerChanged;
  }

  void enrol(CopyProgress follower, long subscription) {
    if (!follower.following) {
      follower.cachedVersion = CopyProgress.UNKNOWN;
      follower.baseVersion = CopyProgress.UNKNOWN;
    }
    headerChanged |= !follower.following || subscription > follower.subscription;
    follower.following = true;
    follower.subscription = Math.max(follower.subscription, subscription);
  }

  /**
   * A copy has verdicts that this sequencer never gave, so this one was restored from before them.
   * Those updates are lost, and the region's order goes on after them.
   */
  void skipTo(CopyProgress follower, long position) {
    follower.position = position;
    follower.received = position;
    follower.catchUpFrom(CopyProgress.UNKNOWN);
    headerChanged = true;
    pace.request();
  }

  void cached(CopyProgress follower, Cached message) {
    // Its deletions may be many. The copy says it again when the push is repeated.
    if (shard.batchFull()) {
      return;
    }
    if (message.position() > follower.received && follower.received == follower.position) {
      skipTo(follower, message.position());
    }
    long untakenBefore = follower.untakenBytes;
    take(follower, message.position());
    boolean progress =
        message.version() > follower.cachedVersion || follower.untakenBytes < untakenBefore;
    follower.cachedVersion = Math.max(follower.cachedVersion, message.version());
    if (follower.pushes instanceof PushQueue queue) {
      if (progress) {
        queue.answered();
      }
      queue.acknowledged(follower.cachedVersion, message.watched());
    }
    if (!message.following()
        && follower.following
        && message.subscription() == follower.subscription) {
      follower.following = false;
      headerChanged = true;
      pace.request();
    }
    unmarkIfDone();
  }

  /** Says that the header and state are in the open batch. */
  void saved(long versionBefore, byte @Nullable [] change) {
    writer.saved(versionBefore, change);
    headerChanged = false;
  }

  /** Holds at the gate a push for each copy that lacks something. */
  void push() {
    int checksum = Push.checksum(seat.savedState());
    for (CopyProgress follower : followers) {
      push(follower, checksum);
      follower.unwritten.forEach(page -> shard.put(key(page), page.bytes()));
      follower.unwritten.clear();
    }
    if (!marked && anyBehind()) {
      mark();
    }
    for (CopyProgress follower : followers) {
      if (follower.afterSave instanceof Runnable show && mayShow(follower)) {
        follower.afterSave = null;
        show.run();
      }
    }
    if (!keys.isEmpty()) {
      long version = seat.savedVersion();
      shard.afterCommit(() -> forgetKeysThrough(version));
    }
  }

  /** Those that a cut-off region lacks are read again when it is back, for a cut has no bound. */
  private void forgetKeysThrough(long confirmedVersion) {
    keys.forgetThrough(
        followers.stream()
            .filter(it -> it.behind(confirmedVersion) && shard.reaches(it.region))
            .mapToLong(it -> it.cachedVersion)
            .reduce(confirmedVersion, Math::min));
  }

  /** Tells each copy that has updates waiting for their turn that the sequencer is at work. */
  void signalWork() {
    followers.forEach(follower -> WorkSignal.whileOrdering(shard, id, follower));
  }

  /** Whether the last push to any copy that still follows was heavy. */
  boolean lastPushHeavy() {
    boolean heavy = false;
    for (CopyProgress follower : followers) {
      heavy |= follower.heavy && follower.following;
    }
    return heavy;
  }

  private void push(CopyProgress follower, int checksum) {

    List<VerdictPage> fresh = follower.unpushed;
    follower.unpushed = List.of();
    boolean due =
        follower.catchingUp
            || follower.asking
            || !fresh.isEmpty()
            || follower.baseVersion != seat.savedVersion();
    if (!due || (!follower.following && follower.untaken.isEmpty())) {
      return;
    }
    PushQueue queue = queueOf(follower);
    if (shard.reaches(follower.region) && keys.knownAfter(follower.cachedVersion)) {
      writer.push(follower, queue, fresh, checksum);
    } else {
      follower.catchingUp = true;
    }
  }

  private void take(CopyProgress follower, long position) {
    while (!follower.untaken.isEmpty() && follower.untaken.element().last() <= position) {
      shard.deleteLater(key(follower.takeFirst()));
    }
    if (shard.batchFull()) {
      shard.afterCommit(() -> {}); // Calls are refused until it has left.
    }
  }

  private void mark() {
    marked = true;
    shard.put(StoreKeys.outbox(StoreKeys.Role.HOME, id), StoredState.NO_BYTES);
  }

  private void unmarkIfDone() {
    if (marked && !anyBehind()) {
      marked = false;
      shard.deleteLater(StoreKeys.outbox(StoreKeys.Role.HOME, id));
    }
  }

  private boolean anyBehind() {
    for (CopyProgress follower : followers) {
      if (follower.behind(seat.savedVersion())) {
        return true;
      }
    }
    return false;
  }

  private byte[] key(VerdictPage page) {
    return page.key(id);
  }
}
