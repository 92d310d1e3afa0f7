package dev.tern.core.sequencer;

import dev.tern.core.ActorId;
import dev.tern.core.budget.BudgetShare;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.link.ShardMessage.Received;
import dev.tern.core.shard.Shard;

/**
 * One sequencer's part of its host's room for batches, each from its arrival until it is saved. A
 * busy region is granted credit, for which room is set aside. A batch that comes without credit and
 * finds no room is dropped. It is in its region's journal, and comes again.
 */
public final class InboxBudget {
  private static final int BATCH_OVERHEAD_BYTES = 100;

  /** Enough for the everyday updates that come between two saves. */
  private static final int ASSURED_BYTES = 64 << 10;

  /** Only a large update fills a batch beyond this. */
  private static final int LARGE_BATCH_BYTES = 128 << 10;

  private static final int ACKNOWLEDGED_BYTES = Received.FREE_BYTES / 4;
  private static final int LEAST_CREDIT_BYTES = 2 << 20;
  private static final int MOST_CREDIT_BYTES = 32 << 20;

  /** A region may have so many times the room that stays free, so a newcomer always finds some. */
  private static final int TIMES_FREE = 4;

  /** About the longest round trip. */
  private static final int ROUND_MS = 300;

  /** One region's part. */
  static final class Account {
    private long heldBytes;
    private long creditBytes;
    private long unacknowledgedBytes;

    /** What has come, halved for each round that has passed since. */
    private long recentBytes;

    private long round;
    private long creditEndsMs = Long.MIN_VALUE;
    private long quietUntilMs = Long.MIN_VALUE;
    private boolean credited;
  }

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
    Account account = from.room;
    if (account.creditBytes == 0 && budget.halfUsed() && !hasRoomBeyondHalf(from, batch)) {
      return false;
    }
    setCredit(account, Math.max(0, account.creditBytes - batch.bytes().length));
    hold(account, weightBytes(batch));
    account.unacknowledgedBytes += batch.bytes().length;
    from.inbox.add(batch);
    from.received = batch.last();
    return true;
  }

  /** Tells a busy region what has come, now and then. */
  void acknowledge(CopyProgress from) {
    if (from.room.unacknowledgedBytes >= ACKNOWLEDGED_BYTES) {
      grant(from, false);
    }
  }

  /** Tells a region where to go on from, since it sent a batch that was not admitted. */
  void redirect(CopyProgress from, UpdateBatch refused) {
    long nowMs = shard.host().loop().millis();
    if (nowMs >= from.room.quietUntilMs) {
      from.room.quietUntilMs = nowMs + ROUND_MS;
      grant(from, refused.last() > from.received);
    }
  }

  void split(CopyProgress from, UpdateBatch whole, UpdateBatch head, UpdateBatch rest) {
    hold(from.room, weightBytes(head) + weightBytes(rest) - weightBytes(whole));
  }

  void release(CopyProgress from, UpdateBatch batch) {
    hold(from.room, -weightBytes(batch));
  }

  /**
   * Drops what waits for a build, if the room is needed for queues that move. None of it may be out
   * of the inbox. Its region sends it again, as it would to the shard's next owner.
   */
  void dropWaitingIfCrowded(CopyProgress from) {
    while (isCrowded()
        && from.inbox.peekLast() instanceof UpdateBatch last
        && last.first() >= from.awaitsBuildAt) {
      release(from, from.inbox.removeLast());
      from.received = last.first() - 1;
    }
  }

  /** Offers a busy region the room that has come free. */
  void renew(CopyProgress from) {
    if (from.room.credited && from.room.creditBytes < LEAST_CREDIT_BYTES) {
      grant(from, false);
    }
  }

  /** Gives all back, because the sequencer will save nothing more. */
  void vacate() {
    held.end();
  }

  /**
   * A queue grows only into the first half, and the rest is for short ones that move. Those that
   * wait for a build, a ban or a receiver may still fill both, and for good. So while the store
   * takes what is ordered, each sequencer is assured of a little more. A large batch counts as that
   * only up to twice the budget, and one that waits for a build up to one and a half times.
   */
  private boolean hasRoomBeyondHalf(CopyProgress from, UpdateBatch batch) {
    if (!budget.exceeded()) {
      return isShort(from, Received.FREE_BYTES);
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

  private void grant(CopyProgress to, boolean dropped) {
    Account account = to.room;
    long nowMs = shard.host().loop().millis();
    long round = Math.floorDiv(nowMs, ROUND_MS);
    account.recentBytes >>= Math.clamp(round - account.round, 0, Long.SIZE - 1);
    account.recentBytes += account.unacknowledgedBytes;
    account.unacknowledgedBytes = 0;
    account.round = round;
    if (account.credited || account.recentBytes >= ACKNOWLEDGED_BYTES) {
      long wantedBytes = Math.clamp(2 * account.recentBytes, LEAST_CREDIT_BYTES, MOST_CREDIT_BYTES);
      long freeBytes = grantableBytes(budget) + account.creditBytes;
      long fairBytes = (TIMES_FREE * freeBytes - account.heldBytes) / (TIMES_FREE + 1);
      setCredit(account, Math.max(account.creditBytes, Math.min(wantedBytes, fairBytes)));
      account.creditEndsMs = nowMs + Received.CREDIT_LASTS_MS + ROUND_MS;
      if (!account.credited) {
        endCreditWhenDue(account);
      }
    }
    boolean needsNone = !account.credited && !budget.exceeded();
    int creditBytes = needsNone ? Received.FREE_BYTES : (int) account.creditBytes;
    shard.send(
        to.region, new Received(id, to.received, creditBytes, dropped, shard.exit().lagMs()));
  }

  private void endCreditWhenDue(Account account) {
    long leftMs = account.creditEndsMs - shard.host().loop().millis();
    account.credited = leftMs > 0;
    if (account.credited) {
      shard.schedule(leftMs, () -> endCreditWhenDue(account));
    } else {
      setCredit(account, 0);
    }
  }

  private void setCredit(Account account, long bytes) {
    held.take(bytes - account.creditBytes);
    account.creditBytes = bytes;
  }

  private void hold(Account account, long bytes) {
    held.take(bytes);
    account.heldBytes += bytes;
  }

  private static long weightBytes(UpdateBatch batch) {
    return (long) BATCH_OVERHEAD_BYTES + batch.bytes().length;
  }
}
