package dev.tern.api.spi;

import dev.tern.api.spi.codec.SharedWriting;
import dev.tern.api.spi.codec.StateWriting;
import dev.tern.api.spi.codec.UnknownFields;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A growing buffer to encode into. Fixed-width numbers are big-endian, so they sort as keys. */
public final class Output {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private byte[] bytes;
  private int size;
  private @Nullable UnknownFields unknownFields;
  private @Nullable StateWriting stateWriting;
  private @Nullable SharedWriting sharing;

  public Output() {
    this(64);
  }

  public Output(int capacity) {
    bytes = new byte[capacity];
  }

  public Output writeByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public Output writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public Output writeInt(int value) {
    reserve(4);
    INT.set(bytes, size, value);
    size += 4;
    return this;
  }

  public Output writeLong(long value) {
    reserve(8);
    LONG.set(bytes, size, value);
    size += 8;
    return this;
  }

  /** Seven bits a byte: short for small values, ten bytes for negative ones. */
  public Output writeVarLong(long value) {
    reserve(10);
    while ((value & ~0x7FL) != 0) {
      bytes[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    bytes[size++] = (byte) value;
    return this;
  }

  /** Writes the bytes with no length. */
  public Output writeRaw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
    return this;
  }

  public Output writeRaw(byte[] source) {
    return writeRaw(source, 0, source.length);
  }

  /** Writes a length and then the bytes. */
  public Output writeBytes(byte[] source, int offset, int length) {
    return writeVarLong(length).writeRaw(source, offset, length);
  }

  public Output writeBytes(byte[] source) {
    return writeBytes(source, 0, source.length);
  }

  public Output writeString(String value) {
    return writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes a count and then each item. */
  public <T> Output writeList(Collection<T> items, BiConsumer<T, Output> writer) {
    writeVarLong(items.size());
    for (T item : items) {
      writer.accept(item, this);
    }
    return this;
  }

  /** Grows by {@code length} bytes for the caller to fill, and returns where they start. */
  public int extend(int length) {
    reserve(length);
    size += length;
    return size - length;
  }

  /** Overwrites four bytes already written, such as a length that was not known yet. */
  public void setInt(int position, int value) {
    INT.set(bytes, position, value);
  }

  public int size() {
    return size;
  }

  /** The backing array, valid up to {@link #size} and until the next write. */
  public byte[] array() {
    return bytes;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  /** Forgets all but the first {@code newSize} bytes. */
  public Output truncate(int newSize) {
    size = newSize;
    return this;
  }

  private void reserve(int more) {
    if (more > bytes.length - size) {
      grow(Math.addExact(size, more));
    }
  }

  /** With some room to spare, or the few bytes after a large array would double it. */
  private void grow(int needed) {
    bytes = Arrays.copyOf(bytes, Math.max(needed, Math.max(needed + needed / 8, bytes.length * 2)));
  }

  /** What to write along with the structs that it was read for, if anything. */
  public @Nullable UnknownFields unknownFields() {
    return unknownFields;
  }

  /** Null unless an actor's state is being written. */
  public @Nullable StateWriting stateWriting() {
    return stateWriting;
  }

  public void setStateWriting(@Nullable StateWriting stateWriting) {
    this.stateWriting = stateWriting;
  }

  /** Null unless a state that may hold an object twice is being written. */
  public @Nullable SharedWriting sharing() {
    return sharing;
  }

  public void setSharing(@Nullable SharedWriting sharing) {
    this.sharing = sharing;
  }

  /** Whether a record is written from its fields, and not as its accessors show it. */
  public boolean takesFields() {
    return stateWriting != null && stateWriting.takesFields();
  }

  public void setUnknownFields(@Nullable UnknownFields all) {
    unknownFields = all;
  }
}
