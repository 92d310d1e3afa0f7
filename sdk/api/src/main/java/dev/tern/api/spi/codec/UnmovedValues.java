package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds, by a build's own shape alone, a value in a field that the build has dropped as empty. No
 * actor held one when they were counted, so such a state is older than that, or the last build has
 * saved it since. It is filled once, and then only read, by any thread.
 */
public final class UnmovedValues {
  private final Shape.Struct state;

  /** For each struct, the names of its dropped ones, by their ids. */
  private final Map<List<Object>, Map<Integer, String>> byStruct = new HashMap<>();

  private final Set<Integer> ids = new HashSet<>();

  /** {@code sought} chooses among the dropped fields, by their owner and name. */
  public UnmovedValues(Shape.Struct state, BiPredicate<Shape.Struct, String> sought) {
    this.state = state;
    collect(state, sought);
  }

  /** The fields that it has dropped, and neither discarded nor migrated. */
  public static List<String> droppedAsEmptyBy(Shape.Struct struct) {
    List<String> dropped = struct.isUnion() ? List.of() : struct.dropped();
    return dropped.stream()
        .filter(name -> name.codePoints().allMatch(Character::isJavaIdentifierPart))
        .filter(name -> !dropped.contains(Migrations.discardNoteOn(name)))
        .filter(name -> !dropped.contains(Migrations.noteOn(name)))
        .filter(
            name -> struct.readableFields().stream().noneMatch(it -> it.storedName().equals(name)))
        .toList();
  }

  /** A state from before a field was added may: it holds the value that it was added with. */
  public static boolean mayBeIn(Shape.Struct shape, byte[] state) {
    return state.length > 0
        && new UnmovedValues(shape, (_, _) -> true).firstIn(shape, new Input(state), 0, true)
            != null;
  }

  /**
   * Throws {@link Malformed} if a state holds such a value.
   *
   * @param unread what loading it has passed over. Unless that has a value, it is not read again.
   */
  public void requireNoneIn(byte[] stored, UnknownFields unread) {
    if (!ids.isEmpty()
        && unread.hasValueUnder(ids)
        && firstIn(state, new Input(stored), 0, false) instanceof String name) {
      throw new Malformed(
          "%1$s was dropped as empty, and this actor holds a value there; keep @Dropped(\"%2$s\") and move that to a new field with @MigratedFrom, or give it up with @Dropped(discarded = \"%2$s\")"
              .formatted(name, name.substring(name.lastIndexOf('.') + 1)));
    }
  }

  /**
   * Passes over what is stored under a signature, and returns whether it is a value. Zero, false,
   * null and what is empty are none, and nor is a struct that has only those.
   */
  public static boolean isValue(Shape stored, Input in, int depth) {
    if (stored instanceof Shape.Primitive it) {
      return isNotZero(in, it.widthBytes());
    }
    if (Sizes.skipNull(in)) {
      return false;
    }
    return switch (stored) {
      case Shape.Boxed _ -> isNotZero(in, Sizes.read(in));
      case Shape.ArrayOf it -> isNotZero(in, Sizes.read(in) * it.element().widthBytes());
      case Shape.Scalar it -> isNotEmpty(ScalarCodecs.of(it).read(in, 0));
      case Shape.Struct _ -> hasValue(in, depth);
      default -> {
        int size = Sizes.read(ahead(in));
        Signatures.skip(stored, in, depth);
        yield size > 0;
      }
    };
  }

  /** The same for a field whose tag has been read. */
  static boolean isValue(int tag, Input in, int depth) {
    return isValue(Signatures.read(tag & 0xFF, in, 0), in, depth);
  }

  /** A struct that has only one other may be a sealed type, whose variant is a value. */
  private static boolean hasValue(Input in, int depth) {
    int count = Structs.begin(in, depth);
    boolean any = false;
    for (int left = count; left > 0; left--) {
      Shape stored = Signatures.read(in.readInt() & 0xFF, in, 0);
      any |= count == 1 && stored instanceof Shape.Struct && !Sizes.skipNull(ahead(in));
      any |= isValue(stored, in, depth + 1);
    }
    return any;
  }

  private static Input ahead(Input in) {
    return new Input(in.array(), in.position(), in.remaining());
  }

  private static boolean isNotZero(Input in, int lengthBytes) {
    return !Arrays.equals(in.readRaw(lengthBytes), new byte[lengthBytes]);
  }

  private static boolean isNotEmpty(@Nullable Object scalar) {
    return switch (scalar) {
      case null -> false;
      case String it -> !it.isEmpty();
      case BigDecimal it -> it.signum() != 0;
      case BigInteger it -> it.signum() != 0;
      case Duration it -> !it.isZero();
      default -> true;
    };
  }

  /** Generated code makes a new {@link Shape.Struct} each time, but always of the same fields. */
  private static List<Object> keyOf(Shape.Struct struct) {
    return List.of(struct.name(), struct.readableFields(), struct.dropped());
  }

  private void collect(Shape shape, BiPredicate<Shape.Struct, String> sought) {
    if (shape.bare() instanceof Shape.Struct struct && !byStruct.containsKey(keyOf(struct))) {
      Map<Integer, String> own = new HashMap<>();
      byStruct.put(keyOf(struct), own);
      droppedAsEmptyBy(struct).stream()
          .filter(name -> sought.test(struct, name))
          .forEach(name -> own.put(Field.idOf(name), struct.name() + "." + name));
      ids.addAll(own.keySet());
      struct.readableFields().forEach(it -> collect(it.shape(), sought));
    }
    shape.arguments().forEach(it -> collect(it, sought));
  }

  private @Nullable String firstIn(Shape shape, Input in, int depth, boolean orLacking) {
    if (!shape.holdsStruct()) {
      Signatures.skip(shape, in, depth);
      return null;
    }
    if (shape.bare() instanceof Shape.Struct struct) {
      return Sizes.skipNull(in) ? null : firstInFields(struct, in, depth, orLacking);
    }
    for (int left = Sizes.read(in); left > 0; left--) {
      for (Shape part : shape.arguments()) {
        if (firstIn(part, in, depth, orLacking) instanceof String name) {
          return name;
        }
      }
    }
    return null;
  }

  private @Nullable String firstInFields(
      Shape.Struct struct, Input in, int depth, boolean orLacking) {
    Map<Integer, String> unmet = new HashMap<>(byStruct.getOrDefault(keyOf(struct), Map.of()));
    for (int left = Structs.begin(in, depth); left > 0; left--) {
      int tag = in.readInt();
      String dropped = unmet.remove(Field.idIn(tag));
      Field field =
          struct.readableFields().stream()
              .filter(it -> Field.idIn(it.tag()) == Field.idIn(tag) && !Migrations.isMark(tag))
              .findFirst()
              .orElse(null);
      String found =
          field != null
              ? firstIn(field.shape(), field.open(tag, in), depth + 1, orLacking)
              : isValue(tag, in, depth + 1) ? dropped : null;
      if (found != null) {
        return found;
      }
    }
    return orLacking ? unmet.values().stream().findFirst().orElse(null) : null;
  }
}
