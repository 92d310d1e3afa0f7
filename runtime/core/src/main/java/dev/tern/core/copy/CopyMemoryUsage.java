package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.activation.WakeConditions;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.shard.CopyMemory;
import dev.tern.core.shard.Shard;
import org.jspecify.annotations.Nullable;

/** One copy's part in its host's {@link CopyMemory}: what it weighs, and when it gives way. */
final class CopyMemoryUsage {
  /** The copy's own objects, with a view of a tiny state. */
  private static final int COPY_BYTES = 4 << 10;

  private static final int LEAST_IDLE_MS = 1000;

  /** A long journal takes long to load, so it must be idle for a millisecond an update more. */
  private static final int LONGEST_IDLE_MS = 60_000;

  /** An update that has waited this long shows that the sequencer is not keeping up. */
  private static final int STUCK_AFTER_MS = 3000;

  /** For a copy that cannot tell when its wait will end. */
  private static final int DORMANT_MS = 30_000;

  private final Shard shard;
  private final CopyMemory memory;
  private final Journal journal;
  private final TentativeView view;
  private final Subscription subscription;
  private final VerdictDelivery deliveries;

  private long chargedBytes;
  private @Nullable ByteBudget reserve;
  private boolean readWhenFull;

  /** The part of that which does not grow with the backlog. */
  private long boundedBytes;

  private long calledAtMs = Long.MIN_VALUE / 2;
  private long lastResolved = -1;
  private long resolvedAtMs;

  CopyMemoryUsage(
      Shard shard,
      Journal journal,
      TentativeView view,
      Subscription subscription,
      VerdictDelivery deliveries) {
    this.shard = shard;
    this.memory = shard.host().copyMemory();
    this.journal = journal;
    this.view = view;
    this.subscription = subscription;
    this.deliveries = deliveries;
  }

  void called() {
    calledAtMs = shard.host().loop().millis();
  }

  /** {@code imageBytes} is the size of the copy's header and confirmed state. */
  void charge(long imageBytes) {
    boundedBytes = COPY_BYTES + 2 * imageBytes + view.weightBytes() + journal.residentBytes();
    setCharge(boundedBytes + journal.indexBytes() + deliveries.weightBytes());
  }

  void release() {
    boundedBytes = 0;
    setCharge(0);
  }

  /** Says that the copy has been read from the store. */
  void read() {
    readWhenFull = journal.isEmpty() && memory.awake().exceeded();
  }

  /** Says that the copy was dormant, and is now charged for all that it has read. */
  void loaded() {
    memory.loaded(chargedBytes);
  }

  /**
   * Null if a copy that was about to rest has room to wait for its sequencer. Its size was unknown
   * when its call was let in.
   */
  Answer.@Nullable Refused refusalToWait(long imageBytes) {
    return chargedBytes == 0 && imageBytes > COPY_BYTES && wouldAsk()
        ? memory.refusalToWait()
        : null;
  }

  private boolean wouldAsk() {
    return !subscription.current() || (subscription.staleMs() > 0 && subscription.reachable());
  }

  /** Null if there is room for another update; otherwise the refusal. */
  Answer.@Nullable Refused refusal() {
    // The usual case, which need not look at the link or the clock.
    if (!memory.awake().halfUsed() && !memory.names().exceeded()) {
      return null;
    }
    boolean stuck =
        !subscription.current() || !subscription.reachable() || journal.waitedMs() > STUCK_AFTER_MS;
    return memory.refusalToGrow(boundedBytes, stuck);
  }

  /** Whether the host needs the memory, and nobody is calling the copy. */
  boolean inTheWay(long nowMs) {
    long idleMs = Math.min(LEAST_IDLE_MS + queued(), LONGEST_IDLE_MS);
    return memory.wantsBack(boundedBytes) && nowMs - calledAtMs >= idleMs;
  }

  /** Null unless the copy is in the way, is getting no verdicts, and could be read again. */
  @Nullable WakeConditions dormancy(long nowMs) {
    if (journal.resolved() != lastResolved) {
      lastResolved = journal.resolved();
      resolvedAtMs = nowMs;
    }
    if (!inTheWay(nowMs) || shard.storeTrouble() != null) {
      return null;
    }
    if (!journal.isEmpty() && !subscription.reachable()) {
      return new WakeConditions(subscription.region(), nowMs, queued());
    }
    return nowMs - resolvedAtMs > STUCK_AFTER_MS + Math.min(queued(), LONGEST_IDLE_MS)
        ? new WakeConditions(0, nowMs + DORMANT_MS, queued())
        : null;
  }

  private long queued() {
    return journal.accepted() - journal.resolved();
  }

  private void setCharge(long bytes) {
    memory.awake().take(bytes - chargedBytes);
    if (reserve != null) {
      reserve.take(-chargedBytes);
    }
    reserve = memory.reserveOf(boundedBytes, readWhenFull);
    if (reserve != null) {
      reserve.take(bytes);
    }
    chargedBytes = bytes;
  }
}
