package dev.tern.api.spi.codec;

import dev.tern.api.spi.codec.UnknownFields.Remainder;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The newer fields of the values that this process was given as results, each for as long as its
 * very object lives. It is empty unless some host runs a later build.
 */
final class CarriedFields {
  private static final Map<Key, Remainder> BY_STRUCT = new ConcurrentHashMap<>();
  private static final ReferenceQueue<Object> COLLECTED = new ReferenceQueue<>();

  private CarriedFields() {}

  static void put(Object struct, Remainder remainder) {
    for (Reference<?> gone = COLLECTED.poll(); gone != null; gone = COLLECTED.poll()) {
      BY_STRUCT.remove((Key) gone);
    }
    BY_STRUCT.put(new Key(struct, COLLECTED), remainder);
  }

  static @Nullable Remainder of(Object struct) {
    return BY_STRUCT.isEmpty() ? null : BY_STRUCT.get(new Key(struct, null));
  }

  /** Equal records may have come with different fields, so this goes by identity. */
  private static final class Key extends WeakReference<Object> {
    private final int hash;

    Key(Object struct, @Nullable ReferenceQueue<Object> queue) {
      super(struct, queue);
      hash = System.identityHashCode(struct);
    }

    @Override
    public boolean equals(Object other) {
      return other == this
          || (other instanceof Key it && get() instanceof Object struct && it.refersTo(struct));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }
}
