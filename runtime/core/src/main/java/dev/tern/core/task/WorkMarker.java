package dev.tern.core.task;

import dev.tern.api.spi.TaskHooks.KnownWork;
import dev.tern.api.spi.weave.WorkSite;
import dev.tern.core.schema.ValueClasses;
import dev.tern.core.task.CapturedValue.Code;
import dev.tern.core.task.CapturedValue.Data;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** Makes the {@link WorkMark}s of one run. */
final class WorkMarker {
  /** Of lambdas within lambdas. */
  private static final int MOST_DEPTH = 4;

  /** Each piece of a loop may capture the same large value, so such a one is read once. */
  private static final int LARGE_PARTS = 64;

  private static final int MOST_LARGE = 16;

  private final ValueClasses classes;
  private final String task;
  private final long salt;
  private final IdentityHashMap<Object, Boolean> services;
  private final IdentityHashMap<Object, Data> large = new IdentityHashMap<>(0);

  /**
   * The {@code task} is named as a {@link WorkSite#method} is. No player knows the {@code salt}, so
   * none can choose two values with one hash.
   */
  WorkMarker(
      ValueClasses classes, String task, long salt, IdentityHashMap<Object, Boolean> services) {
    this.classes = classes;
    this.task = task;
    this.salt = salt;
    this.services = services;
  }

  WorkMark markOf(Callable<?> work) {
    return markOf(KnownWork.of(work).written(), 0);
  }

  private WorkMark markOf(Object code, int depth) {
    WorkSite site = WorkSite.of(code.getClass()).within(task);
    List<Field> fields =
        services.containsKey(code) ? List.of() : ValueHasher.fieldsOf(code.getClass());
    List<CapturedValue> values = new ArrayList<>(fields.size());
    for (int i = 0; i < fields.size(); i++) {
      int source = site.sources().size() == fields.size() ? site.sources().get(i) : 0;
      Field field = fields.get(i);
      values.add(valueOf(ValueHasher.read(field, code), field.getType(), source, depth));
    }
    return new WorkMark(site, values);
  }

  private CapturedValue valueOf(@Nullable Object value, Class<?> declared, int source, int depth) {
    if (value != null && services.containsKey(value)) {
      return Data.UNREADABLE.from(source);
    }
    Object written = value instanceof KnownWork<?> it ? it.written() : value;
    if (written != null && depth < MOST_DEPTH && isCode(written)) {
      return new Code(source, markOf(written, depth + 1));
    }
    if (large.get(value) instanceof Data known) {
      return known.from(source);
    }
    ValueHasher hasher = new ValueHasher(classes, salt, services);
    Data data = hasher.hash(value, Modifier.isAbstract(declared.getModifiers()));
    if (hasher.parts() > LARGE_PARTS) {
      if (large.size() == MOST_LARGE) {
        large.clear();
      }
      large.put(value, data);
    }
    return data.from(source);
  }

  private static boolean isCode(Object value) {
    Class<?> type = value.getClass();
    return type.isHidden()
        || (type.isAnonymousClass()
            && type.getSuperclass() == Object.class
            && !type.getModule().isNamed());
  }
}
