package dev.tern.core.task;

import dev.tern.api.spi.TaskHooks.KnownWork;
import dev.tern.api.spi.weave.TaskPieces;
import dev.tern.api.spi.weave.TaskPieces.Capture;
import dev.tern.api.spi.weave.TaskPieces.Piece;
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

  private static final Capture UNSEEN = new Capture(0, 0);

  private final ValueClasses classes;
  private final TaskPieces task;
  private final long salt;
  private final IdentityHashMap<Object, Boolean> services;
  private final IdentityHashMap<Object, Data> large = new IdentityHashMap<>(0);

  /** No player knows the {@code salt}, so none can choose two values with one hash. */
  WorkMarker(
      ValueClasses classes, TaskPieces task, long salt, IdentityHashMap<Object, Boolean> services) {
    this.classes = classes;
    this.task = task;
    this.salt = salt;
    this.services = services;
  }

  WorkMark markOf(Callable<?> work) {
    return markOf(KnownWork.of(work).written(), 0);
  }

  private WorkMark markOf(Object code, int depth) {
    WorkSite site = WorkSite.of(code.getClass());
    List<Field> fields =
        services.containsKey(code) ? List.of() : ValueHasher.fieldsOf(code.getClass());
    Piece piece = task.at(site);
    boolean isSeen = piece.captures().size() == fields.size();
    List<CapturedValue> values = new ArrayList<>(fields.size());
    for (int i = 0; i < fields.size(); i++) {
      int source = site.sources().size() == fields.size() ? site.sources().get(i) : 0;
      Object value = ValueHasher.read(fields.get(i), code);
      Object written = value instanceof KnownWork<?> it ? it.written() : value;
      if (value != null && services.containsKey(value)) {
        values.add(Data.UNREADABLE.from(source, 0));
      } else if (written != null && depth < MOST_DEPTH && isCode(written)) {
        values.add(new Code(source, markOf(written, depth + 1)));
      } else {
        Capture capture = isSeen ? piece.captures().get(i) : null;
        values.add(dataOf(value, fields.get(i).getType(), source, piece, capture));
      }
    }
    return new WorkMark(site.as(piece), values);
  }

  /**
   * A value counts unless it is steady. A steady one still does if the pieces may find different
   * things in it, as in a list or by an index.
   */
  private Data dataOf(
      @Nullable Object value, Class<?> declared, int source, Piece piece, @Nullable Capture seen) {
    Capture capture = seen == null ? UNSEEN : seen;
    boolean mayBeOfAnyClass = Modifier.isAbstract(declared.getModifiers());
    // Earlier work may be filling it.
    boolean isShared =
        value != null && CollectionWrappers.isShared(value) && (seen == null || seen.making() != 0);
    Data data = isShared ? Data.UNREADABLE : hash(value, mayBeOfAnyClass);
    if (value != null && ValueHasher.isObject(value, classes)) {
      // What it holds may change unseen, as a client's token does, even while no code has.
      int kind = mayBeOfAnyClass ? value.getClass().getSimpleName().hashCode() | 1 : 1;
      return data.from(source != 0 ? source : capture.making() != 0 ? kind : capture.source(), 0);
    }
    boolean isWhole = declared.isPrimitive() || (value instanceof String && !piece.hasIndex());
    boolean isFree = piece.isOnly() || (piece.isProven() && isWhole);
    int making = !piece.isProven() || source != 0 ? 0 : capture.source();
    return data.from(source, isFree && capture.making() != 0 ? capture.making() : making);
  }

  private Data hash(@Nullable Object value, boolean mayBeOfAnyClass) {
    if (large.get(value) instanceof Data known) {
      return known;
    }
    ValueHasher hasher = new ValueHasher(classes, salt, services);
    Data data = hasher.hash(value, mayBeOfAnyClass);
    if (hasher.parts() > LARGE_PARTS) {
      if (large.size() == MOST_LARGE) {
        large.clear();
      }
      large.put(value, data);
    }
    return data;
  }

  private static boolean isCode(Object value) {
    Class<?> type = value.getClass();
    return type.isHidden()
        || (type.isAnonymousClass()
            && type.getSuperclass() == Object.class
            && !type.getModule().isNamed());
  }
}
