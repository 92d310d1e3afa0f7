package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.util.Arrays;

/**
 * One field of a struct, and the header that goes before its value.
 *
 * @param tag 24 bits of the name's hash, then the first byte of the type's signature
 * @param typeArguments the rest of the signature, which is empty for most types
 */
public record Field(String owner, String name, Shape shape, int tag, byte[] typeArguments) {

  public static Field of(String owner, String name, Shape shape) {
    byte[] signature = Signatures.write(shape, new Output()).toBytes();
    int tag = idOf(name) << 8 | signature[0];
    return new Field(owner, name, shape, tag, Arrays.copyOfRange(signature, 1, signature.length));
  }

  /** What stands for a field of this name. */
  public static int idOf(String name) {
    int hash = Names.hash(name);
    return (hash ^ hash >>> 24) & 0xFF_FFFF;
  }

  /** The id in a tag that was read. */
  public static int idIn(int tag) {
    return tag >>> 8;
  }

  /** Passes over a field that the reader does not know, whose tag has been read. */
  public static void skip(int tag, Input in) {
    Signatures.skip(Signatures.read(tag & 0xFF, in, 0), in, 0);
  }

  public void writeHeader(Output out) {
    out.writeInt(tag);
    for (byte code : typeArguments) {
      out.writeByte(code);
    }
  }

  /** Reads the header that follows {@code storedTag}, and fails if the field's type has changed. */
  public void readHeader(int storedTag, Input in) {
    int start = in.position();
    int available = in.remaining();
    boolean same = storedTag == tag;
    for (int i = 0; same && i < typeArguments.length; i++) {
      same = in.readByte() == typeArguments[i];
    }
    if (!same) {
      throw changedType(storedTag, new Input(in.array(), start, available));
    }
  }

  private Malformed changedType(int storedTag, Input signature) {
    Shape stored = Signatures.read(storedTag & 0xFF, signature, 0);
    return new Malformed(
        "%s.%s was written as %s but is now %s; restore its type, or give it a new name"
            .formatted(owner, name, stored.describe(), shape.describe()));
  }
}
