package dev.tern.core.host;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.NotSerializableException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An exception as a task's log holds it: its class, message, fields and causes, but no stack trace.
 * Only exceptions and plain values are read back, so the bytes can bring no other class to life.
 */
final class ExceptionBytes {
  private static final int MOST_BYTES = 64 << 10;
  private static final int MOST_DEPTH = 32;

  /** What every exception is made of. */
  private static final Set<Class<?>> PARTS =
      Set.of(
          Object.class,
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

  /**
   * Null if the exception is too large, or holds what cannot be written. Null too unless it and all
   * exceptions within it are new: code may know an older one by its identity.
   */
  static byte @Nullable [] write(Throwable thrown, Predicate<Throwable> isNew) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new Writer(bytes, isNew)) {
      out.writeObject(thrown);
    } catch (IOException | RuntimeException | LinkageError | StackOverflowError _) {
      return null;
    }
    return bytes.size() <= MOST_BYTES ? bytes.toByteArray() : null;
  }

  /** Null if the bytes hold more than plain values, or do not fit this loader's classes. */
  static @Nullable Throwable read(byte[] bytes, ClassLoader loader) {
    try (ObjectInputStream in = new Reader(bytes, loader)) {
      return (Throwable) in.readObject();
    } catch (IOException | ClassNotFoundException | RuntimeException | LinkageError _) {
      return null;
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

  private static final class Writer extends ObjectOutputStream {
    private final Predicate<Throwable> isNew;

    Writer(ByteArrayOutputStream bytes, Predicate<Throwable> isNew) throws IOException {
      super(bytes);
      this.isNew = isNew;
      enableReplaceObject(true);
    }

    @Override
    protected Object replaceObject(Object part) throws NotSerializableException {
      if (part instanceof Throwable it && !isNew.test(it)) {
        throw new NotSerializableException(it.getClass().getName());
      }
      return part instanceof StackTraceElement[] ? new StackTraceElement[0] : part;
    }
  }

  private static final class Reader extends ObjectInputStream {
    private final ClassLoader loader;

    Reader(byte[] bytes, ClassLoader loader) throws IOException {
      super(new ByteArrayInputStream(bytes));
      this.loader = loader;
      setObjectInputFilter(ExceptionBytes::judge);
    }

    @Override
    protected Class<?> resolveClass(ObjectStreamClass named) throws ClassNotFoundException {
      return Class.forName(named.getName(), false, loader);
    }
  }
}
