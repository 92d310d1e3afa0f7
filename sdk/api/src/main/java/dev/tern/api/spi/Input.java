package dev.tern.api.spi;

import dev.tern.api.spi.codec.AddedValues;
import dev.tern.api.spi.codec.SharedReading;
import dev.tern.api.spi.codec.UnknownFields;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link Output} wrote. It trusts no length: input that ends early or claims more than
 * it holds throws {@link Malformed} before anything is allocated.
 */
public final class Input {
  private final byte[] bytes;
  private final int end;
  private int position;
  private @Nullable UnknownFields unknownFields;
  private @Nullable SharedReading sharing;
  private @Nullable AddedValues addedValues;
  private @Nullable IntSupplier detour;

  public Input(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public Input(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.end = offset + length;
  }

  /** The next byte, unsigned. */
  public int readByte() {
    return bytes[skip(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    return (int) Output.INT.get(bytes, skip(4));
  }

  public long readLong() {
    return (long) Output.LONG.get(bytes, skip(8));
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      byte next = bytes[skip(1)];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new Malformed("a number runs past ten bytes");
  }

  /** A variable-length number from 0 to {@link Integer#MAX_VALUE}. */
  public int readVarInt() {
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new Malformed("the number " + value + " is out of range");
    }
    return (int) value;
  }

  /** A count of things that follow, each of which takes at least one byte. */
  public int readCount() {
    int count = readVarInt();
    if (count > remaining()) {
      throw new Malformed("a count of " + count + " exceeds the " + remaining() + " bytes left");
    }
    return count;
  }

  public byte[] readRaw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(bytes, start, start + length);
  }

  public byte[] readBytes() {
    return readRaw(readCount());
  }

  /** As {@link #readBytes}, without the copy. */
  public Input readSlice() {
    int length = readCount();
    return new Input(bytes, skip(length), length);
  }

  public String readString() {
    int length = readCount();
    return new String(bytes, skip(length), length, StandardCharsets.UTF_8);
  }

  public <T> List<T> readList(Function<Input, T> reader) {
    List<T> items = new ArrayList<>();
    for (int left = readCount(); left > 0; left--) {
      items.add(reader.apply(this));
    }
    return items;
  }

  /** The constant whose ordinal the next byte holds. */
  public <E extends Enum<E>> E readEnum(E[] constants) {
    int ordinal = readByte();
    if (ordinal >= constants.length) {
      throw new Malformed("no constant is numbered " + ordinal);
    }
    return constants[ordinal];
  }

  /** Passes over {@code length} bytes, and returns where in {@link #array} they start. */
  public int skip(int length) {
    if (length < 0 || length > end - position) {
      throw new Malformed("the input ends early");
    }
    int start = position;
    position += length;
    return start;
  }

  /** Fails unless everything has been read. */
  public void expectEnd() {
    if (position != end) {
      throw new Malformed(remaining() + " bytes follow the last value");
    }
  }

  public int remaining() {
    return end - position;
  }

  public int position() {
    return position;
  }

  /**
   * A number that keeps changing while this is read, also by way of another buffer. Another thread
   * may ask, and may be told an old one.
   */
  public int progress() {
    return position + (detour instanceof IntSupplier it ? it.getAsInt() : 0);
  }

  /** Has the position in another buffer count as progress from now on. */
  public void setDetour(IntSupplier position) {
    detour = position;
  }

  public byte[] array() {
    return bytes;
  }

  /** What was passed over in the structs read so far, or null if this build knew every field. */
  public @Nullable UnknownFields unknownFields() {
    return unknownFields;
  }

  public void setUnknownFields(UnknownFields all) {
    unknownFields = all;
  }

  /**
   * What the fields that a state lacks are read as. Without it, the code's initial values stand.
   */
  public @Nullable AddedValues addedValues() {
    return addedValues;
  }

  public void setAddedValues(@Nullable AddedValues addedValues) {
    this.addedValues = addedValues;
  }

  /** Null unless a state that holds an object twice is being read. */
  public @Nullable SharedReading sharing() {
    return sharing;
  }

  public void setSharing(@Nullable SharedReading sharing) {
    this.sharing = sharing;
  }
}
