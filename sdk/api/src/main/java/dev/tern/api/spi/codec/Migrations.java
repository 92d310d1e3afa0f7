package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The bytes of {@link dev.tern.api.MigratedFrom}. A mark is written in place of each old field. A
 * build that still declares that field cannot read the mark, so it never works on a stale value.
 */
public final class Migrations {
  private Migrations() {}

  public static boolean isMark(int tag) {
    return (tag & 0xFF) == Signatures.MIGRATED;
  }

  public static void writeMark(Field old, Output out) {
    writeMark(Field.idIn(old.tag()), out);
  }

  static void writeMark(int id, Output out) {
    out.writeInt(id << 8 | Signatures.MIGRATED);
  }

  /** What a list of dropped names has beside that of a field which was migrated first. */
  public static String noteOn(String dropped) {
    return dropped + " (migrated)";
  }

  /** What it has beside one whose values are given up. */
  public static String discardNoteOn(String dropped) {
    return dropped + " (discarded)";
  }

  /** What an old field is called when an operator is told of it. */
  public static String nameOf(Field old) {
    return old.owner() + "." + old.storedName();
  }

  /** The names of the old fields that a value of this shape may have, at any depth. */
  public static Set<String> within(Shape shape) {
    Set<Field> met = Collections.newSetFromMap(new IdentityHashMap<>());
    collect(shape, met);
    return met.stream()
        .filter(Field::isMigrated)
        .map(Migrations::nameOf)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The names of those that a state still needs. It runs none of the actor's code. */
  public static Set<String> dueIn(Shape.Struct shape, byte[] state) {
    Set<String> due = new TreeSet<>();
    if (state.length > 0) {
      walk(shape, shape, new Input(state), 0, due);
    }
    return due;
  }

  private static void collect(Shape shape, Set<Field> met) {
    if (shape.bare() instanceof Shape.Struct struct) {
      for (Field field : struct.readableFields()) {
        if (met.add(field)) {
          collect(field.shape(), met);
        }
      }
    }
    shape.arguments().forEach(it -> collect(it, met));
  }

  private static void walk(Shape stored, Shape declared, Input in, int depth, Set<String> due) {
    if (!stored.sameKind(declared) || !stored.holdsStruct()) {
      Signatures.skip(stored, in, depth);
    } else if (declared.bare() instanceof Shape.Struct struct) {
      walkFields(struct, in, depth, due);
    } else {
      for (int left = Sizes.read(in); left > 0; left--) {
        for (int i = 0; i < stored.arguments().size(); i++) {
          walk(stored.arguments().get(i), declared.arguments().get(i), in, depth, due);
        }
      }
    }
  }

  private static void walkFields(Shape.Struct struct, Input in, int depth, Set<String> due) {
    List<Field> fields = struct.readableFields();
    int count = Structs.begin(in, depth);
    List<String> stored = new ArrayList<>();
    for (int left = count; left > 0; left--) {
      int tag = in.readInt();
      Shape declared = Shape.Primitive.VOID;
      for (Field field : fields) {
        if (Field.idIn(field.tag()) == Field.idIn(tag)) {
          declared = field.shape();
          stored.add(field.storedName());
        }
      }
      walk(Signatures.read(tag & 0xFF, in, 0), declared, in, depth + 1, due);
    }
    if (count == Sizes.NULL || struct.isUnion()) {
      return;
    }
    // What it lacks is read with the value that it was added with, which may be or hold an old
    // field.
    for (Field field : fields) {
      if (!stored.containsAll(field.targets())) {
        due.add(nameOf(field));
      } else if (!field.isMigrated() && !stored.contains(field.storedName())) {
        due.addAll(within(field.shape()));
      }
    }
  }
}
