package dev.tern.server.guard;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the application's static fields that are filling the heap. No one run is to blame for such
 * a leak, and nothing can free it, so this is all that a node can do before it ends.
 */
final class StaticFields {
  private static final Logger LOG = LoggerFactory.getLogger(StaticFields.class);
  private static final Duration CHECK = Duration.ofMillis(500);
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** A field is named when it holds this much, and again for each as much more. */
  private static final long STEP_BYTES = HEAP_BYTES / 8;

  /** Only classes whose initializer has begun, since to read a field of another would run it. */
  private static final Set<Class<?>> CLASSES = Collections.newSetFromMap(new WeakHashMap<>());

  private final Map<Field, Long> namedAtBytes = new HashMap<>();

  static synchronized void add(Class<?> type) {
    CLASSES.add(type);
  }

  private static synchronized List<Class<?>> classes() {
    return List.copyOf(CLASSES);
  }

  /** It needs a thread of its own, since a collection's methods may wait. */
  void watch() {
    while (true) {
      LockSupport.parkNanos(CHECK.toNanos());
      try {
        check();
      } catch (OutOfMemoryError _) {
        // The heap has its own watcher.
      }
    }
  }

  void check() {
    if (HeapReserve.bytesAfterCollection() < HEAP_BYTES / 2) {
      classes().forEach(this::nameLargeFields);
    }
  }

  private void nameLargeFields(Class<?> type) {
    try {
      for (Field field : type.getDeclaredFields()) {
        long bytes = Modifier.isStatic(field.getModifiers()) ? SizeEstimator.bytesOf(field) : 0;
        if (bytes >= namedAtBytes.getOrDefault(field, 0L) + STEP_BYTES) {
          namedAtBytes.put(field, bytes);
          LOG.error(
              "The static field {}.{} holds about {} MiB of a heap of {}. If it goes on growing, the"
                  + " node will end. Bound it, or keep the data in actors.",
              type.getName(),
              field.getName(),
              bytes >> 20,
              HEAP_BYTES >> 20);
        }
      }
    } catch (RuntimeException | LinkageError _) {
      // The class is broken, or so is one of its collections.
    }
  }
}
