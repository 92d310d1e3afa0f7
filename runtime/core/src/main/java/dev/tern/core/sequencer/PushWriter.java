package dev.tern.core.sequencer;

import dev.tern.core.ActorId;
import dev.tern.core.link.KeyNews;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.link.ShardMessage.Step;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.LiveState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the push that takes one copy from what it has been sent to the saved state. */
final class PushWriter {
  /** A push is heavy if it has more verdicts than this, or more bytes than the next. */
  private static final int LIGHT_VERDICTS = 64;

  private static final int LIGHT_BYTES = 64 << 10;

  private final Shard shard;
  private final ActorId id;
  private final Sequencer.Seat seat;
  private final RecentKeys keys;
  private final RecentDeltas tail = new RecentDeltas();

  PushWriter(Shard shard, ActorId id, Sequencer.Seat seat, RecentKeys keys) {
    this.shard = shard;
    this.id = id;
    this.seat = seat;
    this.keys = keys;
  }

  void saved(long versionBefore, byte @Nullable [] change) {
    if (seat.savedVersion() != versionBefore) {
      tail.add(versionBefore, change, seat.savedState().length);
    }
  }

  /** The size of all that a copy has not acknowledged. */
  long unacknowledgedBytes(CopyProgress to) {
    return to.untakenBytes + PushQueue.stepBytes(stepsSince(to.cachedVersion));
  }

  /** Queues a push, unless this region's copy takes it at once. */
  void push(CopyProgress to, PushQueue queue, List<VerdictPage> fresh, int checksum) {
    Collection<VerdictPage> pages = to.catchingUp ? to.untaken : fresh;
    List<Step> steps =
        stepsSince(
            queue.outweighs(seat.savedState().length) ? CopyProgress.UNKNOWN : to.baseVersion);
    boolean snapshot = !steps.isEmpty() && steps.getFirst().baseVersion() == Step.NO_BASE;
    if (to.catchingUp && !steps.isEmpty()) {
      shard
          .host()
          .stats()
          .add(snapshot ? HostStats.Event.PUSH_FROM_SNAPSHOT : HostStats.Event.PUSH_FROM_TAIL);
    }
    // A copy takes a snapshot even if it has missed the push before.
    KeyNews newKeys =
        keys.after(to.catchingUp || snapshot ? to.cachedVersion : to.baseVersion, to.region);
    long verdicts = 0;
    List<byte[]> pageBytes = new ArrayList<>(pages.size());
    for (VerdictPage page : pages) {
      pageBytes.add(page.bytes());
      verdicts += page.count();
    }
    boolean heavy =
        verdicts > LIGHT_VERDICTS || PushQueue.stepBytes(steps) + newKeys.sizeBytes() > LIGHT_BYTES;
    shard.host().stats().add(HostStats.Event.PUSH_HEAVY, heavy ? 1 : 0);
    Push push =
        new Push(
            id,
            seat.location(),
            to.subscription,
            seat.savedVersion(),
            checksum,
            steps,
            to.position,
            pageBytes,
            heavy,
            shard.exit().lagMs(),
            newKeys);
    if (!heavy
        && verdicts <= shard.host().thresholds().updatesAtOnce()
        && isInStepHere(to)
        && shard.offer(push)) {
      shard.host().stats().add(HostStats.Event.PUSH_TAKEN_AT_ONCE);
      to.cachedVersion = push.version();
      to.unwritten.forEach(_ -> to.takeFirst());
      to.unwritten.clear();
    } else if (to.catchingUp) {
      queue.add(push, PushQueue.Kind.CATCH_UP);
    } else {
      queue.add(
          push, heavy || verdicts > 0 || to.asking ? PushQueue.Kind.PROMPT : PushQueue.Kind.NEWS);
    }
    to.pushed(push);
  }

  /** Whether it is this region's copy, and has taken all but the save that has just been made. */
  private boolean isInStepHere(CopyProgress copy) {
    return copy.region == shard.host().cluster().region()
        && !copy.catchingUp
        && copy.cachedVersion == copy.baseVersion
        && copy.untaken.size() == copy.unwritten.size()
        && !LiveState.isDeleted(seat.savedState());
  }

  private List<Step> stepsSince(long version) {
    if (version == seat.savedVersion()) {
      return List.of();
    }
    List<Step> steps = tail.since(version);
    return steps.isEmpty() ? List.of(new Step(Step.NO_BASE, seat.savedState())) : steps;
  }
}
