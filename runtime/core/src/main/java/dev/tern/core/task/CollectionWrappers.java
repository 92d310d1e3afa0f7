package dev.tern.core.task;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Looks behind such wrappers as {@code Collections.unmodifiableList}. Each of their methods would
 * call what they hide, which may be an outside store, and their fields are closed. But they show it
 * to a stream that is to serialize them.
 */
final class CollectionWrappers {
  private static final String FAMILY = "java.util.Collections$";

  /** Keeps the first object that is no wrapper, and writes nothing of it. */
  private static final class Peek extends ObjectOutputStream {
    @Nullable Object hidden;

    Peek() throws IOException {
      super(OutputStream.nullOutputStream());
      enableReplaceObject(true);
    }

    @Override
    protected @Nullable Object replaceObject(Object next) {
      if (hidden == null && (isReadOnly(next) || isShared(next))) {
        return next;
      }
      hidden = hidden == null ? next : hidden;
      return null;
    }
  }

  private CollectionWrappers() {}

  static boolean isReadOnly(Object value) {
    return isOf(value, "Unmodifiable") || isOf(value, "Checked");
  }

  static boolean isShared(Object value) {
    return isOf(value, "Synchronized");
  }

  /** What a wrapper hides, or the wrapper itself if that is one of {@code List.of} and its kin. */
  static @Nullable Object behind(Object wrapper) {
    try (Peek peek = new Peek()) {
      peek.writeObject(wrapper);
      return peek.hidden != null && peek.hidden.getClass().getName().equals("java.util.CollSer")
          ? wrapper
          : peek.hidden;
    } catch (IOException _) {
      return null;
    }
  }

  private static boolean isOf(Object value, String kind) {
    String name = value.getClass().getName();
    return (value instanceof Collection || value instanceof Map)
        && name.startsWith(FAMILY)
        && name.startsWith(kind, FAMILY.length());
  }
}
