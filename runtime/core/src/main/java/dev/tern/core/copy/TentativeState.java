package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.Limits;
import dev.tern.core.port.Loop;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.RecordedUpdates;
import org.jspecify.annotations.Nullable;

/**
 * A running prefix that tentative updates are applied to. It is never saved, so it takes
 * checkpoints of its own. They bound the batches that it keeps alive, and the time that an undo
 * takes to run them again.
 */
final class TentativeState {
  private static final Answer.Refused TOO_LARGE =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "the updates that await their verdicts have made this actor larger than can be saved; try again once they have them");

  private static final Answer.Refused UNSAVABLE =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "an update that awaits its verdict has left a state that cannot be saved, as a comparator or a cycle does; try again once it has been rejected");

  private static final int LEAST_UPDATES = 256;
  private static final int STATE_BYTES_AN_UPDATE = 128;
  private static final int LEAST_HELD_BYTES = 1 << 20;
  private static final int UPDATE_OVERHEAD_BYTES = 16;
  private static final long LEAST_REDO_NANOS = 20_000_000;

  /** More than a checkpoint takes, so that checkpoints are the smaller part of the work. */
  private static final int REDO_NANOS_A_STATE_BYTE = 10;

  /** How long an undo may grow to take, while the state cannot be encoded. */
  private static final long MOST_REDO_NANOS = 500_000_000;

  /** The checkpoint, and the objects that it decodes to. */
  private static final int HEAP_BYTES_A_STATE_BYTE = 3;

  /**
   * A small update may make a large state, which only a checkpoint shows. So one is taken once
   * updates have allocated this much more than twice the state. Beyond the first few they are not
   * measured: a copy with many is one of few, and takes checkpoints often enough.
   */
  private static final int UNWEIGHED_BYTES = 8 << 10;

  private static final int MEASURED_UPDATES = 16;

  /** A view that is too large still takes updates of up to this size, which may shrink it. */
  private static final int SMALL_UPDATE_BYTES = 1 << 10;

  /** It does until they have added so much. */
  private static final int RESERVE_BYTES = 1 << 20;

  private final Loop loop;
  private final LiveState state;
  private final long baseVersion;
  private final long basePosition;
  private long workNanos;

  /** What has been applied since the last checkpoint. */
  private int updates;

  private long heldBytes;
  private long redoNanos;
  private long allocatedBytes;

  /** How many of those updates there were when a checkpoint last failed, or 0. */
  private int failedAt;

  /**
   * Whether checkpoints hold half emojis, which saves cannot. Until then an undo leaves them out.
   */
  private boolean keepsHalves;

  /** Its size when it last began to be too large, or 0 while it is not. */
  private int overfullAtBytes;

  /** Whether updates have added far more than they carried, so that a small one may too. */
  private boolean swells;

  TentativeState(Loop loop, LiveState prefix, long basePosition) {
    this(loop, prefix, prefix.version(), basePosition);
  }

  /** For a state that has tentative updates already. */
  TentativeState(Loop loop, LiveState state, long baseVersion, long basePosition) {
    this.loop = loop;
    this.state = state;
    this.baseVersion = baseVersion;
    this.basePosition = basePosition;
  }

  LiveState state() {
    return state;
  }

  /** The confirmed version beneath the updates. */
  long baseVersion() {
    return baseVersion;
  }

  /** The position of the region's last update that this version contains. */
  long basePosition() {
    return basePosition;
  }

  /** Follow with {@link #charge} and {@link #checkpointIfDue}. */
  Answer apply(RecordedUpdate update, RecordedUpdates source, int index) {
    updates++;
    heldBytes += UPDATE_OVERHEAD_BYTES + update.argumentsLength() + update.player().length();
    if (updates > MEASURED_UPDATES && overfullAtBytes == 0) {
      return state.apply(update, source, index);
    }
    long beforeBytes = loop.allocatedBytes();
    Answer answer = state.apply(update, source, index);
    allocatedBytes += loop.allocatedBytes() - beforeBytes;
    return answer;
  }

  /** Notes how long updates ran. */
  void charge(long nanos) {
    redoNanos += nanos;
    workNanos += nanos;
  }

  void checkpointIfDue() {
    if (state.stop() == null && checkpointDue()) {
      takeCheckpoint();
    }
  }

  /** Null if it has room for a new update. */
  Answer.@Nullable Refused refusalOf(RecordedUpdate update) {
    Answer.Refused refusal = refusal(1);
    if (swells || !TOO_LARGE.equals(refusal)) {
      overfullAtBytes = 0;
      return refusal;
    }
    overfullAtBytes = overfullAtBytes == 0 ? state.checkpointBytes() : overfullAtBytes;
    boolean inReserve = state.checkpointBytes() < overfullAtBytes + RESERVE_BYTES && !overfull(2);
    return inReserve && update.argumentsLength() <= SMALL_UPDATE_BYTES ? null : refusal;
  }

  /** Null unless it has grown to so many times what any confirmed state may be. */
  Answer.@Nullable Refused refusal(int times) {
    if (failedAt != 0 && !keepsHalves && overfull(1)) {
      keepsHalves = true;
      takeCheckpoint();
    }
    // A later update may have mended what could not be saved.
    if (overfull(times) && failedAt != 0 && updates > failedAt) {
      takeCheckpoint();
    }
    return !overfull(times) ? null : failedAt == 0 ? TOO_LARGE : UNSAVABLE;
  }

  /** How long all its updates have run. */
  long workNanos() {
    return workNanos;
  }

  /** The state as any host could load it, or null if it cannot be saved. */
  byte @Nullable [] encode() {
    return keepsHalves || failedAt != 0 ? null : state.encode();
  }

  long weightBytes() {
    return (long) HEAP_BYTES_A_STATE_BYTE * state.checkpointBytes()
        + heldBytes
        + (failedAt == 0 ? 0 : allocatedBytes);
  }

  private boolean overfull(int times) {
    long bytes = state.checkpointBytes() + (failedAt == 0 ? 0 : heldBytes);
    return bytes > (long) times * Limits.STATE_BYTES
        || (failedAt != 0 && redoNanos > times * MOST_REDO_NANOS);
  }

  private void takeCheckpoint() {
    int beforeBytes = state.checkpointBytes();
    if (state.takeCheckpoint(keepsHalves)) {
      swells |= state.checkpointBytes() - beforeBytes > 2 * heldBytes + RESERVE_BYTES;
      updates = 0;
      heldBytes = 0;
      redoNanos = 0;
      allocatedBytes = 0;
    }
    failedAt = updates;
  }

  private boolean checkpointDue() {
    int stateBytes = state.checkpointBytes();
    return updates > 2L * failedAt
        && (updates > LEAST_UPDATES + stateBytes / STATE_BYTES_AN_UPDATE
            || heldBytes > Math.max(LEAST_HELD_BYTES, stateBytes / 2)
            || allocatedBytes > UNWEIGHED_BYTES + 2L * stateBytes + 2 * heldBytes
            || (overfullAtBytes != 0 && Math.max(heldBytes, allocatedBytes) > RESERVE_BYTES)
            || redoNanos > LEAST_REDO_NANOS + (long) REDO_NANOS_A_STATE_BYTE * stateBytes);
  }
}
