package dev.tern.api.spi.codec;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.Spliterator;
import org.jspecify.annotations.Nullable;

/** What a set or map does by itself to its contents, and a plain one that is loaded would not. */
enum Upkeep {
  SORTING(
      "a sorted value would be read back as a %s that does not sort; store a LinkedHashSet or LinkedHashMap, or add a field that is a SortedSet or SortedMap"),
  ACCESS_ORDER(
      "a map in order of access would be read back as a %s in order of insertion; store a plain LinkedHashMap, and move an entry with putLast"),
  OWN_CLASS(
      "a subclass or a reversed view would be read back as a plain %s; copy it into a LinkedHashSet or LinkedHashMap");

  private final String loss;

  Upkeep(String loss) {
    this.loss = loss;
  }

  IllegalArgumentException lostAs(Shape declared) {
    return new IllegalArgumentException(loss.formatted(declared.describe()));
  }

  /** Null for a set or map that has none. */
  static @Nullable Upkeep of(Object value) {
    Class<?> type = value.getClass();
    if (type == LinkedHashSet.class) {
      return null;
    }
    if (type == LinkedHashMap.class) {
      return inOrderOfAccess((LinkedHashMap<?, ?>) value) ? ACCESS_ORDER : null;
    }
    Collection<?> keys = value instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) value;
    if (value instanceof EnumSet
        || value instanceof EnumMap
        || type.getNestHost() == EnumMap.class
        || value instanceof SortedMap
        || keys.spliterator().hasCharacteristics(Spliterator.SORTED)) {
      return SORTING;
    }
    Class<?> plain = value instanceof Map ? LinkedHashMap.class : LinkedHashSet.class;
    if (plain.isInstance(value) || type.getNestHost() == plain) {
      return OWN_CLASS;
    }
    return type.getNestHost() == Collections.class && wrappedBy(value) instanceof Object inner
        ? of(inner)
        : null;
  }

  /** A map does not say so, but shows it when it is read. It is left in the order that it had. */
  @SuppressWarnings("NonApiType")
  private static boolean inOrderOfAccess(LinkedHashMap<?, ?> map) {
    if (map.size() < 2) {
      @SuppressWarnings("unchecked")
      LinkedHashMap<Object, Object> larger = (LinkedHashMap<Object, Object>) map.clone();
      larger.clear();
      larger.put(0, 0);
      larger.put(1, 1);
      return inOrderOfAccess(larger);
    }
    Map.Entry<?, ?> first = map.entrySet().iterator().next();
    var _ = map.get(first.getKey());
    if (isFirst(first, map)) {
      return false;
    }
    List<?> keys = new ArrayList<>(map.keySet());
    keys.subList(0, keys.size() - 1).forEach(map::get);
    return true;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isFirst(Map.Entry<?, ?> entry, Map<?, ?> map) {
    return map.entrySet().iterator().next().getKey() == entry.getKey();
  }

  /** A wrapper of {@link Collections} shows what it wraps only to a stream that serializes it. */
  private static @Nullable Object wrappedBy(Object wrapper) {
    String name = wrapper.getClass().getName();
    if (name.contains("$Empty") || name.contains("$Singleton")) {
      return null;
    }
    try (Peek peek = new Peek(wrapper)) {
      peek.writeObject(wrapper);
      return peek.wrapped;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Notes what a wrapper holds, and writes none of it. */
  private static final class Peek extends ObjectOutputStream {
    /** An {@code EnumSet} hands a stream a stand-in of its own. */
    private static final Set<?> SOME_ENUM_SET = EnumSet.noneOf(Upkeep.class);

    private final Object wrapper;
    private @Nullable Object wrapped;

    Peek(Object wrapper) throws IOException {
      super(OutputStream.nullOutputStream());
      this.wrapper = wrapper;
      enableReplaceObject(true);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    protected @Nullable Object replaceObject(Object met) {
      if (met == wrapper) {
        return met;
      }
      if (wrapped == null && met.getClass().getNestHost() == EnumSet.class) {
        wrapped = SOME_ENUM_SET;
      } else if (wrapped == null && (met instanceof Set || met instanceof Map)) {
        wrapped = met;
      }
      return null;
    }
  }
}
