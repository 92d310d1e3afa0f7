package dev.tern.core.state;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import org.jspecify.annotations.Nullable;

/**
 * What the store holds under one actor's key: a snapshot of the runtime's header and the actor's
 * state, then a tail of deltas appended to it. One read loads it, and a snapshot replaces the tail.
 *
 * @param tailLength how many deltas follow the snapshot
 */
public record StoredState(byte[] header, byte[] state, int tailLength, int tailBytes) {
  public static final byte[] NO_BYTES = {};

  /** Up to this size, a snapshot costs the store no more than a delta. */
  public static final int SMALL_BYTES = 160;

  /** Bounds the copying that a load does. */
  private static final int MAX_TAIL_LENGTH = 48;

  public static final StoredState ABSENT = unsaved(NO_BYTES);

  /** An image that the store does not hold, so that no delta may build on it. */
  public static StoredState unsaved(byte[] header) {
    return new StoredState(header, NO_BYTES, MAX_TAIL_LENGTH, 0);
  }

  /** The same, such that no delta may build on it. */
  public StoredState withFullTail() {
    return new StoredState(header, state, MAX_TAIL_LENGTH, tailBytes);
  }

  /** Folds a stored value. */
  public static StoredState load(byte[] value) {
    Input in = new Input(value);
    byte[] header = in.readBytes();
    byte[] state = in.readBytes();
    int tailBytes = in.remaining();
    int tailLength = 0;
    for (; in.remaining() > 0; tailLength++) {
      header = Delta.apply(header, in);
      Input change = in.readSlice();
      state = change.remaining() == 0 ? state : Delta.apply(state, change);
    }
    return new StoredState(header, state, tailLength, tailBytes);
  }

  /** The delta between two states, empty if they are one, or null if a snapshot would do better. */
  public static byte @Nullable [] change(byte[] from, byte[] to) {
    if (from == to) {
      return NO_BYTES;
    }
    return to.length <= SMALL_BYTES ? null : Delta.between(from, to, to.length / 2);
  }

  /**
   * Writes what takes the store from this image to the next: a delta to append if the image
   * returned has a tail, and otherwise a snapshot to put.
   *
   * @param change as {@link #change} gives it
   */
  public StoredState next(
      byte[] nextHeader, byte[] nextState, byte @Nullable [] change, Output out) {
    int wholeBytes = nextHeader.length + nextState.length;
    if (nextState.length <= SMALL_BYTES && nextHeader.length > SMALL_BYTES) {
      change = Delta.between(state, nextState, Integer.MAX_VALUE);
    }
    if (change != null && wholeBytes > SMALL_BYTES && tailLength < MAX_TAIL_LENGTH) {
      // A tail twice the snapshot's size keeps the writing per change, and the load, within a small
      // factor.
      int room = Math.min(wholeBytes * 3 / 4, 2 * wholeBytes - tailBytes) - change.length;
      byte[] headerChange = Delta.between(header, nextHeader, room);
      if (headerChange != null) {
        out.writeRaw(headerChange).writeBytes(change);
        return new StoredState(nextHeader, nextState, tailLength + 1, tailBytes + out.size());
      }
    }
    out.writeBytes(nextHeader).writeBytes(nextState);
    return new StoredState(nextHeader, nextState, 0, 0);
  }

  /** Reads the form in which an idle actor rests in memory. */
  public static StoredState read(Input in) {
    return new StoredState(in.readBytes(), in.readBytes(), in.readVarInt(), in.readVarInt());
  }

  public void write(Output out) {
    out.writeBytes(header).writeBytes(state).writeVarLong(tailLength).writeVarLong(tailBytes);
  }
}
