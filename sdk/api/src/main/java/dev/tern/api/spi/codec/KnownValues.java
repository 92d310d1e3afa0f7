package dev.tern.api.spi.codec;

import dev.tern.api.Dropped;
import dev.tern.api.spi.Input;
import java.util.List;

/** Tells whether a state holds anything of a later build. It runs none of the actor's code. */
public final class KnownValues {
  private KnownValues() {}

  /**
   * False if the state has a field, constant or variant that the shape neither has nor has dropped,
   * a wider number, or the mark of a migration that it lacks.
   */
  public static boolean cover(Shape.Struct shape, byte[] state) {
    return state.length == 0
        || shape.dropped().contains(Dropped.EVERYTHING)
        || cover(shape, new Input(state), 0);
  }

  private static boolean cover(Shape shape, Input in, int depth) {
    return switch (shape.bare()) {
      case Shape.Struct struct -> coverFields(struct, in, depth);
      case Shape.EnumOf it ->
          !(Codecs.STRING.read(in, depth) instanceof String name)
              || it.storedNames().contains(name)
              || it.dropped().contains(name);
      case Shape.ListOf _, Shape.SetOf _, Shape.MapOf _, Shape.OptionalOf _ ->
          coverEach(shape.arguments(), in, depth);
      default -> {
        Signatures.skip(shape, in, depth);
        yield true;
      }
    };
  }

  private static boolean coverEach(List<Shape> entry, Input in, int depth) {
    for (int left = Sizes.read(in); left > 0; left--) {
      for (Shape part : entry) {
        if (!cover(part, in, depth)) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean coverFields(Shape.Struct struct, Input in, int depth) {
    List<Field> fields = struct.readableFields();
    for (int left = Structs.begin(in, depth); left > 0; left--) {
      if (!coverField(fields, struct.dropped(), in, depth + 1)) {
        return false;
      }
    }
    return true;
  }

  private static boolean coverField(List<Field> fields, List<String> dropped, Input in, int depth) {
    int tag = in.readInt();
    for (Field field : fields) {
      if (Field.idIn(field.tag()) == Field.idIn(tag)) {
        if (Migrations.isMark(tag)) {
          return field.isMigrated();
        }
        Input signature = new Input(in.array(), in.position(), in.remaining());
        return widens(Signatures.read(tag & 0xFF, signature, 0), field.shape())
            && cover(field.shape(), field.open(tag, in), depth);
      }
    }
    Field.skip(tag, in);
    return tag == Links.FIELD.tag()
        || Migrations.isMark(tag)
        || dropped.stream().anyMatch(it -> Field.idOf(it) == Field.idIn(tag));
  }

  private static boolean widens(Shape stored, Shape declared) {
    if (stored instanceof Shape.Primitive from && declared instanceof Shape.Primitive to) {
      return Widening.widens(from, to);
    }
    boolean fits = stored.sameKind(declared);
    for (int i = 0; fits && i < stored.arguments().size(); i++) {
      fits = widens(stored.arguments().get(i), declared.arguments().get(i));
    }
    return fits;
  }
}
