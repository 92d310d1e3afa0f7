package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells, by a build's own shape alone, whether a state may hold a value in a field that the build
 * has dropped and not discarded. No actor held one at the drop, so such a state is an older one.
 */
public final class UnmovedValues {
  /** A string, a collection or an {@code Optional} of size 0. */
  private static final byte[] EMPTY = {1};

  private UnmovedValues() {}

  public static boolean mayBeIn(Shape.Struct shape, byte[] state) {
    return state.length > 0 && areIn(shape, new Input(state), 0);
  }

  private static boolean areIn(Shape shape, Input in, int depth) {
    if (!shape.holdsStruct()) {
      Signatures.skip(shape, in, depth);
      return false;
    }
    if (shape.bare() instanceof Shape.Struct struct) {
      return !Sizes.skipNull(in) && areInFields(struct, in, depth);
    }
    for (int left = Sizes.read(in); left > 0; left--) {
      if (shape.arguments().stream().anyMatch(part -> areIn(part, in, depth))) {
        return true;
      }
    }
    return false;
  }

  /** A state from before a field was added holds the value that it was added with. */
  private static boolean areInFields(Shape.Struct struct, Input in, int depth) {
    Set<Integer> unmet = droppedFieldsOf(struct);
    for (int left = Structs.begin(in, depth); left > 0; left--) {
      int tag = in.readInt();
      Field field =
          struct.fields().get().stream()
              .filter(it -> Field.idIn(it.tag()) == Field.idIn(tag))
              .findFirst()
              .orElse(null);
      if (field != null
          ? areIn(field.shape(), field.open(tag, in), depth + 1)
          : isValue(tag, in) && unmet.contains(Field.idIn(tag))) {
        return true;
      }
      unmet.remove(Field.idIn(tag));
    }
    return !unmet.isEmpty();
  }

  private static Set<Integer> droppedFieldsOf(Shape.Struct struct) {
    Set<Integer> ids = new HashSet<>();
    List<String> dropped = struct.isUnion() ? List.of() : struct.dropped();
    for (String name : dropped) {
      if (name.codePoints().allMatch(Character::isJavaIdentifierPart)
          && !dropped.contains(Migrations.discardNoteOn(name))
          && !dropped.contains(Migrations.noteOn(name))) {
        ids.add(Field.idOf(name));
      }
    }
    return ids;
  }

  /** Passes over the field. */
  private static boolean isValue(int tag, Input in) {
    Shape stored = Signatures.read(tag & 0xFF, in, 0);
    int start = in.position();
    Signatures.skip(stored, in, 0);
    byte[] value = Arrays.copyOfRange(in.array(), start, in.position());
    return !Arrays.equals(value, new byte[value.length])
        && (stored instanceof Shape.Primitive || !Arrays.equals(value, EMPTY));
  }
}
