package dev.tern.core.sequencer;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.activation.Activation;
import dev.tern.core.activation.SavePacer;
import dev.tern.core.activation.WakeConditions;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.ConfirmedKey;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.link.ShardMessage.Ahead;
import dev.tern.core.link.ShardMessage.Cached;
import dev.tern.core.link.ShardMessage.LinkProbe;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.link.ShardMessage.Step;
import dev.tern.core.link.ShardMessage.Subscribe;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.PendingWork;
import dev.tern.core.shard.SendPacer;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.StoredState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings a sequencer's confirmed states and verdicts to the copies, until each has acknowledged
 * them.
 */
public final class CopyReplicator {

  /** A push is heavy if it has more verdicts than this, or more bytes than the next. */
  private static final int LIGHT_VERDICTS = 64;

  private static final int LIGHT_BYTES = 64 << 10;

  private static final int SENT_BYTES_A_MS = 64 << 10;

  /** Time for a push, and for its first repeat. */
  private static final int STUCK_AFTER_MS = 3000;

  /** For a sequencer that cannot tell when its wait will end. */
  private static final int DORMANT_MS = 10_000;

  private final Shard shard;
  private final ActorId id;
  private final Sequencer.Seat seat;
  private final SavePacer pace;
  private final List<CopyProgress> followers = new ArrayList<>(4);
  private final RecentDeltas tail = new RecentDeltas();
  private final RecentKeys keys;
  private final SendPacer conveyor;
  private boolean headerChanged;

  /** Whether the outbox holds the mark that makes the shard's next owner resume this feed. */
  private boolean marked;

  CopyReplicator(Shard shard, Activation activation, Sequencer.Seat seat, SavePacer pace) {
    this.shard = shard;
    this.id = activation.id();
    this.keys = new RecentKeys(shard, activation, seat, pace::request);
    this.seat = seat;
    this.pace = pace;
    this.conveyor = new SendPacer(shard, SENT_BYTES_A_MS);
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
      follower.baseVersion = CopyProgress.UNKNOWN;
      follower.catchingUp = true;
      follower.awaitFrom(shard.host().loop().millis());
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

  /** Pushes again to each copy that has been silent for too long. */
  public void pursue(long nowMs) {
    Topology topology = shard.host().cluster().topology();
    for (CopyProgress follower : followers) {
      if (!follower.behind(seat.savedVersion())) {
        continue;
      }
      if (nowMs >= follower.heldUntilMs) {
        follower.idle = false;
        releaseNews(follower);
      }
      if (topology.gone(follower.region)) {
        headerChanged |= follower.following;
        follower.following = false;
        // A restore reads the verdicts in the region's stead, and may have to begin again.
        if (!topology.is(follower.region, Topology.Standing.RECOVERING) && !shard.batchFull()) {
          take(follower, follower.position);
        }
      } else if (follower.window.isShut(nowMs)) {
        follower.awaitFrom(nowMs);
        if (shard.reaches(follower.region) && follower.window.probeIsDue(nowMs)) {
          LinkProbe again = new LinkProbe(id, follower.window.lastTicket());
          // After a cut the standby is far behind, and the news would wait for it a second time.
          boolean atOnce = !follower.window.anyAtGate();
          conveyor.add(0, () -> shard.send(follower.region, again, atOnce));
        }
      } else if (!shard.reaches(follower.region)) {
        follower.retry.expedite();
      } else if (follower.withheld != null) {
        follower.awaitFrom(nowMs);
        pace.request();
      } else if (follower.retry.fire(nowMs)) {
        follower.baseVersion = follower.cachedVersion;
        follower.catchingUp = true;
        pace.request();
      }
    }
    unmarkIfDone();
  }

  /** How long {@link #pursue} can wait. News that is held later is due after the longest pause. */
  public long pauseMs(long nowMs) {
    long untilMs = nowMs + PendingWork.LONGEST_PAUSE_MS;
    for (CopyProgress follower : followers) {
      boolean awaitsRoom = follower.withheld != null || follower.window.isShut(nowMs);
      untilMs = Math.min(untilMs, awaitsRoom ? nowMs : follower.heldUntilMs);
    }
    return untilMs - nowMs;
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
      return waitedMs > STUCK_AFTER_MS ? new WakeConditions(0, nowMs + DORMANT_MS, 0) : null;
    }
    return behind.size() == 1
        ? new WakeConditions(behind.getFirst().region, nowMs, 0)
        : new WakeConditions(0, nowMs + DORMANT_MS, 0);
  }

  /** Takes a region's answer to a {@link LinkProbe}. */
  public void probed(int region, long ticket) {
    follower(region).window.probed(ticket, shard.host().loop().millis());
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

  RecentKeys keys() {
    return keys;
  }

  /**
   * The chosen keys that a region may lack, for a state that it is shown {@link #whenFollowing}.
   */
  List<ConfirmedKey> keysFor(int region) {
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
    follower.baseVersion = message.version();
    follower.awaitFrom(shard.host().loop().millis());
    follower.catchingUp = true;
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
      follower.awaitFrom(shard.host().loop().millis());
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
    follower.baseVersion = CopyProgress.UNKNOWN;
    follower.catchingUp = true;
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
    if (message.version() > follower.cachedVersion || follower.untakenBytes < untakenBefore) {
      follower.cachedVersion = Math.max(follower.cachedVersion, message.version());
      follower.awaitFrom(shard.host().loop().millis());
    }
    follower.idle = message.idle();
    if (!follower.holdsNews()) {
      releaseNews(follower);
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

  /** A copy that owed nothing until now has its full time to answer the coming push. */
  void restartWaits() {
    for (CopyProgress follower : followers) {
      if (!marked || !follower.behind(seat.savedVersion())) {
        follower.awaitFrom(shard.host().loop().millis());
      }
    }
  }

  /** Says that the header and state are in the open batch. */
  void saved(long versionBefore, byte @Nullable [] change) {
    if (seat.savedVersion() != versionBefore) {
      tail.add(versionBefore, change, seat.savedState().length);
    }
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
    for (CopyProgress follower : followers) {
      if (follower.received > follower.position
          && follower.position + 1 < follower.awaitsBuildAt
          && shard.reaches(follower.region)) {
        send(follower, new Ahead(id, List.of()), 0);
      }
    }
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

    long version = seat.savedVersion();
    List<VerdictPage> fresh = follower.unpushed;
    follower.unpushed = List.of();
    if (follower.withheld != null) {
      follower.withheld.addAll(fresh);
      fresh = follower.withheld;
      follower.withheld = null;
    }
    boolean news = follower.catchingUp || !fresh.isEmpty() || follower.baseVersion != version;
    if (!news || (!follower.following && follower.untaken.isEmpty())) {
      return;
    }
    if (follower.behind(version) && follower.window.isShut(shard.host().loop().millis())) {
      follower.withheld = new ArrayList<>(fresh);
      return;
    }
    if (!shard.reaches(follower.region) || !keys.knownAfter(follower.cachedVersion)) {
      follower.catchingUp = true;
      return;
    }
    Collection<VerdictPage> pages = follower.catchingUp ? follower.untaken : fresh;
    List<Step> steps = follower.baseVersion == version ? List.of() : stepsSince(follower);
    // A copy takes a snapshot even if it has missed the push before.
    boolean followsOn =
        !follower.catchingUp && (steps.isEmpty() || steps.getFirst().baseVersion() != Step.NO_BASE);
    List<ConfirmedKey> newKeys =
        keys.after(followsOn ? follower.baseVersion : follower.cachedVersion, follower.region);
    long verdicts = 0;
    int stepBytes = ConfirmedKey.BYTES * newKeys.size();
    List<byte[]> lastPages = new ArrayList<>(1);
    int lastBytes = 0;
    for (VerdictPage page : pages) {
      if (lastBytes >= shard.host().thresholds().pushBytes()) {
        send(follower, new Ahead(id, lastPages), lastBytes);
        lastPages = new ArrayList<>(2);
        lastBytes = 0;
      }
      lastPages.add(page.bytes());
      lastBytes += page.bytes().length;
      verdicts += page.count();
    }
    for (Step step : steps) {
      stepBytes += step.bytes().length;
    }
    boolean heavy = verdicts > LIGHT_VERDICTS || stepBytes > LIGHT_BYTES;
    shard.host().stats().add(HostStats.Event.PUSH_HEAVY, heavy ? 1 : 0);
    Push push =
        new Push(
            id,
            seat.location(),
            follower.subscription,
            version,
            checksum,
            steps,
            follower.position,
            lastPages,
            heavy,
            shard.exit().lagMs(),
            newKeys);
    boolean taken =
        !heavy
            && verdicts <= shard.host().thresholds().updatesAtOnce()
            && isInStepHere(follower)
            && shard.offer(push);
    long repeatedBytes =
        follower.catchingUp ? pages.stream().mapToLong(it -> it.bytes().length).sum() : 0;
    boolean mayWait = !heavy && verdicts == 0 && !follower.catchingUp;
    follower.pushing(version, heavy);
    if (taken) {
      shard.host().stats().add(HostStats.Event.PUSH_TAKEN_AT_ONCE);
      follower.cachedVersion = version;
      follower.unwritten.forEach(_ -> follower.takeFirst());
      follower.unwritten.clear();
    } else {
      int bytes = lastBytes + stepBytes;
      shard.afterCommit(() -> confirmed(follower, push, bytes, mayWait));
      probeIfLarge(follower, stepBytes + repeatedBytes);
    }
  }

  private void probeIfLarge(CopyProgress follower, long pushedBytes) {
    if (pushedBytes > LIGHT_BYTES && follower.region != shard.host().cluster().region()) {
      long ticket = shard.nextTicket();
      Loop loop = shard.host().loop();
      shard.afterCommit(
          () -> {
            PushWindow.Sent sent = follower.window.sent(ticket, pushedBytes, loop.millis());
            Runnable left = () -> sent.leftGate(loop.millis());
            shard.host().standby().gate().whenSafe(left, left);
          });
      send(follower, new LinkProbe(id, ticket), 0);
    }
  }

  /** News is held only once it is confirmed, so that it can leave without the store. */
  private void confirmed(CopyProgress follower, Push push, int bytes, boolean mayWait) {
    if (mayWait && follower.holdsNews() && !shard.lease().ending()) {
      shard.host().stats().add(HostStats.Event.PUSH_HELD);
      follower.hold(push, shard.host().loop().millis());
    } else {
      follower.sentVersion = push.version();
      sendConfirmed(follower, follower.withHeldNews(push), bytes);
    }
  }

  private void releaseNews(CopyProgress follower) {
    if (follower.takeHeldNews() instanceof Push held) {
      confirmed(follower, held, 0, false);
    }
  }

  /** Whether it is this region's copy, and has taken all but the save that has just been made. */
  private boolean isInStepHere(CopyProgress follower) {
    return follower.region == shard.host().cluster().region()
        && !follower.catchingUp
        && follower.cachedVersion == follower.baseVersion
        && follower.untaken.size() == follower.unwritten.size()
        && !LiveState.isDeleted(seat.savedState());
  }

  private void send(CopyProgress follower, ShardMessage message, int bytes) {
    shard.afterCommit(() -> sendConfirmed(follower, message, bytes));
  }

  private void sendConfirmed(CopyProgress follower, ShardMessage message, int bytes) {
    if (follower.region == shard.host().cluster().region()) {
      shard.send(follower.region, message);
    } else {
      conveyor.add(bytes, () -> shard.send(follower.region, message));
    }
  }

  private List<Step> stepsSince(CopyProgress follower) {
    List<Step> steps = tail.since(follower.baseVersion);
    if (follower.catchingUp) {
      shard
          .host()
          .stats()
          .add(
              steps.isEmpty()
                  ? HostStats.Event.PUSH_FROM_SNAPSHOT
                  : HostStats.Event.PUSH_FROM_TAIL);
    }
    return steps.isEmpty() ? List.of(new Step(Step.NO_BASE, seat.savedState())) : steps;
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
