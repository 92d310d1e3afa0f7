package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.NewerArgument;
import dev.tern.api.spi.Output;
import java.util.Arrays;
import java.util.List;

/**
 * One field of a struct, and the header that goes before its value.
 *
 * @param storedName the name that it was first deployed under
 * @param tag 24 bits of the stored name's hash, then the first byte of the type's signature
 * @param typeArguments the rest of the signature, which is empty for most types
 * @param migratedTo empty, unless it is no longer declared, and these fields are computed from it
 */
public record Field(
    String owner,
    String name,
    String storedName,
    Shape shape,
    int tag,
    byte[] typeArguments,
    String migratedTo) {

  /**
   * Says of a struct in a call that its caller left out the optional fields which it lacks, as JSON
   * may. No Java field has this name, and the compiler lets none have its id.
   */
  public static final Field LEFT_OUT = of("", "(left out)", Shape.Primitive.BOOLEAN);

  public static Field of(String owner, String name, Shape shape) {
    return of(owner, name, name, shape);
  }

  public static Field of(String owner, String name, String storedName, Shape shape) {
    byte[] signature = Signatures.write(shape, new Output()).toBytes();
    int tag = idOf(storedName) << 8 | signature[0];
    return new Field(
        owner,
        name,
        storedName,
        shape,
        tag,
        Arrays.copyOfRange(signature, 1, signature.length),
        "");
  }

  public Field migratingTo(String storedNames) {
    return new Field(owner, name, storedName, shape, tag, typeArguments, storedNames);
  }

  public boolean isMigrated() {
    return !migratedTo.isEmpty();
  }

  /** The stored names of the fields that are computed from it. */
  public List<String> targets() {
    return isMigrated() ? List.of(migratedTo.split(",")) : List.of();
  }

  /**
   * Code that the last release generated calls this, and {@code tern check} still loads such code.
   */
  public Field startingAs(String unusedDigest) {
    return this;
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

  /** Whether a call may {@linkplain #LEFT_OUT leave it out}. */
  public boolean isOptional() {
    return shape instanceof Shape.OrNull || shape instanceof Shape.OptionalOf;
  }

  public void writeHeader(Output out) {
    out.writeInt(tag);
    for (byte code : typeArguments) {
      out.writeByte(code);
    }
  }

  /**
   * Reads the header that follows {@code storedTag}, and returns where to read the value from. That
   * is the same input, unless numbers were stored in another width and have been converted.
   *
   * @throws Malformed if the field's type has changed in any other way
   */
  public Input open(int storedTag, Input in) {
    int start = in.position();
    boolean same = storedTag == tag;
    for (int i = 0; same && i < typeArguments.length; i++) {
      same = in.readByte() == typeArguments[i];
    }
    return same ? in : convert(storedTag, start, in);
  }

  private Input convert(int storedTag, int start, Input in) {
    Input rest = new Input(in.array(), start, in.position() - start + in.remaining());
    Shape stored = Signatures.read(storedTag & 0xFF, rest, 0);
    if (Migrations.isMark(storedTag)) {
      throw new NewerArgument(
          "a later build has migrated %s.%s, or dropped it; upgrade this one"
              .formatted(owner, name));
    }
    if (!Widening.convertible(stored, shape)) {
      throw new Malformed(changedType(stored, "; restore its type, or give it a new name"));
    }
    Output converted = new Output();
    try {
      Widening.convert(stored, shape, rest, converted);
    } catch (ArithmeticException e) {
      throw new NewerArgument(
          changedType(stored, ", and " + e.getMessage() + "; restore the wider type"));
    }
    in.skip(rest.position() - in.position());
    Input value = new Input(converted.array(), 0, converted.size());
    value.setUnknownFields(UnknownFields.keptWith(in));
    value.setSharing(in.sharing());
    value.setAddedValues(in.addedValues());
    return value;
  }

  private String changedType(Shape stored, String ending) {
    return "%s.%s was written as %s but is now %s%s"
        .formatted(owner, name, stored.describe(), shape.describe(), ending);
  }
}
