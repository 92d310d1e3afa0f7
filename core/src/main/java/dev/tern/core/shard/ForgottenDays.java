package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import dev.tern.core.store.Store;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;

/**
 * The {@linkplain CallId#day days} of the tasks whose awaited outcomes a shard has deleted. Any id
 * of such a day may have been one of them, so one that has no outcome is in doubt. No clock need be
 * right for that. The days go wherever the shard's memories go, and are never taken back.
 *
 * @param bits one for each day
 */
public record ForgottenDays(BigInteger bits) {
  static final ForgottenDays NONE = new ForgottenDays(BigInteger.ZERO);

  static final Answer DOUBT =
      new Answer.InDoubt(
          "this update is of a task that began over a week ago, and its outcome may be forgotten");

  private static final long WEEK_MS = 1000 * Memory.LASTING_S;

  /** Under which they travel among memories. No region has the id 0. */
  private static final byte[] KEY = Keys.memoryOfRegion(0);

  /** Whether tasks of a key's day have had their time. One that is yet to come must stay usable. */
  static boolean mayInclude(byte[] key, long wallMs) {
    return dayOf(key) > 0 && dayOf(key) < CallId.dayAt(wallMs - WEEK_MS);
  }

  /** Whether an entry is one of {@link #entries}. */
  public static boolean areIn(Store.Entry entry) {
    return Arrays.equals(entry.key(), KEY);
  }

  static ForgottenDays of(Store.Entry entry) {
    return read(new Input(entry.value()));
  }

  static ForgottenDays read(Input in) {
    return new ForgottenDays(new BigInteger(1, in.readBytes()));
  }

  byte[] toBytes() {
    return new Output().writeBytes(bits.toByteArray()).toBytes();
  }

  /** What to send along with the last of the memories that another shard takes over. */
  public List<Store.Entry> entries() {
    return bits.signum() == 0 ? List.of() : List.of(new Store.Entry(KEY, toBytes()));
  }

  boolean include(byte[] key) {
    return bits.signum() != 0 && bits.testBit(dayOf(key));
  }

  ForgottenDays withDayOf(byte[] key) {
    return new ForgottenDays(bits.setBit(dayOf(key)));
  }

  ForgottenDays with(ForgottenDays others) {
    return new ForgottenDays(bits.or(others.bits));
  }

  private static int dayOf(byte[] key) {
    if (Keys.isMemoryOfRegion(key)) {
      return 0;
    }
    int start = Keys.startOfCall(key);
    return CallId.read(new Input(key, start, key.length - start)).day();
  }
}
