package dev.tern.core.shard;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Standby;
import dev.tern.core.link.CommitMark;
import dev.tern.core.link.CommitStamp;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.standby.HostStandby;
import dev.tern.core.standby.StandbyGate;
import dev.tern.core.store.LogVector;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/**
 * Decides which of a shard's messages and answers wait at the {@link StandbyGate}, and for what.
 */
public final class ShardExit {
  private static final int WRITE_SLOTS = 64;

  private final Shard shard;
  private final HostStandby standby;
  private final StandbyGate gate;

  /** Covers the fence, and so the epoch and all that it found in the store. */
  private final LogVector fenced;

  /** For a message that does not wait. Its receiver would miss a later mark after a promotion. */
  private CommitStamp safeStamp;

  private boolean stampOnItsWay;

  /** By a hash of their ids, the last writes of the actors whose views must survive. */
  private LogVector[] lastWrites = {};

  ShardExit(Shard shard) {
    this.shard = shard;
    this.standby = shard.host().standby();
    this.gate = standby.gate();
    this.fenced = gate.seen();
    this.safeStamp = new CommitStamp(shard.epoch(), CommitMark.NONE);
  }

  /**
   * Lets a call go on at the place where it runs, and has its answer wait if it is marked. Every
   * query of a marked class is, the runtime's own too. Returns false if it has been refused.
   */
  public boolean admits(CallAttempt attempt) {
    ActorMethod method = attempt.method();
    if (!(attempt.isQuery()
        ? standby.viewsMustSurvive(attempt.call().actor())
        : method.survivesRegion())) {
      return true;
    }
    // An operator must be able to read a state also where nothing could be promoted.
    boolean plainRead =
        attempt.isQuery()
            && (method.type().instances() == Instances.SINGLE || !method.survivesRegion());
    if (!plainRead && standby.trouble() instanceof Answer refusal) {
      attempt.answer(refusal);
      return false;
    }
    attempt.mustSurvive(!plainRead || gate.plan().phase() == Standby.Phase.READY);
    return true;
  }

  /**
   * Whether this may be a site that has been fenced for a promotion. Its copies still serve, but
   * must keep to themselves even the verdicts that it saved before.
   */
  public boolean mayBeFenced() {
    return (!gate.isSafe(fenced) && !shard.witnesses().trusted()) || standby.lease().hasRunOut();
  }

  /** Whether a message that is not exempt would have to wait now. */
  public boolean wouldWait() {
    return !gate.isSafe(gate.seen());
  }

  /**
   * How long a commit takes, as a verdict from abroad feels it. That passes fewer gates than
   * commits, so a wait for the standby counts half.
   */
  public long lagMs() {
    return Math.max(shard.pipeline().lagMs(), gate.waitedMs() / 2);
  }

  /** Starts a message's wait at the gate, and returns the way to send it to a region later. */
  public IntConsumer prepare(ShardMessage message) {
    LogVector needs = gate.seen();
    CommitStamp stamp = shard.witnesses().postmark();
    return region -> {
      if (gate.isSafe(needs) && shard.witnesses().cleared(region)) {
        sendAtOnce(region, stamp, message);
      } else {
        shard.send(region, message);
      }
    };
  }

  /** The mark for a message that rests on no commit of this epoch, and so need not wait. */
  public CommitStamp stampAtOnce() {
    CommitStamp latest = shard.witnesses().postmark();
    if (gate.isSafe(gate.seen())) {
      return latest;
    }
    if (!stampOnItsWay) {
      stampOnItsWay = true;
      gate.whenSafe(() -> stampIsSafe(latest), () -> stampIsSafe(safeStamp));
    }
    return safeStamp;
  }

  private void stampIsSafe(CommitStamp stamp) {
    safeStamp = stamp;
    stampOnItsWay = false;
  }

  /**
   * Whether a message that rests on no commit of this epoch may leave now. A sealed shard's hints
   * of its heir rest on its seal.
   */
  public boolean mayLeaveAtOnce() {
    return gate.isSafe(fenced) && !shard.sealed();
  }

  /**
   * @param restsOnNothing whether the receiver could act on it just as well if every commit of this
   *     epoch were taken back
   */
  boolean send(int region, ShardMessage message, boolean restsOnNothing) {
    if (tellsOrder(message) && !gate.survives(gate.seen())) {
      Output size = new Output();
      new ShardEnvelope(0, 0, 0, message).write(size);
      CommitStamp stamp = shard.witnesses().postmark();
      gate.whenSurvives(gate.seen(), size.size(), () -> sendAtOnce(region, stamp, message));
      return true;
    }
    if (restsOnNothing && message instanceof ShardMessage.Forward it && fenceIsShippedLate()) {
      // With neither hint nor mark it says no more than its client could, and rests on no epoch.
      ShardMessage bare = new ShardMessage.Forward(it.call(), Location.UNKNOWN);
      return sendAtOnce(region, CommitStamp.NONE, bare);
    }
    if (restsOnNothing
        && (message instanceof ShardMessage.Pull || message instanceof ShardMessage.AtWork)
        && fenceIsShippedLate()) {
      // A pull names a generation that another region has had, which no promotion here takes back.
      return sendAtOnce(region, CommitStamp.NONE, message);
    }
    return (restsOnNothing && mayLeaveAtOnce())
        ? sendAtOnce(region, stampAtOnce(), message)
        : shard.host().links().send(region, shard.number(), shard.witnesses().postmark(), message);
  }

  /**
   * Runs an output once a message that was made now could leave for a region, however late that is.
   * The gate drops it only if it is no longer wanted.
   */
  void whenMayLeave(
      int region,
      boolean mustSurvive,
      BooleanSupplier isWanted,
      Runnable output,
      Runnable ifDropped) {
    if (mustSurvive || region != shard.host().cluster().region()) {
      gate.whenSafeAtLast(mustSurvive, isWanted, output, ifDropped);
    } else {
      output.run();
    }
  }

  /** Whether a message that rests on no commit is to leave without naming this epoch. */
  boolean fenceIsShippedLate() {
    return !gate.isSafe(fenced) && gate.isLate() && !shard.sealed() && !mayBeFenced();
  }

  private boolean sendAtOnce(int region, CommitStamp stamp, ShardMessage message) {
    return shard.host().links().sendAtOnce(region, shard.number(), stamp, message);
  }

  private boolean tellsOrder(ShardMessage message) {
    return message instanceof ShardMessage.AboutActor about
        && standby.orderMustSurvive(about.actor())
        && !(message instanceof ShardMessage.AtWork)
        && (message instanceof ShardMessage.ToCopy || message instanceof ShardMessage.Glimpse);
  }

  /** Says that the open batch changes an actor whose views must survive. */
  void changed(ActorId actor) {
    if (lastWrites.length == 0) {
      lastWrites = new LogVector[WRITE_SLOTS];
      Arrays.fill(lastWrites, fenced);
    }
    shard.afterCommit(() -> lastWrites[slotOf(actor)] = gate.seen());
  }

  /** Runs the answer to a marked call, which has passed the first gate, once it would survive. */
  void whenSurvives(CallAttempt attempt, Runnable answer) {
    LogVector needs = gate.seen();
    if (attempt.isQuery()) {
      needs = lastWrites.length == 0 ? fenced : lastWrites[slotOf(attempt.call().actor())];
    }
    gate.whenSurvives(needs, 0, answer);
  }

  /** Shows what has been read of many actors of this one's type, once a query of each could. */
  public void whenFitToShow(ActorId ofType, int bytes, Runnable show) {
    if (standby.viewsMustSurvive(ofType) && gate.plan().phase() == Standby.Phase.READY) {
      // A read of the store can see a commit of which this host has yet to be told.
      shard.afterCommit(
          () ->
              gate.whenSurvives(
                  Arrays.stream(lastWrites).reduce(fenced, LogVector::merge),
                  bytes,
                  () -> shard.run(show)));
    } else {
      show.run();
    }
  }

  private static int slotOf(ActorId actor) {
    return Math.floorMod(Arrays.hashCode(actor.bytes()), WRITE_SLOTS);
  }
}
