package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.codec.SharedWriting.Note;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads a state that has {@link Links}. An object is read at the first of its places that this
 * build knows, and the bytes at the others are passed over.
 *
 * <p>A final field cannot be given another collection, so all other places must be given its own.
 * If one of those comes first, the state is read a second time, into the same collection and the
 * same object that holds it.
 */
public final class SharedReading {
  /** A shared object. If only one of its fields has been widened, there is another. */
  private static final class Shared {
    final CompoundCodec<?> codec;
    final @Nullable Shared asOtherType;
    @Nullable Object object;
    boolean isRead;

    /** The collection of the final field that came too late to be the object. */
    @Nullable Object ofFinalField;

    Shared(CompoundCodec<?> codec, @Nullable Shared asOtherType) {
      this.codec = codec;
      this.asOtherType = asOtherType;
    }
  }

  /**
   * An object at one of its places.
   *
   * @param places how many the whole state has for it
   * @param placesHere how many of those are this one, since what holds it is itself held twice
   */
  record Linked(Object object, int places, int placesHere) {}

  private final int[] linkedPlaces;

  /** For each linked place, the index of the first one with the same object. */
  private final int[] first;

  private final @Nullable Shared[] shared;

  /** By their places, the objects whose final fields came too late. */
  private final Map<Integer, Object> holders = new HashMap<>();

  /** By the index of an object's first place, how many it has. */
  private final int[] placeCounts;

  /** By their places, objects that exist already, and are not to be read. */
  private @Nullable Note[] given = {};

  /** Those of them that were met at a final field, which cannot take them. */
  private final Set<Object> untaken = Collections.newSetFromMap(new IdentityHashMap<>(0));

  /** How many places the innermost object that is being read has. */
  private int placesOfHolder = 1;

  private int nextPlace;
  private int nextLink;
  private boolean isSecondReading;

  /** Whether a final field of the innermost object that is being read came too late. */
  private boolean holdsLateField;

  private SharedReading(Links links) {
    linkedPlaces = links.places();
    first = links.firsts();
    shared = new Shared[linkedPlaces.length];
    placeCounts = new int[linkedPlaces.length];
    for (int index : first) {
      placeCounts[index]++;
    }
  }

  /** For the fields of a struct that has been begun, and so has taken the first place. */
  static SharedReading ofFields(Links links) {
    SharedReading reading = new SharedReading(links);
    reading.pass(1);
    return reading;
  }

  /** Whether those fields must be read a second time, which this then prepares for. */
  boolean startFieldsAgain() {
    if (isSecondReading || (!holdsLateField && holders.isEmpty())) {
      return false;
    }
    startAgain();
    pass(1);
    return true;
  }

  /** Reads a state, which is to hold these objects at their places wherever it can. */
  static <A> @Nullable A readAround(List<Note> given, CompoundCodec<A> codec, Input in) {
    if (given.isEmpty()) {
      return readState(codec, null, in);
    }
    SharedReading reading = new SharedReading(Links.of(in) instanceof Links it ? it : Links.NONE);
    reading.given = new Note[given.getLast().place() + 1];
    // Of an adapted object and another that stands for it, the outer comes first.
    given.reversed().forEach(note -> reading.given[note.place()] = note);
    Input pass = new Input(in.array(), in.position(), in.remaining());
    in.setDetour(pass::progress);
    pass.setUnknownFields(in.unknownFields());
    A state = reading.readAll(codec, null, pass);
    return reading.untaken.isEmpty()
        ? state
        : readAround(
            given.stream().filter(it -> !reading.untaken.contains(it.object())).toList(),
            codec,
            in);
  }

  /**
   * Reads an actor's state.
   *
   * @param target null unless the codec cannot make the actor
   */
  public static <A> @Nullable A readState(CompoundCodec<A> codec, @Nullable A target, Input in) {
    if (in.addedValues() == null) {
      // They also tell a state from an argument.
      in.setAddedValues(AddedValues.NONE);
    }
    return Links.of(in) instanceof Links links
        ? new SharedReading(links).readAll(codec, target, in)
        : codec.readInto(target, in, 0);
  }

  private <A> @Nullable A readAll(CompoundCodec<A> codec, @Nullable A target, Input in) {
    Input pass = copyOf(in);
    A actor = read(codec, target, pass, 0);
    if (!holders.isEmpty()) {
      startAgain();
      pass = copyOf(in);
      actor = read(codec, target, pass, 0);
    }
    if (nextLink < linkedPlaces.length) {
      throw new Malformed("a link names a place that the state lacks");
    }
    in.skip(pass.position() - in.position());
    if (pass.unknownFields() instanceof UnknownFields unknown) {
      in.setUnknownFields(unknown);
    }
    return actor;
  }

  private Input copyOf(Input in) {
    Input copy = new Input(in.array(), in.position(), in.remaining());
    in.setDetour(copy::progress);
    copy.setSharing(this);
    copy.setUnknownFields(in.unknownFields());
    copy.setAddedValues(in.addedValues());
    return copy;
  }

  private void startAgain() {
    nextPlace = 0;
    nextLink = 0;
    isSecondReading = true;
    for (Shared head : shared) {
      for (Shared it = head; it != null; it = it.asOtherType) {
        it.object = it.ofFinalField;
        it.isRead = false;
      }
    }
  }

  @SuppressWarnings("unchecked") // What a codec is given back was read as the same type.
  <T> @Nullable T read(CompoundCodec<T> codec, @Nullable T target, Input in, int depth) {
    if (Sizes.skipNull(in)) {
      return null;
    }
    if (givenAtNextPlace(codec) instanceof Object existing) {
      pass(Signatures.skip(codec.shape(), in, depth));
      return (T) existing;
    }
    Shared it = sharedAtNextPlace(codec);
    if (it == null) {
      return readOwn(codec, target, placesOfHolder, in, depth);
    }
    if (it.isRead) {
      pass(Signatures.skip(codec.shape(), in, depth));
    } else {
      T into = it.object != null ? (T) it.object : target;
      it.object = readOwn(codec, into, placeCounts[first[nextLink]], in, depth);
      it.isRead = true;
    }
    return (T) it.object;
  }

  /**
   * Reads the collection of a final field. If that gives another than its own, the caller copies
   * the contents, so that the first reading can go on.
   */
  @SuppressWarnings("ReferenceEquality")
  <T> @Nullable T refill(CompoundCodec<T> codec, T own, Input in, int depth) {
    if (givenAtNextPlace(codec) instanceof Object existing) {
      untaken.add(existing);
      return read(codec, own, in, depth);
    }
    int link = nextLink;
    T found = read(codec, own, in, depth);
    if (found != null && found != own) {
      if (isSecondReading) {
        throw new Malformed(
            "two final fields hold one " + codec.shape().describe() + "; remove final from one");
      }
      find(first[link], codec).ofFinalField = own;
      holdsLateField = true;
    }
    return found;
  }

  int nextLink() {
    return nextLink;
  }

  /** The objects at the linked places that have been read since that one was the next. */
  List<Linked> linkedSince(int firstLink) {
    List<Linked> linked = new ArrayList<>();
    for (int link = firstLink; link < nextLink; link++) {
      for (Shared it = shared[first[link]]; it != null; it = it.asOtherType) {
        if (it.object != null) {
          linked.add(new Linked(it.object, placeCounts[first[link]], placesOfHolder));
        }
      }
    }
    return linked;
  }

  /** Counts places that are not read, and returns whether any of them is linked. */
  boolean pass(int placeCount) {
    int before = nextLink;
    nextPlace += placeCount;
    while (nextLink < linkedPlaces.length && linkedPlaces[nextLink] < nextPlace) {
      nextLink++;
    }
    return nextLink > before;
  }

  @SuppressWarnings("unchecked") // The second reading meets the same type at the same place.
  private <T> @Nullable T readOwn(
      CompoundCodec<T> codec, @Nullable T target, int places, Input in, int depth) {
    int place = nextPlace;
    pass(1);
    boolean ofOuter = holdsLateField;
    holdsLateField = false;
    T into = target == null && isSecondReading ? (T) holders.get(place) : target;
    int placesOfOuter = placesOfHolder;
    placesOfHolder = places;
    T value = codec.readInto(into, in, depth);
    placesOfHolder = placesOfOuter;
    if (holdsLateField) {
      holders.put(place, value);
    }
    holdsLateField = ofOuter;
    return value;
  }

  private @Nullable Object givenAtNextPlace(CompoundCodec<?> codec) {
    return nextPlace < given.length && given[nextPlace] instanceof Note it && it.isLoadedBy(codec)
        ? it.object()
        : null;
  }

  private @Nullable Shared sharedAtNextPlace(CompoundCodec<?> codec) {
    return nextLink < linkedPlaces.length && linkedPlaces[nextLink] == nextPlace
        ? find(first[nextLink], codec)
        : null;
  }

  @SuppressWarnings("ReferenceEquality")
  private Shared find(int index, CompoundCodec<?> codec) {
    for (Shared it = shared[index]; it != null; it = it.asOtherType) {
      if (it.codec == codec || Links.sameType(it.codec, codec)) {
        return it;
      }
    }
    shared[index] = new Shared(codec, shared[index]);
    return shared[index];
  }
}
