package dev.tern.core.task;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.codec.ScalarCodecs;
import dev.tern.api.spi.codec.Shape.Scalar;
import dev.tern.core.task.WorkResults.Tag;
import java.lang.classfile.Signature;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what {@link WorkResults} wrote, in this build or another, as this loader's classes. */
record WorkResultReader(ClassLoader loader) {
  /** Throws {@link Malformed} if those classes cannot take the value as it was logged. */
  @Nullable Object read(byte[] bytes) {
    return read(bytes, Object.class.descriptorString());
  }

  /** The same, for a value whose type in this build has that signature. */
  @Nullable Object read(byte[] bytes, String signature) {
    try {
      return read(bytes, DeclaredType.of(Signature.parseFrom(signature), loader));
    } catch (ReflectiveOperationException
        | IllegalArgumentException
        | ClassCastException
        | LinkageError e) {
      throw new Malformed(
          "the result of blocking work does not fit this build: "
              + (e.getCause() == null ? e : e.getCause()));
    }
  }

  private @Nullable Object read(byte[] bytes, DeclaredType type)
      throws ReflectiveOperationException {
    Input in = new Input(bytes);
    Object value =
        switch (in.readEnum(Tag.ALL)) {
          case NULL -> null;
          case BOOLEAN -> in.readBoolean();
          case BYTE -> (byte) in.readInt();
          case SHORT -> (short) in.readInt();
          case CHAR -> (char) in.readInt();
          case INT -> in.readInt();
          case LONG -> in.readLong();
          case FLOAT -> Float.intBitsToFloat(in.readInt());
          case DOUBLE -> Double.longBitsToDouble(in.readLong());
          case STRING -> in.readString();
          case CHARS -> readChars(in);
          case BYTES -> in.readBytes();
          case SCALAR -> ScalarCodecs.of(Scalar.valueOf(in.readString())).read(in, 0);
          case ENUM -> readConstant(in, type);
          case OPTIONAL -> Optional.ofNullable(read(in.readBytes(), type.argument(0)));
          case LIST -> readParts(in, type, new ArrayList<>());
          case SET -> readParts(in, type, in.readEnum(KeyOrder.ALL).newSet());
          case MAP -> readMap(in, type);
          case ARRAY -> readArray(in, type);
          case RECORD -> readRecord(in, type);
          case THROWN, UNLOGGED -> throw new Malformed("the log holds no result");
        };
    return type.fit(value);
  }

  private static String readChars(Input in) {
    StringBuilder text = new StringBuilder();
    while (in.remaining() > 0) {
      text.append((char) in.readVarInt());
    }
    return text.toString();
  }

  private Object readConstant(Input in, DeclaredType declared) throws ClassNotFoundException {
    String logged = in.readString();
    Class<?> type = declared.raw().isEnum() ? declared.raw() : load(logged);
    String name = in.readString();
    return Stream.ofNullable(type.getEnumConstants())
        .flatMap(Arrays::stream)
        .filter(it -> ((Enum<?>) it).name().equals(name))
        .findAny()
        .orElseThrow(() -> new Malformed(type.getName() + " has no constant " + name));
  }

  private <C extends Collection<@Nullable Object>> C readParts(Input in, DeclaredType type, C parts)
      throws ReflectiveOperationException {
    while (in.remaining() > 0) {
      parts.add(read(in.readBytes(), type.argument(0)));
    }
    return parts;
  }

  private Map<?, ?> readMap(Input in, DeclaredType type) throws ReflectiveOperationException {
    Map<@Nullable Object, @Nullable Object> map = in.readEnum(KeyOrder.ALL).newMap();
    while (in.remaining() > 0) {
      map.put(read(in.readBytes(), type.argument(0)), read(in.readBytes(), type.argument(1)));
    }
    return map;
  }

  private Object readArray(Input in, DeclaredType declared) throws ReflectiveOperationException {
    String logged = in.readString();
    DeclaredType type = declared.raw().isArray() ? declared : declared.resolve(load(logged));
    List<@Nullable Object> elements = readParts(in, type, new ArrayList<>());
    Object array = Array.newInstance(type.raw().componentType(), elements.size());
    for (int i = 0; i < elements.size(); i++) {
      Array.set(array, i, elements.get(i));
    }
    return array;
  }

  /** A later build may have reordered, widened or dropped components. None is made up. */
  private Object readRecord(Input in, DeclaredType declared) throws ReflectiveOperationException {
    String name = in.readString();
    boolean mayBeRenamed = in.readBoolean();
    Map<String, byte[]> logged = new HashMap<>();
    while (in.remaining() > 0) {
      logged.put(in.readString(), in.readBytes());
    }
    Class<?> record = recordFor(name, mayBeRenamed, logged.keySet(), declared);
    if (!record.isRecord()) {
      throw new Malformed(name + " is no longer a record");
    }
    DeclaredType type = declared.narrowedTo(record);
    RecordComponent[] components = record.getRecordComponents();
    @Nullable Object[] values = new Object[components.length];
    for (int i = 0; i < components.length; i++) {
      if (!(logged.get(components[i].getName()) instanceof byte[] value)) {
        throw new Malformed(
            "the logged result of blocking work lacks %s.%s"
                .formatted(record.getSimpleName(), components[i].getName()));
      }
      values[i] = read(value, type.resolve(components[i].getGenericType()));
    }
    Constructor<?> canonical =
        record.getDeclaredConstructor(
            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    canonical.trySetAccessible();
    return canonical.newInstance(values);
  }

  private Class<?> recordFor(
      String name, boolean mayBeRenamed, Set<String> components, DeclaredType declared)
      throws ClassNotFoundException {
    try {
      return load(name);
    } catch (ClassNotFoundException e) {
      if (mayBeRenamed
          && RenamedRecords.find(name, components, declared.raw(), loader)
              instanceof Class<?> renamed) {
        return renamed;
      }
      throw e;
    }
  }

  private Class<?> load(String name) throws ClassNotFoundException {
    return Class.forName(name, false, loader);
  }
}
