package dev.tern.api.spi.codec;

import dev.tern.api.spi.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.Spliterator;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Keeps the bytes of sets and maps the same on every machine. */
final class Ordering {
  private Ordering() {}

  /** An unmodifiable view hides the class of what it shows, but not that it has an order. */
  static boolean isOrdered(Collection<?> items, Output out) {
    return declaresOrder(items) || isSentInOrder(items, out);
  }

  static boolean isOrdered(Map<?, ?> map, Output out) {
    return map instanceof SequencedMap
        || map instanceof EnumMap
        || declaresOrder(map.keySet())
        || isSentInOrder(map, out);
  }

  private static boolean declaresOrder(Collection<?> items) {
    return items instanceof SequencedCollection
        || items instanceof EnumSet
        || items.spliterator().hasCharacteristics(Spliterator.ORDERED);
  }

  /** A view of an enum's set or map, or of a reversed set, has an order and does not say so. */
  private static boolean isSentInOrder(Object items, Output out) {
    return out.stateWriting() == null && Upkeep.of(items) != null;
  }

  /** Writes items that have no order of their own, as in {@code Set.of}, sorted by their bytes. */
  static <T> void writeSorted(Collection<T> items, BiConsumer<T, Output> writer, Output out) {
    record Encoded(byte[] bytes, @Nullable StateWriting part, @Nullable SharedWriting sharing) {}
    List<Encoded> encoded = new ArrayList<>(items.size());
    StateWriting whole = out.stateWriting();
    Output scratch = new Output();
    scratch.setUnknownFields(out.unknownFields());
    for (T item : items) {
      scratch.setStateWriting(whole == null ? null : whole.part());
      scratch.setSharing(out.sharing() == null ? null : new SharedWriting());
      writer.accept(item, scratch.truncate(0));
      encoded.add(new Encoded(scratch.toBytes(), scratch.stateWriting(), scratch.sharing()));
    }
    encoded.sort(Comparator.comparing(Encoded::bytes, Arrays::compareUnsigned));
    for (Encoded item : encoded) {
      out.writeRaw(item.bytes());
      if (whole != null && item.part() != null) {
        whole.append(item.part());
      }
      if (out.sharing() instanceof SharedWriting sharing && item.sharing() != null) {
        sharing.append(item.sharing());
      }
    }
  }

  static void requireNatural(@Nullable Comparator<?> comparator) {
    if (comparator != null && !comparator.equals(Comparator.naturalOrder())) {
      throw new IllegalArgumentException(
          "a comparator cannot be stored; make the keys Comparable and use their natural order");
    }
  }
}
