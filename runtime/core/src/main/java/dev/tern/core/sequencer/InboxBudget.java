package dev.tern.core.sequencer;

import dev.tern.core.ActorId;
import dev.tern.core.budget.BudgetShare;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.link.ShardMessage.Received;
import dev.tern.core.link.ShardMessage.Submit;
import dev.tern.core.shard.Shard;

/**
 * One sequencer's part of its host's room for batches, each from its arrival until it is saved. A
 * backlog comes only as fast as its link is told of room. A batch that finds none all the same is
 * dropped. It is in its region's journal, and comes again.
 */
public final class InboxBudget {
  private static final int BATCH_OVERHEAD_BYTES = 100;

  /** Enough for the everyday updates that come between two saves. */
  private static final int ASSURED_BYTES = 64 << 10;

  /** Only a large update fills a batch beyond this. */
  private static final int LARGE_BATCH_BYTES = 128 << 10;

  /** A sequencer that holds less is taken to be moving. */
  private static final int SHORT_BYTES = 512 << 10;

  /** About the longest round trip. */
  private static final int ROUND_MS = 300;

  private final Shard shard;
  private final ActorId id;
  private final ByteBudget budget;
  private final BudgetShare held;

  InboxBudget(Shard shard, ActorId id) {
    this.shard = shard;
    this.id = id;
    this.budget = shard.host().budgets().inboxes();
    this.held = new BudgetShare(budget);
  }

  /** What is left for busy regions. The last quarter is for everyday updates. */
  public static long grantableBytes(ByteBudget inboxes) {
    return inboxes.limitBytes() * 3 / 4 - inboxes.usedBytes();
  }

  /** Puts in the inbox what is new of a batch, if that follows on and there is room. */
  boolean admit(CopyProgress from, UpdateBatch whole) {
    if (whole.first() > from.received + 1 || whole.last() <= from.received) {
      return false;
    }
    UpdateBatch batch = whole.after(from.received);
    if (!hasRoomForAny(from) && !hasRoomForShort(from, batch)) {
      return false;
    }
    held.take(weightBytes(batch));
    from.inbox.add(batch);
    from.received = batch.last();
    return true;
  }

  /** Tells a region where to go on from, since it sent a batch that was not admitted. */
  void redirect(CopyProgress from, Submit refused) {
    long nowMs = shard.host().loop().millis();
    if (refused.round() == from.redirectedRound && nowMs < from.redirectedAtMs + ROUND_MS) {
      return;
    }
    from.redirectedRound = refused.round();
    from.redirectedAtMs = nowMs;
    UpdateBatch batch = UpdateBatch.of(refused.batch());
    Received.Reason reason =
        batch.last() <= from.received
            ? Received.Reason.KNOWN
            : batch.first() > from.received + 1
                ? Received.Reason.BEHIND_A_GAP
                : Received.Reason.NO_ROOM;
    shard.send(
        from.region,
        new Received(id, refused.round(), from.received, reason, shard.exit().lagMs()));
  }

  void split(UpdateBatch whole, UpdateBatch head, UpdateBatch rest) {
    held.take(weightBytes(head) + weightBytes(rest) - weightBytes(whole));
  }

  void release(UpdateBatch batch) {
    held.take(-weightBytes(batch));
  }

  /**
   * Drops what waits for a build, if the room is needed for queues that move. None of it may be out
   * of the inbox. Its region sends it again, as it would to the shard's next owner.
   */
  void dropWaitingIfCrowded(CopyProgress from) {
    while (isCrowded()
        && from.inbox.peekLast() instanceof UpdateBatch last
        && last.first() >= from.awaitsBuildAt) {
      release(from.inbox.removeLast());
      from.received = last.first() - 1;
    }
  }

  /** Gives all back, because the sequencer will save nothing more. */
  void vacate() {
    held.end();
  }

  /** Links that were told of the same room may overdraw it, which is borne up to an eighth. */
  private boolean hasRoomForAny(CopyProgress from) {
    return from.awaitsBuildAt == Long.MAX_VALUE
        ? grantableBytes(budget) > -budget.limitBytes() / 8
        : !budget.halfUsed();
  }

  /**
   * The rest is for short queues that move. Those that wait for a build, a ban or a receiver may
   * still fill it, and for good. So while the store takes what is ordered, each sequencer is
   * assured of a little more. A large batch counts as that only up to twice the budget, and one
   * that waits for a build up to one and a half times.
   */
  private boolean hasRoomForShort(CopyProgress from, UpdateBatch batch) {
    if (!budget.exceeded()) {
      return isShort(from, SHORT_BYTES);
    }
    return isShort(from, ASSURED_BYTES)
        && (from.awaitsBuildAt == Long.MAX_VALUE || !isCrowded())
        && (weightBytes(batch) <= LARGE_BATCH_BYTES || budget.excessBytes() < budget.limitBytes())
        && !shard.host().budgets().unconfirmed().halfUsed()
        && shard.storeTrouble() == null;
  }

  private boolean isCrowded() {
    return budget.excessBytes() > budget.limitBytes() / 2;
  }

  private boolean isShort(CopyProgress from, int bytes) {
    return from.received == from.position
        || (held.takenBytes() < bytes && from.awaitsBuildAt == Long.MAX_VALUE);
  }

  private static long weightBytes(UpdateBatch batch) {
    return (long) BATCH_OVERHEAD_BYTES + batch.bytes().length;
  }
}
