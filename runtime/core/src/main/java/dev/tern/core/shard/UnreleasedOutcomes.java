package dev.tern.core.shard;

import dev.tern.core.call.AnswerCodec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The last few small outcomes that a shard has kept for tasks. Each is usually released within
 * milliseconds, and would then have to be read back from the store. It must be told of every write.
 */
final class UnreleasedOutcomes {
  static final int MOST = 4;
  static final int MOST_BYTES = 512;

  private record Kept(byte[] key, StoredOutcome outcome) {}

  /** Oldest first. */
  private Kept[] kept = {};

  void written(byte[] key, StoredOutcome outcome) {
    forget(key);
    if (outcome.term() == StoredOutcome.Term.AWAITED
        && key.length + AnswerCodec.payloadBytes(outcome.answer()) <= MOST_BYTES) {
      kept = Arrays.copyOfRange(kept, kept.length == MOST ? 1 : 0, kept.length + 1);
      kept[kept.length - 1] = new Kept(key, outcome);
    }
  }

  void forget(byte[] key) {
    if (find(key) != null) {
      Kept[] others = new Kept[kept.length - 1];
      int count = 0;
      for (Kept each : kept) {
        if (!Arrays.equals(each.key(), key)) {
          others[count++] = each;
        }
      }
      kept = others;
    }
  }

  /** What the key holds as of the open batch, or null if that is not known here. */
  @Nullable StoredOutcome find(byte[] key) {
    for (Kept each : kept) {
      if (Arrays.equals(each.key(), key)) {
        return each.outcome();
      }
    }
    return null;
  }
}
