package dev.tern.core.sequencer;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.activation.Activation;
import dev.tern.core.activation.Pace;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.link.ShardMessage.Cached;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.link.ShardMessage.Step;
import dev.tern.core.link.ShardMessage.Submit;
import dev.tern.core.link.ShardMessage.Subscribe;
import dev.tern.core.shard.Keys;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.Stats;
import dev.tern.core.state.Image;
import dev.tern.core.state.LiveState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Orders the updates of one multi-instance actor, for as long as it resides in this region. */
public final class Sequencer {
  /** The resident actor that a sequencer works on. */
  public interface Seat {
    /** The running state, which may be ahead of the saved one. */
    LiveState live();

    /** Drops the running state, so that {@link #live} starts again from the saved one. */
    void revert();

    byte[] savedState();

    long savedVersion();

    Location location();

    /** Adds the running state to the open batch, under a header that includes this sequencer's. */
    void saveLive(byte[] state, byte @Nullable [] change);

    /** Says that the running state and the saved one are, for this turn, the same. */
    void published();
  }

  /** Shared evenly among the regions, so that one that is catching up cannot crowd out the rest. */
  private static final int CREDIT_BYTES = 24 << 20;

  private static final int MAX_UNTAKEN_BYTES = 12 << 20;
  private static final long SLICE_NANOS = 500_000;
  private static final int SLICE_BATCHES = 64;

  private final Shard shard;
  private final ActorId id;
  private final Activation activation;
  private final Seat seat;
  private final Pace pace;
  private final List<Follower> followers = new ArrayList<>(4);
  private final Tail tail = new Tail();

  /** What has been ordered since the last save, in case it has to be done again. */
  private final List<Ordered> unsaved = new ArrayList<>();

  private boolean headerChanged;
  private boolean marked;
  private boolean sliceScheduled;
  private int nextFollower;
  private boolean retired;

  private record Ordered(Follower from, Batch batch) {}

  public Sequencer(Shard shard, ActorId id, Activation activation, Seat seat) {
    this.shard = shard;
    this.id = id;
    this.activation = activation;
    this.seat = seat;
    this.pace = new Pace(activation, this::publish);
  }

  public void readHeader(Input in) {
    followers.addAll(in.readList(each -> Follower.read(each, seat.savedVersion())));
  }

  public void writeHeader(Output out) {
    out.writeList(followers, Follower::write);
  }

  /** Takes up a page of verdicts that lies in the outbox. */
  public void restore(byte[] page) {
    Verdicts verdicts = Verdicts.of(page);
    follower(verdicts.region()).keep(verdicts);
  }

  /** Takes up the verdicts that came with a handover, and puts them in the outbox. */
  public void adopt(List<byte[]> pages) {
    for (byte[] page : pages) {
      restore(page);
      shard.put(key(Verdicts.of(page)), page);
    }
    shard.put(Keys.outbox(Keys.Role.HOME, id), Image.NO_BYTES);
    resume();
  }

  /**
   * Carries on from another owner, who may have died before telling the copies of its last commit.
   */
  public void resume() {
    marked = true;
    for (Follower follower : followers) {
      follower.cachedVersion = Follower.UNKNOWN;
      follower.baseVersion = Follower.UNKNOWN;
      follower.catchingUp = true;
      follower.retry.restart(shard.site().loop().millis());
    }
    pace.request();
  }

  public void receive(int region, ShardMessage.ToSequencer message) {
    Follower follower = follower(region);
    switch (message) {
      case Subscribe it -> {
        subscribe(follower, it.subscription());
        follower.cachedVersion = Math.min(follower.cachedVersion, it.version());
        follower.baseVersion = it.version();
        follower.retry.restart(shard.site().loop().millis());
        follower.catchingUp = true;
        pace.request();
      }
      case Submit it -> submit(follower, it);
      case Cached it -> cached(follower, it);
    }
  }

  /** Asks for a turn in which the running state is the saved one; see {@link Seat#published}. */
  public void requestPublication() {
    pace.request();
  }

  public boolean unfinished() {
    return marked;
  }

  /** Pushes again to each copy that has been silent for too long. */
  public void pursue(long nowMs) {
    Topology topology = shard.site().cluster().topology();
    for (Follower follower : followers) {
      if (!follower.behind(seat.savedVersion())) {
        continue;
      }
      if (topology.is(follower.region, Topology.Standing.LEFT)) {
        follower.following = false;
        headerChanged = true;
        take(follower, follower.position);
      } else if (!shard.reaches(follower.region)) {
        follower.retry.expedite();
      } else if (follower.retry.fire(nowMs)) {
        follower.baseVersion = follower.cachedVersion;
        follower.catchingUp = true;
        pace.request();
      }
    }
    unmarkIfDone();
  }

  /** Saves what has been ordered and stops, because the actor is being handed over. */
  public void retire() {
    publish();
    retired = true;
  }

  /** The verdicts that must go with a handover. */
  public List<byte[]> untaken() {
    return followers.stream()
        .flatMap(follower -> follower.untaken.stream())
        .map(Verdicts::bytes)
        .toList();
  }

  /** Deletes those verdicts here, once the next region has them. */
  public void clearOutbox() {
    followers.forEach(follower -> take(follower, Long.MAX_VALUE));
  }

  private void subscribe(Follower follower, long subscription) {
    if (!follower.following) {
      follower.cachedVersion = Follower.UNKNOWN;
      follower.baseVersion = Follower.UNKNOWN;
    }
    headerChanged |= !follower.following || subscription > follower.subscription;
    follower.following = true;
    follower.subscription = Math.max(follower.subscription, subscription);
  }

  private void submit(Follower follower, Submit message) {
    Batch batch = Batch.of(message.batch());
    // A repeat or a gap. The copy sends again from what it has seen resolved, so neither needs an
    // answer.
    if (batch.first() != follower.received + 1) {
      return;
    }
    subscribe(follower, message.subscription());
    follower.inbox.add(batch);
    follower.received = batch.last();
    scheduleSlice();
  }

  private void cached(Follower follower, Cached message) {
    long untakenBefore = follower.untakenBytes;
    take(follower, message.position());
    if (message.version() > follower.cachedVersion || follower.untakenBytes < untakenBefore) {
      follower.cachedVersion = Math.max(follower.cachedVersion, message.version());
      follower.retry.restart(shard.site().loop().millis());
    }
    if (!message.following()
        && follower.following
        && message.subscription() == follower.subscription) {
      follower.following = false;
      headerChanged = true;
      pace.request();
    }
    if (!follower.inbox.isEmpty()) {
      scheduleSlice();
    }
    unmarkIfDone();
  }

  private void take(Follower follower, long position) {
    while (!follower.untaken.isEmpty() && follower.untaken.element().last() <= position) {
      Verdicts page = follower.untaken.remove();
      follower.untakenBytes -= page.bytes().length;
      shard.delete(key(page));
    }
  }

  private void unmarkIfDone() {
    if (marked && !anyBehind()) {
      marked = false;
      shard.delete(Keys.outbox(Keys.Role.HOME, id));
    }
  }

  private boolean anyBehind() {
    for (Follower follower : followers) {
      if (follower.behind(seat.savedVersion())) {
        return true;
      }
    }
    return false;
  }

  private void scheduleSlice() {
    if (!sliceScheduled) {
      sliceScheduled = true;
      shard.schedule(0, activation.pinned(this::slice));
    }
  }

  /** Orders a batch from each region in turn, then lets the loop's other actors run. */
  private void slice() {
    sliceScheduled = false;
    if (retired || seat.live().unreadable() != null) {
      return;
    }
    long endNanos = shard.site().loop().nanos() + SLICE_NANOS;
    int ordered = 0;
    for (int idle = 0; idle < followers.size(); ) {
      Follower follower = followers.get(nextFollower);
      nextFollower = (nextFollower + 1) % followers.size();
      long heldBytes =
          follower.untakenBytes + (follower.unsaved == null ? 0 : follower.unsaved.sizeBytes());
      if (follower.inbox.isEmpty() || heldBytes > MAX_UNTAKEN_BYTES) {
        idle++;
        continue;
      }
      idle = 0;
      Ordered next = new Ordered(follower, follower.inbox.remove());
      unsaved.add(next);
      order(next, false);
      pace.request();
      if (++ordered >= SLICE_BATCHES || shard.site().loop().nanos() > endNanos) {
        scheduleSlice();
        return;
      }
    }
  }

  private void order(Ordered next, boolean checkingSize) {
    Follower from = next.from();
    if (from.unsaved == null) {
      from.unsaved = new Verdicts.Builder(from.region, next.batch().first());
    }
    Verdicts.Builder verdicts = from.unsaved;
    LiveState live = seat.live();
    next.batch()
        .forEach(
            update -> {
              Answer answer = checkingSize ? live.applyAndEncode(update) : live.apply(update);
              verdicts.add(
                  update,
                  answer instanceof Answer.Invalid it
                      ? new Answer.Rejected(it.reason(), false)
                      : answer);
            });
    shard.site().stats().add(Stats.Event.UPDATE_SEQUENCED, next.batch().count());
  }

  /**
   * Saves what has been ordered, and holds at the gate a push for each copy that lacks something.
   */
  private int publish() {
    if (retired) {
      return 0;
    }
    for (Follower follower : followers) {
      if (!marked || !follower.behind(seat.savedVersion())) {
        follower.retry.restart(shard.site().loop().millis());
      }
    }
    int writtenBytes = headerChanged || !unsaved.isEmpty() ? save() : 0;
    int checksum = Push.checksum(seat.savedState());
    followers.forEach(follower -> push(follower, checksum));
    if (!marked && anyBehind()) {
      marked = true;
      shard.put(Keys.outbox(Keys.Role.HOME, id), Image.NO_BYTES);
    }
    seat.published();
    return writtenBytes;
  }

  private int save() {
    byte[] state = unsaved.isEmpty() ? seat.savedState() : seat.live().encode();
    if (state == null) {
      shard.site().stats().add(Stats.Event.STATE_TOO_LARGE);
      seat.revert();
      followers.forEach(follower -> follower.unsaved = null);
      unsaved.forEach(each -> order(each, true));
      state = Objects.requireNonNull(seat.live().encode());
    }
    for (Follower follower : followers) {
      if (follower.unsaved != null) {
        Verdicts page = follower.unsaved.build();
        follower.unsaved = null;
        follower.position = page.last();
        follower.keep(page);
        follower.unpushed = page;
        shard.put(key(page), page.bytes());
      }
    }
    long versionBefore = seat.savedVersion();
    byte[] change = Image.change(seat.savedState(), state);
    seat.saveLive(state, change);
    if (seat.savedVersion() != versionBefore) {
      tail.add(versionBefore, change, state.length);
    }
    unsaved.clear();
    headerChanged = false;
    return change == null ? state.length : change.length;
  }

  private void push(Follower follower, int checksum) {
    long version = seat.savedVersion();
    Verdicts fresh = follower.unpushed;
    follower.unpushed = null;
    boolean news = follower.catchingUp || fresh != null || follower.baseVersion != version;
    if (!news || (!follower.following && follower.untaken.isEmpty())) {
      return;
    }
    if (!shard.reaches(follower.region)) {
      follower.catchingUp = true;
      return;
    }
    Collection<Verdicts> pages =
        follower.catchingUp ? follower.untaken : fresh == null ? List.of() : List.of(fresh);
    List<Step> steps = follower.baseVersion == version ? List.of() : stepsSince(follower);
    Push push =
        new Push(
            id,
            seat.location(),
            follower.subscription,
            version,
            checksum,
            steps,
            follower.position,
            pages.stream().map(Verdicts::bytes).toList(),
            CREDIT_BYTES / Math.max(4, followers.size()));
    follower.baseVersion = version;
    follower.catchingUp = false;
    shard.afterCommit(() -> shard.send(follower.region, push));
  }

  private List<Step> stepsSince(Follower follower) {
    List<Step> steps = tail.since(follower.baseVersion);
    if (follower.catchingUp) {
      shard
          .site()
          .stats()
          .add(steps.isEmpty() ? Stats.Event.PUSH_FROM_SNAPSHOT : Stats.Event.PUSH_FROM_TAIL);
    }
    return steps.isEmpty() ? List.of(new Step(Step.NO_BASE, seat.savedState())) : steps;
  }

  private Follower follower(int region) {
    for (Follower follower : followers) {
      if (follower.region == region) {
        return follower;
      }
    }
    followers.add(new Follower(region, Follower.UNKNOWN));
    return followers.getLast();
  }

  private byte[] key(Verdicts page) {
    return Keys.outbox(Keys.Role.HOME, id, page.region(), page.first());
  }
}
