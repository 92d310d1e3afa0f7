package dev.tern.api.spi.codec;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Notes the mutable objects of a state as it is written, and finds the {@link Links} among them.
 */
public final class SharedWriting {
  /** An object's first identity hash costs as much as this many comparisons, and most are new. */
  private static final int MOST_COMPARED_IN_PAIRS = 96;

  /** A mutable object, at one of its places. */
  record Note(Object object, Codec<?> codec, int place) {
    /** Whether it is an object of a class, and no record, collection or array. */
    boolean isOfClass() {
      return codec instanceof AdaptedCodec<?, ?> adapted
          ? !adapted.isValue()
          : codec.shape() instanceof Shape.Struct struct && struct.isClass();
    }

    /** Whether a load could have made this very object with another codec. */
    @SuppressWarnings("ReferenceEquality")
    boolean isLoadedBy(Codec<?> other) {
      return (codec == other || Links.sameType(codec, other))
          && (!(other instanceof RefillingCodec<?> it) || object.getClass() == it.loadedAs());
    }
  }

  private Object[] objects = new Object[16];
  private Codec<?>[] codecs = new Codec<?>[16];
  private int[] places = new int[16];
  private int count;
  private int nextPlace;

  SharedWriting() {}

  /** Notes a value that is about to be written, and that can change or holds something that can. */
  void note(Object value, Codec<?> codec) {
    if (count == 0 || places[count - 1] != nextPlace) {
      add(value, codec, nextPlace);
    }
    nextPlace++;
  }

  /** Gives the next place to an adapted object, and not to what is written in its stead. */
  void noteAdapted(Object value, Codec<?> codec) {
    add(value, codec, nextPlace);
  }

  /** Counts the places of what is written for a value, and links none of them. */
  void passAll(Runnable writing) {
    int before = count;
    writing.run();
    count = before;
  }

  /** Counts places at which it makes no difference whether an object is one or two. */
  void pass(int placeCount) {
    nextPlace += placeCount;
  }

  /** Takes in a part that was written by itself, now that its place is known. */
  void append(SharedWriting part) {
    for (int i = 0; i < part.count; i++) {
      add(part.objects[i], part.codecs[i], nextPlace + part.places[i]);
    }
    nextPlace += part.nextPlace;
  }

  private void add(Object value, Codec<?> codec, int place) {
    if (count == objects.length) {
      objects = Arrays.copyOf(objects, 4 * count);
      codecs = Arrays.copyOf(codecs, 4 * count);
      places = Arrays.copyOf(places, 4 * count);
    }
    objects[count] = value;
    codecs[count] = codec;
    places[count++] = place;
  }

  /** A view, since a large state has too many to keep. */
  List<Note> notes() {
    return new AbstractList<>() {
      @Override
      public Note get(int index) {
        return new Note(objects[index], codecs[index], places[index]);
      }

      @Override
      public int size() {
        return count;
      }
    };
  }

  /** Null if no object is held twice. */
  @Nullable Links links() {
    int[] earlier = count <= MOST_COMPARED_IN_PAIRS ? earlierByPairs() : earlierByHash();
    if (earlier == null) {
      return null;
    }
    int[] partner = new int[count];
    boolean[] linked = new boolean[count];
    for (int i = 0; i < count; i++) {
      partner[i] = partnerOf(i, earlier);
      if (partner[i] != Links.FIRST) {
        linked[i] = true;
        linked[partner[i]] = true;
      }
    }
    int[] indexOf = new int[count];
    int[] linkedPlaces = new int[count];
    int[] previous = new int[count];
    int size = 0;
    for (int i = 0; i < count; i++) {
      if (linked[i]) {
        indexOf[i] = size;
        linkedPlaces[size] = places[i];
        previous[size++] = partner[i] == Links.FIRST ? Links.FIRST : indexOf[partner[i]];
      }
    }
    return size == 0
        ? null
        : new Links(Arrays.copyOf(linkedPlaces, size), Arrays.copyOf(previous, size));
  }

  /** The last earlier note of the same object that is read back as the same type. */
  @SuppressWarnings("ReferenceEquality")
  private int partnerOf(int i, int[] earlier) {
    int other = earlier[i];
    if (other != Links.FIRST && isUnmodifiable(objects[i])) {
      return Links.FIRST;
    }
    while (other != Links.FIRST
        && codecs[other] != codecs[i]
        && !Links.sameType(codecs[other], codecs[i])) {
      requireOneClass(codecs[other], codecs[i]);
      other = earlier[other];
    }
    return other;
  }

  /**
   * Objects to a {@code LinkedList} that is held as a list and as a deque, say. Two types that
   * differ only in their arguments share an object only if it is an empty constant.
   */
  private static void requireOneClass(Codec<?> one, Codec<?> other) {
    if (!one.loadedClasses().findFirst().equals(other.loadedClasses().findFirst())
        && Stream.of(one, other)
            .noneMatch(it -> it instanceof AdaptedCodec<?, ?> adapted && adapted.isValue())) {
      throw new IllegalArgumentException(
          "one object is held as a %s and as a %s, and would be read back as two; give both places one type, or store a copy"
              .formatted(describe(one), describe(other)));
    }
  }

  private static String describe(Codec<?> codec) {
    return codec instanceof AdaptedCodec<?, ?> it
        ? it.adapted().getSimpleName()
        : codec.shape().describe();
  }

  /** For each note, the last earlier one of the same object. Null if there is none at all. */
  @SuppressWarnings("ReferenceEquality")
  private int @Nullable [] earlierByPairs() {
    int[] earlier = null;
    for (int i = 1; i < count; i++) {
      Object object = objects[i];
      for (int other = i - 1; other >= 0; other--) {
        if (objects[other] == object) {
          earlier = with(earlier, i, other);
          break;
        }
      }
    }
    return earlier;
  }

  private int @Nullable [] earlierByHash() {
    int[] earlier = null;
    IdentityIndex met = new IdentityIndex(objects, count);
    for (int i = 0; i < count; i++) {
      int other = met.add(i);
      if (other >= 0) {
        earlier = with(earlier, i, other);
      }
    }
    return earlier;
  }

  private int[] with(int @Nullable [] earlier, int i, int other) {
    if (earlier == null) {
      earlier = new int[count];
      Arrays.fill(earlier, Links.FIRST);
    }
    earlier[i] = other;
    return earlier;
  }

  /**
   * Such a collection comes back as one that can be changed. Two fields that were both given {@code
   * List.of()} were never meant to change together.
   */
  private static boolean isUnmodifiable(Object value) {
    if (value.getClass().getNestHost() == Collections.class
        && Stream.of("$Empty", "$Singleton", "$Copies")
            .anyMatch(value.getClass().getName()::contains)) {
      return true;
    }
    try {
      if (value instanceof Map<?, ?> map && !CollectionCheck.isPlain(map)) {
        map.putAll(Map.of());
      } else if (value instanceof Collection<?> items && !CollectionCheck.isPlain(items)) {
        items.addAll(List.of());
      }
      return false;
    } catch (UnsupportedOperationException _) {
      return true;
    }
  }
}
