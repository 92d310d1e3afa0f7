package dev.tern.testkit.probe;

import dev.tern.api.Context;
import dev.tern.api.Rejected;
import dev.tern.core.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The state of both probes. */
final class Ledger {
  private final List<Long> log = new ArrayList<>();
  private byte[] padding = new byte[0];
  private long draws;

  /** It is never read; it only has to be saved. */
  @SuppressWarnings("unused")
  private byte[] ballast = new byte[0];

  Sight append(Context context, long tag, int paddingBytes) {
    log.add(tag);
    draws = 31 * draws + context.random().nextLong() + context.now().toEpochMilli();
    if (paddingBytes > 0) {
      padding = Arrays.copyOf(padding, paddingBytes);
    }
    if (padding.length > 0) {
      padding[context.random().nextInt(padding.length)] += (byte) tag;
    }
    return sight();
  }

  Sight appendTooMuch(Context context, long tag) {
    ballast = new byte[Limits.STATE_BYTES];
    return append(context, tag, 0);
  }

  void requireEven() {
    if (log.size() % 2 != 0) {
      throw new Rejected("the log's length is odd");
    }
  }

  Sight appendAndThrow(Context context, long tag) {
    append(context, tag, 0);
    throw tag % 2 == 0
        ? new Rejected("declined after a change")
        : new IllegalStateException("failed after a change");
  }

  Sight sight() {
    return new Sight(List.copyOf(log), 31 * draws + Arrays.hashCode(padding));
  }
}
