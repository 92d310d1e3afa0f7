package dev.tern.core.schema;

import dev.tern.api.spi.ActorMethod.Parameter;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes or reads the shapes of one schema. A struct is spelled out where it first occurs, and is a
 * number after that, since it may lead back to itself.
 */
final class ShapeTable {
  /** Starts the stored name of a parameter that was added. No name in Java has it. */
  private static final String ADDED = "+";

  private enum Kind {
    PRIMITIVE,
    SCALAR,
    BOXED,
    ARRAY,
    ENUM,
    STRUCT,
    LIST,
    SET,
    MAP,
    OPTIONAL,
    DEQUE,
    SORTED_SET,
    SORTED_MAP,
    NULLABLE
  }

  /** Generated code makes a new {@link Shape.Struct} each time, but always of the same fields. */
  record StructKey(String name, List<Field> fields, List<String> dropped) {
    StructKey(Shape.Struct struct) {
      this(struct.name(), struct.readableFields(), struct.dropped());
    }
  }

  /** Goes before the name of a class within an actor. Schemas of earlier releases lack it. */
  private static final String CLASS = "class ";

  private static final String SEALED = "sealed ";
  private static final String MIGRATED_TO = ">";

  private final Map<StructKey, Integer> written = new HashMap<>();
  private final List<Shape.Struct> read = new ArrayList<>();

  private final TypeQualifiers marks;

  /** Whether it has the present names and {@code @Nullable}, on which no stored byte depends. */
  private final boolean forClients;

  ShapeTable(TypeQualifiers marks) {
    this(marks, false);
  }

  private ShapeTable(TypeQualifiers marks, boolean forClients) {
    this.marks = marks;
    this.forClients = forClients;
  }

  static ShapeTable asClientsSee() {
    return new ShapeTable(TypeQualifiers.ALL, true);
  }

  void writeParameters(List<Parameter> parameters, Output out) {
    out.writeList(
        parameters,
        (it, _) -> write(it.shape(), out.writeString((it.added() ? ADDED : "") + it.name())));
  }

  List<Parameter> readParameters(Input in) {
    return in.readList(
        _ -> {
          String name = in.readString();
          return new Parameter(name.replace(ADDED, ""), read(in), name.startsWith(ADDED));
        });
  }

  void write(Shape shape, Output out) {
    boolean marked = marks.ofCollections() && shape.isRestricted();
    switch (shape) {
      case Shape.Primitive it -> begin(Kind.PRIMITIVE, out).writeByte(it.ordinal());
      case Shape.Scalar it -> begin(Kind.SCALAR, out).writeByte(it.ordinal());
      case Shape.Boxed it -> begin(Kind.BOXED, out).writeByte(it.primitive().ordinal());
      case Shape.ArrayOf it -> begin(Kind.ARRAY, out).writeByte(it.element().ordinal());
      case Shape.EnumOf it -> {
        writeNames(
            forClients ? it.constants() : it.storedNames(),
            begin(Kind.ENUM, out).writeString(it.name()));
        writeNames(it.dropped(), out);
      }
      case Shape.Struct it when it.isUnion() -> writeStruct(it, SEALED, begin(Kind.STRUCT, out));
      case Shape.Struct it ->
          writeStruct(
              it,
              it.isClass() && marks != TypeQualifiers.NONE ? CLASS : "",
              begin(Kind.STRUCT, out));
      case Shape.ListOf it -> write(it.element(), begin(marked ? Kind.DEQUE : Kind.LIST, out));
      case Shape.SetOf it -> write(it.element(), begin(marked ? Kind.SORTED_SET : Kind.SET, out));
      case Shape.MapOf it -> {
        write(it.key(), begin(marked ? Kind.SORTED_MAP : Kind.MAP, out));
        write(it.value(), out);
      }
      case Shape.OptionalOf it -> write(it.value(), begin(Kind.OPTIONAL, out));
      case Shape.OrNull it -> write(it.value(), forClients ? begin(Kind.NULLABLE, out) : out);
    }
  }

  void writeActor(Shape.Struct state, Output out) {
    writeStruct(state, "", out);
  }

  private void writeStruct(Shape.Struct struct, String prefix, Output out) {
    Integer earlier = written.putIfAbsent(new StructKey(struct), written.size());
    out.writeVarLong(earlier == null ? written.size() - 1 : earlier);
    if (earlier == null) {
      writeNames(struct.dropped(), out.writeString(prefix + struct.name()));
      List<Field> fields = forClients ? struct.fields().get() : struct.readableFields();
      out.writeList(
          fields.stream().sorted(Comparator.comparing(Field::storedName)).toList(),
          (field, _) -> writeField(field, out));
    }
  }

  private void writeField(Field field, Output out) {
    String suffix = field.isMigrated() ? MIGRATED_TO + field.migratedTo() : "";
    write(field.shape(), out.writeString(forClients ? field.name() : field.storedName() + suffix));
    if (marks == TypeQualifiers.INITIAL_VALUES) {
      out.writeString("");
    }
  }

  private Field readField(String owner, Input in) {
    String[] names = in.readString().split(MIGRATED_TO, 2);
    Field field = Field.of(owner, names[0], read(in)).migratingTo(names.length > 1 ? names[1] : "");
    if (marks == TypeQualifiers.INITIAL_VALUES) {
      in.readString();
    }
    return field;
  }

  Shape read(Input in) {
    Kind kind = in.readEnum(Kind.values());
    return switch (kind) {
      case PRIMITIVE -> in.readEnum(Shape.Primitive.values());
      case SCALAR -> in.readEnum(Shape.Scalar.values());
      case BOXED -> new Shape.Boxed(in.readEnum(Shape.Primitive.values()));
      case ARRAY -> new Shape.ArrayOf(in.readEnum(Shape.Primitive.values()));
      case ENUM -> {
        String name = in.readString();
        List<String> constants = in.readList(Input::readString);
        yield new Shape.EnumOf(name, constants, constants, in.readList(Input::readString));
      }
      case STRUCT -> readStruct(in);
      case LIST, DEQUE -> new Shape.ListOf(read(in), kind == Kind.DEQUE);
      case SET, SORTED_SET -> new Shape.SetOf(read(in), kind == Kind.SORTED_SET);
      case MAP, SORTED_MAP -> new Shape.MapOf(read(in), read(in), kind == Kind.SORTED_MAP);
      case OPTIONAL -> new Shape.OptionalOf(read(in));
      case NULLABLE -> new Shape.OrNull(read(in));
    };
  }

  Shape.Struct readStruct(Input in) {
    int number = in.readVarInt();
    if (number > read.size()) {
      throw new Malformed("a schema refers to a struct that it has not described");
    }
    if (number == read.size()) {
      String spelled = in.readString();
      boolean isClass = spelled.startsWith(CLASS);
      String name = spelled.substring(spelled.indexOf(' ') + 1);
      List<Field> fields = new ArrayList<>();
      read.add(
          new Shape.Struct(
              name,
              () -> fields,
              in.readList(Input::readString),
              isClass,
              spelled.startsWith(SEALED),
              null));
      fields.addAll(in.readList(_ -> readField(name, in)));
    }
    return read.get(number);
  }

  private static Output begin(Kind kind, Output out) {
    return out.writeByte(kind.ordinal());
  }

  private static void writeNames(List<String> names, Output out) {
    out.writeList(names.stream().sorted().toList(), (name, _) -> out.writeString(name));
  }
}
