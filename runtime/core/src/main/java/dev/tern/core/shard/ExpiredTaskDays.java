package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.store.Store;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * The {@linkplain CallId#day days} of the tasks whose awaited outcomes a shard has deleted. Any id
 * of such a day may have been one of them, so one that has no outcome is in doubt. No clock need be
 * right for that. The days go wherever the shard's memories go, and are never taken back.
 *
 * @param bits one for each day
 * @param lossDay the latest on which a loss was accepted, or 0. That may have taken the log of any
 *     task which was called by one of that day or an earlier one.
 */
public record ExpiredTaskDays(BigInteger bits, int lossDay) {
  static final ExpiredTaskDays NONE = new ExpiredTaskDays(BigInteger.ZERO, 0);

  static final Answer DOUBT = AnswerCodec.DAY_FORGOTTEN;

  private static final long WEEK_MS = 1000 * StoredOutcome.LASTING_S;

  /** Another host's clock may have been ahead, and in the next day. */
  private static final long CLOCK_SLACK_MS = 3_600_000;

  /** Under which they travel among memories. No region has the id 0. */
  static final byte[] KEY = StoreKeys.memoryOfRegion(0);

  /** Whether tasks of a key's day have had their time. One that is yet to come must stay usable. */
  static boolean mayInclude(byte[] key, long wallMs) {
    return dayOf(key) > 0 && dayOf(key) < CallId.dayAt(wallMs - WEEK_MS);
  }

  /** Whether an entry is one of {@link ForgottenCalls#entries}. */
  public static boolean areIn(Store.Entry entry) {
    return Arrays.equals(entry.key(), KEY);
  }

  static ExpiredTaskDays read(Input in) {
    return new ExpiredTaskDays(new BigInteger(1, in.readBytes()), in.readVarInt());
  }

  byte[] toBytes() {
    return new Output().writeBytes(bits.toByteArray()).writeVarLong(lossDay).toBytes();
  }

  boolean include(byte[] key) {
    return bits.signum() != 0 && bits.testBit(dayOf(key));
  }

  /** Whether a loss may have taken the log of a task that was called by one of this day. */
  public boolean lostSince(int day) {
    return lossDay > 0 && day <= lossDay;
  }

  ExpiredTaskDays withLossAt(long wallMs) {
    return new ExpiredTaskDays(bits, Math.max(lossDay, CallId.dayAt(wallMs + CLOCK_SLACK_MS)));
  }

  ExpiredTaskDays withDayOf(byte[] key) {
    return new ExpiredTaskDays(bits.setBit(dayOf(key)), lossDay);
  }

  ExpiredTaskDays with(ExpiredTaskDays others) {
    return new ExpiredTaskDays(bits.or(others.bits), Math.max(lossDay, others.lossDay));
  }

  private static int dayOf(byte[] key) {
    if (StoreKeys.isMemoryOfRegion(key)) {
      return 0;
    }
    int start = StoreKeys.startOfCall(key);
    return CallId.read(new Input(key, start, key.length - start)).day();
  }
}
