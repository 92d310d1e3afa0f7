package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * The outcomes that must outlast their term, as one pass over a shard's memories finds them. A
 * <em>hold</em> is a memory that names an idempotency key, for a task that may yet ask what became
 * of it. Its id sorts before that of any key, so a pass meets it first.
 */
public final class OutcomeHolds {
  private static final int ID_BYTES = 2 * Long.BYTES;

  private final Set<ByteBuffer> held = new HashSet<>(0);

  static CallId idOf(long number) {
    return new CallId(true, 0, number);
  }

  public static boolean isIdOfOne(CallId id) {
    return id.equals(idOf(id.sequence()));
  }

  /** It lasts until it is {@linkplain OutcomeStore#release released}, or for a week. */
  static StoredOutcome holdOn(CallId named, long nowS) {
    byte[] id = new Output().writeLong(named.client()).writeLong(named.sequence()).toBytes();
    return new StoredOutcome(nowS, 0, new Answer.Confirmed(0, id), 0, StoredOutcome.Term.LASTING);
  }

  /**
   * Takes note of a memory, if it is a hold. One that was released counts for the usual term, in
   * which an attempt that was held up may still arrive.
   */
  public void meet(byte[] key, StoredOutcome memory, long nowS) {
    if (memory.expired(nowS)
        || memory.method() != 0
        || !(memory.answer() instanceof Answer.Confirmed it)
        || !(it.result() instanceof byte[] id && id.length == ID_BYTES)) {
      return;
    }
    byte[] scope = Arrays.copyOf(key, StoreKeys.startOfCall(key));
    byte[] holds = new Output().writeRaw(scope).writeBoolean(true).writeLong(0).toBytes();
    if (Arrays.mismatch(holds, key) == holds.length) {
      Input in = new Input(id);
      Output outcome = new Output().writeRaw(scope);
      new CallId(true, in.readLong(), in.readLong()).write(outcome);
      held.add(ByteBuffer.wrap(outcome.toBytes()));
    }
  }

  public boolean hold(byte[] key) {
    return !held.isEmpty() && held.contains(ByteBuffer.wrap(key));
  }
}
