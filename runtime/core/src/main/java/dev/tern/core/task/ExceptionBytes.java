package dev.tern.core.task;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.api.Rejected;
import dev.tern.api.WorkFailed;
import dev.tern.core.state.ActorFailures;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InvalidObjectException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A rejection of blocking work as a task's log holds it, with its class and fields. Disk formats up
 * to 7 logged other exceptions too, with their causes, and a constant by its name. Only exceptions
 * and plain values are read back, so the bytes can bring no other class to life.
 */
final class ExceptionBytes {
  private static final int MOST_BYTES = 64 << 10;
  private static final int MOST_DEPTH = 32;

  /** Names the static field that holds an exception, which code may know by its identity. */
  private record Constant(String owner, String field) implements Serializable {}

  /** What every exception is made of. */
  private static final Set<Class<?>> PARTS =
      Set.of(
          Object.class,
          Constant.class,
          StackTraceElement.class,
          ArrayList.class,
          Collections.emptyList().getClass());

  private static final Set<Class<?>> VALUES =
      Set.of(
          String.class,
          Boolean.class,
          Character.class,
          Number.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class);

  private ExceptionBytes() {}

  /** The rejection itself if this loader can read it back, and otherwise only its reason. */
  static byte[] write(Rejected thrown, ClassLoader loader) {
    if (serialize(thrown) instanceof byte[] bytes
        && read(bytes, loader, new ArrayList<>()) != null) {
      return bytes;
    }
    return Objects.requireNonNull(
        serialize(new Rejected(ActorFailures.rejection(thrown).reason())));
  }

  private static @Nullable Throwable constantIn(Field field) throws IllegalAccessException {
    return Modifier.isStatic(field.getModifiers())
            && Modifier.isFinal(field.getModifiers())
            && Throwable.class.isAssignableFrom(field.getType())
            && field.trySetAccessible()
        ? (Throwable) field.get(null)
        : null;
  }

  /** Null if the exception is too large, or holds what cannot be written. */
  private static byte @Nullable [] serialize(Rejected thrown) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
      out.writeObject(thrown);
    } catch (IOException | RuntimeException | LinkageError | StackOverflowError _) {
      return null;
    }
    return bytes.size() <= MOST_BYTES ? bytes.toByteArray() : null;
  }

  /** Null if the bytes hold more than plain values, or do not fit this loader's classes. */
  private static @Nullable Throwable read(byte[] bytes, ClassLoader loader, List<String> classes) {
    try (ObjectInputStream in = new Reader(bytes, loader, classes)) {
      return (Throwable) in.readObject();
    } catch (ClassChanged e) {
      byte[] restamped = e.restamp(bytes);
      return Arrays.equals(restamped, bytes) ? null : read(restamped, loader, classes);
    } catch (IOException | ClassNotFoundException | RuntimeException | LinkageError _) {
      return null;
    }
  }

  /** What another build logged, or a stand-in if this one has no such class or constant. */
  static Throwable recall(byte[] bytes, ClassLoader loader) {
    List<String> classes = new ArrayList<>();
    if (read(bytes, loader, classes) instanceof Throwable same) {
      return same;
    }
    String message = "the work failed under a build whose exception this one lacks";
    // The stream names the exception's class first, and then its ancestors.
    return classes.stream()
            .takeWhile(it -> !it.equals(Throwable.class.getName()))
            .anyMatch(Rejected.class.getName()::equals)
        ? new Rejected(message)
        : new WorkFailed(classes.isEmpty() ? "" : classes.getFirst(), message, null);
  }

  /** Any new method changes a class's serial version, though its fields can be read as before. */
  private static final class ClassChanged extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String logged;
    private final String current;

    ClassChanged(ObjectStreamClass logged, ObjectStreamClass current) {
      super(null, null, false, false);
      this.logged = headingOf(logged);
      this.current = headingOf(current);
    }

    /** A class's name and version as the stream has them, with a character for each byte. */
    private static String headingOf(ObjectStreamClass type) {
      byte[] name = type.getName().getBytes(UTF_8);
      ByteBuffer heading = ByteBuffer.allocate(name.length + Long.BYTES);
      return new String(heading.put(name).putLong(type.getSerialVersionUID()).array(), ISO_8859_1);
    }

    byte[] restamp(byte[] stream) {
      return new String(stream, ISO_8859_1).replace(logged, current).getBytes(ISO_8859_1);
    }
  }

  private static ObjectInputFilter.Status judge(ObjectInputFilter.FilterInfo next) {
    boolean fits = next.depth() <= MOST_DEPTH && next.arrayLength() <= MOST_BYTES;
    return fits && (next.serialClass() == null || isPlain(next.serialClass()))
        ? ObjectInputFilter.Status.ALLOWED
        : ObjectInputFilter.Status.REJECTED;
  }

  private static boolean isPlain(Class<?> type) {
    if (type.isArray()) {
      return isPlain(type.componentType());
    }
    return type.isPrimitive()
        || (Throwable.class.isAssignableFrom(type) && !hasTransientFields(type))
        || Enum.class.isAssignableFrom(type)
        || PARTS.contains(type)
        || VALUES.contains(type);
  }

  /** A copy would lack them. Those of {@link Throwable} itself are only its stack trace. */
  private static boolean hasTransientFields(Class<?> type) {
    return type != Throwable.class
        && Arrays.stream(type.getDeclaredFields())
            .anyMatch(it -> Modifier.isTransient(it.getModifiers()));
  }

  private static final class Reader extends ObjectInputStream {
    private final ClassLoader loader;
    private final List<String> classes;

    Reader(byte[] bytes, ClassLoader loader, List<String> classes) throws IOException {
      super(new ByteArrayInputStream(bytes));
      this.classes = classes;
      this.loader = loader;
      setObjectInputFilter(ExceptionBytes::judge);
      enableResolveObject(true);
    }

    @Override
    protected Object resolveObject(Object part) throws IOException {
      try {
        return part instanceof Constant(String owner, String field)
            ? Objects.requireNonNull(
                constantIn(Class.forName(owner, false, loader).getDeclaredField(field)))
            : part;
      } catch (ReflectiveOperationException e) {
        throw new InvalidObjectException("this build lacks " + part, e);
      }
    }

    @Override
    protected Class<?> resolveClass(ObjectStreamClass named) throws ClassNotFoundException {
      classes.add(named.getName());
      Class<?> type = Class.forName(named.getName(), false, loader);
      if (Throwable.class.isAssignableFrom(type)
          && ObjectStreamClass.lookup(type) instanceof ObjectStreamClass current
          && current.getSerialVersionUID() != named.getSerialVersionUID()) {
        throw new ClassChanged(named, current);
      }
      return type;
    }
  }
}
