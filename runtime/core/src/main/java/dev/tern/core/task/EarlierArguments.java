package dev.tern.core.task;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.TradePart;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Shape.Primitive;
import dev.tern.api.spi.codec.Sizes;
import dev.tern.core.schema.Catalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Rewrites arguments as a build of disk format 6 wrote them, if some fields were narrower then, or
 * a view that now keeps its order was sorted.
 */
final class EarlierArguments {
  /** Stands among the fields for each type of set or map. Its earlier form is {@link #SORTED}. */
  static final Shape IN_ORDER = new Shape.SetOf(Primitive.VOID, false);

  static final Shape SORTED = new Shape.SetOf(Primitive.VOID, true);

  private final Catalog catalog;
  private final Map<String, Shape> narrowed;
  private final Map<String, Shape> met = new LinkedHashMap<>();

  /** A field is named as in {@link #fieldsMet}. */
  EarlierArguments(Catalog catalog, Map<String, Shape> narrowed) {
    this.catalog = catalog;
    this.narrowed = narrowed;
  }

  /** The shape that each field so far has in this build. */
  Map<String, Shape> fieldsMet() {
    return met;
  }

  /** Throws {@link Malformed} if a number does not fit. */
  byte[] rewrite(ActorMethod method, byte[] arguments) {
    Input in = new Input(arguments);
    Output out = new Output();
    if (method.id() == TradePart.METHOD) {
      out.writeList(in.readList(TradePart::read), (part, _) -> rewrite(part).write(out));
    }
    method.parameters().stream().filter(it -> !it.added()).forEach(it -> copy(it.shape(), in, out));
    return out.writeRaw(in.readRaw(in.remaining())).toBytes();
  }

  private TradePart rewrite(TradePart part) {
    return catalog.type(part.type()) instanceof ActorType<?> type
            && type.method(part.method()) instanceof ActorMethod method
        ? new TradePart(part.type(), part.key(), part.method(), rewrite(method, part.arguments()))
        : part;
  }

  private void copy(Shape declared, Input in, Output out) {
    Shape shape = declared.bare();
    if (shape instanceof Primitive it) {
      out.writeRaw(in.readRaw(it.widthBytes()));
      return;
    }
    int size = Sizes.read(in);
    if (size != Sizes.NULL && shape instanceof Shape.Struct struct) {
      copyStruct(struct, size, in, out);
      return;
    }
    Sizes.write(size, out);
    if (size != Sizes.NULL) {
      copyContents(shape, size, in, out);
    }
  }

  private void copyContents(Shape shape, int size, Input in, Output out) {
    switch (shape) {
      case Shape.ArrayOf(Primitive it) -> out.writeRaw(in.readRaw(size * it.widthBytes()));
      case Shape.ListOf _, Shape.SetOf _, Shape.MapOf _, Shape.OptionalOf _ -> {
        List<byte[]> items = new ArrayList<>();
        for (int i = 0; i < size; i++) {
          Output item = new Output();
          shape.arguments().forEach(it -> copy(it, in, item));
          items.add(item.toBytes());
        }
        if (wasSorted(shape, items)) {
          items.sort(Arrays::compareUnsigned);
        }
        items.forEach(out::writeRaw);
      }
      default -> out.writeRaw(in.readRaw(size));
    }
  }

  private boolean wasSorted(Shape shape, List<byte[]> items) {
    if (items.size() < 2 || !(shape instanceof Shape.SetOf || shape instanceof Shape.MapOf)) {
      return false;
    }
    met.putIfAbsent(shape.describe(), IN_ORDER);
    return SORTED.equals(narrowed.get(shape.describe()));
  }

  /** What the struct does not declare is the mark of a dropped field, which that format lacks. */
  private void copyStruct(Shape.Struct struct, int size, Input in, Output out) {
    Output fields = new Output();
    int count = 0;
    for (int i = 0; i < size; i++) {
      int tag = in.readInt();
      Field field =
          struct.fields().get().stream()
              .filter(it -> Field.idIn(it.tag()) == Field.idIn(tag))
              .findAny()
              .orElse(null);
      if (field == null) {
        Field.skip(tag, in);
      } else {
        count++;
        copyField(field, tag, in, fields);
      }
    }
    Sizes.write(count, out);
    out.writeRaw(fields.array(), 0, fields.size());
  }

  private void copyField(Field field, int tag, Input in, Output out) {
    if (field.isMigrated()) {
      out.writeInt(tag);
      return;
    }
    String name = field.owner() + "." + field.storedName();
    met.putIfAbsent(name, field.shape());
    Field earlier =
        narrowed.get(name) instanceof Shape shape
            ? Field.of(field.owner(), field.name(), field.storedName(), shape)
            : field;
    earlier.writeHeader(out);
    copy(earlier.shape(), earlier.open(tag, in), out);
  }
}
