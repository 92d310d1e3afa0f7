package dev.tern.core.effects;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.RunStopped;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.PlainValues;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Sizes;
import dev.tern.api.spi.codec.Structs;
import dev.tern.core.CallId;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Tells whether a method would be given equal arguments, however they were spelled: with a field
 * left out or empty, a set or a map in any order, or a value that a constructor tidies.
 */
final class ArgumentDigest {
  private final ActorType<?> type;

  private ArgumentDigest(ActorType<?> type) {
    this.type = type;
  }

  static String of(ActorType<?> type, ActorMethod method, byte[] arguments) {
    CallId digest = CallId.digestOf(new ArgumentDigest(type).plainForm(method, arguments));
    return Long.toHexString(digest.client()) + Long.toHexString(digest.sequence());
  }

  private byte[] plainForm(ActorMethod method, byte[] arguments) {
    Input in = new Input(arguments);
    Output out = new Output();
    try {
      method.parameters().forEach(it -> copy(it.shape(), in, out, false, 0));
      return out.toBytes();
    } catch (RuntimeException | RunStopped | AssertionError | StackOverflowError | LinkageError e) {
      // The method will meet the same failure, and answer for it.
      return new Output().writeString("(unreadable)").writeRaw(arguments).toBytes();
    }
  }

  /** {@code isBuilt} says whether the value was written from an object, by this build. */
  private void copy(Shape shape, Input in, Output out, boolean isBuilt, int depth) {
    if (!(shape.bare() instanceof Shape.Primitive) && Sizes.skipNull(in)) {
      Sizes.write(Sizes.NULL, out);
      return;
    }
    switch (shape.bare()) {
      case Shape.Struct it when !isBuilt && !it.isUnion() -> {
        Output built = new Output();
        type.rewrite(it, in, built);
        copyFields(it, new Input(built.toBytes()), out, true, depth);
      }
      case Shape.Struct it -> copyFields(it, in, out, isBuilt, depth);
      case Shape.ListOf _, Shape.OptionalOf _ -> {
        int count = Sizes.read(in);
        Sizes.write(count, out);
        for (int i = 0; i < count; i++) {
          copy(shape.arguments().getFirst(), in, out, isBuilt, depth);
        }
      }
      case Shape.SetOf _, Shape.MapOf _ -> {
        Set<byte[]> sorted = new TreeSet<>(Arrays::compare);
        for (int left = Sizes.read(in); left > 0; left--) {
          Output entry = new Output();
          shape.arguments().forEach(part -> copy(part, in, entry, isBuilt, depth));
          sorted.add(entry.toBytes());
        }
        Sizes.write(sorted.size(), out);
        sorted.forEach(out::writeRaw);
      }
      default -> {
        int start = in.position();
        var _ = PlainValues.read(shape, in, depth);
        out.writeRaw(Arrays.copyOfRange(in.array(), start, in.position()));
      }
    }
  }

  private void copyFields(Shape.Struct struct, Input in, Output out, boolean isBuilt, int depth) {
    List<Field> fields = struct.fields().get();
    int count = Structs.begin(in, depth);
    Sizes.write(count, out);
    for (int i = 0; i < count; i++) {
      int tag = in.readInt();
      Field field =
          fields.stream()
              .filter(it -> Field.idIn(it.tag()) == Field.idIn(tag))
              .findAny()
              .orElse(null);
      if (field == null) {
        Field.skip(tag, in);
      } else {
        copy(field.shape(), field.open(tag, in), out.writeInt(field.tag()), isBuilt, depth + 1);
      }
    }
  }
}
