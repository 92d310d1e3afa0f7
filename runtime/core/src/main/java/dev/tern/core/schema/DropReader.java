package dev.tern.core.schema;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.codec.Codecs;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Migrations;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Sizes;
import dev.tern.api.spi.codec.Structs;
import dev.tern.api.spi.codec.UnmovedValues;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads a stored value by its recorded shape, and notes the names in it that a build lacks. */
record DropReader(IdentityHashMap<Field, FrozenValue> addedValues) {
  /** Passes over a value and returns whether it is one. {@code now} is null within a drop. */
  boolean read(Shape old, @Nullable Shape now, Input in, int depth, Set<String> held) {
    if (old instanceof Shape.Primitive
        || old instanceof Shape.Boxed
        || old instanceof Shape.ArrayOf
        || old instanceof Shape.Scalar) {
      return UnmovedValues.isValue(old, in, depth);
    }
    if (Sizes.skipNull(in)) {
      return false;
    }
    return switch (old) {
      case Shape.EnumOf _ -> {
        String constant = Codecs.STRING.read(in, 0);
        if (now instanceof Shape.EnumOf it && !it.constants().contains(constant)) {
          held.add(it.name() + "." + constant);
        }
        yield true;
      }
      case Shape.Struct it ->
          readStruct(it, now instanceof Shape.Struct same ? same : null, in, depth, held);
      default -> {
        int size = Sizes.read(in);
        for (int left = size; left > 0; left--) {
          for (int i = 0; i < old.arguments().size(); i++) {
            Shape part = now != null && now.sameKind(old) ? now.arguments().get(i) : null;
            read(old.arguments().get(i), part, in, depth, held);
          }
        }
        yield size > 0;
      }
    };
  }

  private boolean readStruct(
      Shape.Struct old, Shape.@Nullable Struct now, Input in, int depth, Set<String> held) {
    List<Field> lacking = new ArrayList<>(old.fields().get());
    // Within a drop, it must find whatever a load would.
    boolean any =
        now == null
            && UnmovedValues.isValue(
                old, new Input(in.array(), in.position(), in.remaining()), depth);
    for (int left = Structs.begin(in, depth); left > 0; left--) {
      int tag = in.readInt();
      Field field = withId(lacking, Field.idIn(tag));
      if (field == null || Migrations.isMark(tag)) {
        Field.skip(tag, in);
      } else {
        any |= readField(old, field, now, field.open(tag, in), depth, held);
      }
      lacking.removeIf(it -> Field.idIn(it.tag()) == Field.idIn(tag));
    }
    for (Field field : old.isUnion() ? List.<Field>of() : lacking) {
      any |= !field.isMigrated() && readLacking(old, field, now, depth, held);
    }
    return any;
  }

  private boolean readField(
      Shape.Struct owner,
      Field field,
      Shape.@Nullable Struct now,
      Input in,
      int depth,
      Set<String> held) {
    Field kept = now == null ? null : withId(now.fields().get(), Field.idIn(field.tag()));
    boolean isValue = read(field.shape(), kept == null ? null : kept.shape(), in, depth + 1, held);
    if (now != null && kept == null && (isValue || owner.isUnion())) {
      held.add(now.name() + "." + field.name());
    }
    return isValue;
  }

  /** It has the value that it was added with. One that is yet to be computed may be anything. */
  private boolean readLacking(
      Shape.Struct owner, Field field, Shape.@Nullable Struct now, int depth, Set<String> held) {
    boolean computed =
        owner.fields().get().stream().anyMatch(it -> it.targets().contains(field.name()));
    if (!computed && addedValues.get(field) instanceof FrozenValue value && value.isMade()) {
      Input in = new Input(value.field().toBytes());
      return readField(owner, field, now, field.open(in.readInt(), in), depth, held);
    }
    if (now != null && withId(now.fields().get(), Field.idIn(field.tag())) == null) {
      held.add(now.name() + "." + field.name());
    }
    return true;
  }

  private static @Nullable Field withId(List<Field> fields, int id) {
    return fields.stream().filter(it -> Field.idIn(it.tag()) == id).findFirst().orElse(null);
  }
}
