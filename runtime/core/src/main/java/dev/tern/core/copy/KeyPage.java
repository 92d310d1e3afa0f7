package dev.tern.core.copy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import dev.tern.core.Pooling;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.CallMessage;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one gateway pooled in one second, each with its number. In the store it is a row of
 * parts, one from each commit, in which a key takes about nine bytes.
 */
final class KeyPage {
  /** One pooled update. */
  record Entry(CallId number, long second, long fingerprint, int method, long bornMs) {
    /** Null unless the call is pooled. */
    static @Nullable Entry of(CallMessage.Call call) {
      return call.pooledKey() instanceof Pooling.Key key
          ? new Entry(
              call.id(), key.second(), fingerprintOf(key.id()), call.method(), call.bornMs())
          : null;
    }

    Pooling.Page page() {
      return new Pooling.Page(number.client(), second);
    }

    static Entry read(Input in) {
      return new Entry(
          CallId.read(in), in.readVarLong(), in.readLong(), in.readInt(), CallDates.read(in));
    }

    void write(Output out) {
      number.write(out);
      CallDates.write(bornMs, out.writeVarLong(second).writeLong(fingerprint).writeInt(method));
    }
  }

  private final Pooling.Page name;
  private final LongArrayList fingerprints = new LongArrayList();
  private final LongArrayList numbers = new LongArrayList();
  private final IntArrayList methods = new IntArrayList();
  private long highestNumber;
  private long bornMs;

  KeyPage(Pooling.Page name) {
    this.name = name;
  }

  /** A stream is random, and is hashed with its subject, so nobody can aim at another's key. */
  private static long fingerprintOf(CallId key) {
    return key.client() + HashCommon.murmurHash3(key.sequence());
  }

  long highestNumber() {
    return highestNumber;
  }

  /** The date of its latest call. */
  long bornMs() {
    return bornMs;
  }

  void add(Entry entry) {
    add(entry.number.sequence(), entry.fingerprint, entry.method);
    bornMs = Math.max(bornMs, entry.bornMs);
  }

  /** Null unless the key is here. */
  @Nullable Entry find(CallId key) {
    int at = fingerprints.indexOf(fingerprintOf(key));
    return at < 0
        ? null
        : new Entry(
            CallId.numbered(name.pool(), numbers.getLong(at)),
            name.second(),
            fingerprints.getLong(at),
            methods.getInt(at),
            bornMs);
  }

  /** Adds what a row holds. */
  KeyPage read(byte[] row) {
    for (Input in = new Input(row); in.remaining() > 0; ) {
      bornMs = Math.max(bornMs, CallDates.read(in));
      long number = Pooling.BELOW_NUMBERS;
      int method = 0;
      for (int left = in.readCount(); left > 0; left--) {
        long head = in.readVarLong();
        number += (head & 2) == 0 ? head >>> 2 : -(head >>> 2);
        method = (head & 1) == 0 ? method : in.readInt();
        add(number, in.readLong(), method);
      }
    }
    return this;
  }

  /** Writes it as one part. A key's head holds the step from the last number, and two flags. */
  Output write(Output out) {
    CallDates.write(bornMs, out).writeVarLong(numbers.size());
    long number = Pooling.BELOW_NUMBERS;
    int method = 0;
    for (int i = 0; i < numbers.size(); i++) {
      long step = numbers.getLong(i) - number;
      boolean newMethod = methods.getInt(i) != method;
      number += step;
      method = methods.getInt(i);
      out.writeVarLong(Math.abs(step) << 2 | (step < 0 ? 2 : 0) | (newMethod ? 1 : 0));
      (newMethod ? out.writeInt(method) : out).writeLong(fingerprints.getLong(i));
    }
    return out;
  }

  private void add(long number, long fingerprint, int method) {
    numbers.add(number);
    fingerprints.add(fingerprint);
    methods.add(method);
    highestNumber = Math.max(highestNumber, number);
  }
}
