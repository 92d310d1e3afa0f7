package dev.tern.core;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An actor's type and key, held as the bytes that name it on wire and disk. */
public final class ActorId {
  private static final int TYPE_BYTES = 4;

  private final byte[] bytes;
  private final int hash;
  private final int type;

  private ActorId(byte[] bytes) {
    this.bytes = bytes;
    this.type = new Input(bytes).readInt();
    long mixed = 0xCBF29CE484222325L;
    for (byte b : bytes) {
      mixed = (mixed ^ (b & 0xFF)) * 0x100000001B3L;
    }
    this.hash = (int) CallId.mix(mixed);
  }

  public static ActorId of(int type, String key) {
    byte[] text = key.getBytes(StandardCharsets.UTF_8);
    return new ActorId(new Output(TYPE_BYTES + text.length).writeInt(type).writeRaw(text).array());
  }

  /** A key that names the region where its actor is born. */
  public static String mintKey(int region, RandomGenerator random) {
    return "~"
        + region
        + "~"
        + HexFormat.of().toHexDigits(random.nextLong())
        + HexFormat.of().toHexDigits(random.nextInt());
  }

  public static ActorId read(Input in) {
    byte[] bytes = in.readBytes();
    if (bytes.length < TYPE_BYTES) {
      throw new Malformed("an actor id has no type");
    }
    return new ActorId(bytes);
  }

  public void write(Output out) {
    out.writeBytes(bytes);
  }

  public int type() {
    return type;
  }

  public String key() {
    return new String(bytes, TYPE_BYTES, keyBytes(), StandardCharsets.UTF_8);
  }

  /** Whether {@link #key} tells this id from all others, which one read from a client may fail. */
  public boolean keyIsText() {
    for (int i = TYPE_BYTES; i < bytes.length; i++) {
      if (bytes[i] < 0) {
        return Utf8.decode(bytes, TYPE_BYTES, keyBytes()) != null;
      }
    }
    return true;
  }

  public int keyBytes() {
    return bytes.length - TYPE_BYTES;
  }

  /** The region that a minted key names, or 0 for a plain name. */
  public int birthRegion() {
    if (keyBytes() < 3 || bytes[TYPE_BYTES] != '~') {
      return 0;
    }
    int region = 0;
    for (int i = TYPE_BYTES + 1; i < bytes.length && region < 1_000_000; i++) {
      if (bytes[i] < '0' || bytes[i] > '9') {
        return bytes[i] == '~' ? region : 0;
      }
      region = region * 10 + bytes[i] - '0';
    }
    return 0;
  }

  /** Part of the disk format: the hash behind it may never change. */
  public int shard() {
    return (hash >>> 16) % Limits.SHARDS;
  }

  /** Stands for the actor where its key must not be shown. */
  public long digest() {
    return CallId.digestOf(bytes).sequence();
  }

  /** The type and key together. Callers must not change the array. */
  public byte[] bytes() {
    return bytes;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ActorId that && hash == that.hash && Arrays.equals(bytes, that.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return Integer.toHexString(type()) + "/" + key();
  }
}
