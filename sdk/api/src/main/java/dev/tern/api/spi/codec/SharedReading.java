package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import java.util.HashMap;
import java.util.Map;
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

  private final int[] linkedPlaces;

  /** For each linked place, the index of the first one with the same object. */
  private final int[] first;

  private final @Nullable Shared[] shared;

  /** By their places, the objects whose final fields came too late. */
  private final Map<Integer, Object> holders = new HashMap<>();

  private int nextPlace;
  private int nextLink;
  private boolean isSecondReading;

  /** Whether a final field of the innermost object that is being read came too late. */
  private boolean holdsLateField;

  private SharedReading(Links links) {
    linkedPlaces = links.places();
    first = links.firsts();
    shared = new Shared[linkedPlaces.length];
  }

  /**
   * Reads an actor's state.
   *
   * @param target null unless the codec cannot make the actor
   */
  public static <A> @Nullable A readState(CompoundCodec<A> codec, @Nullable A target, Input in) {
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
    copy.setSharing(this);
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
    Shared it = sharedAtNextPlace(codec);
    if (it == null) {
      return readOwn(codec, target, in, depth);
    }
    if (it.isRead) {
      pass(Signatures.skip(codec.shape(), in, depth));
    } else {
      it.object = readOwn(codec, it.object != null ? (T) it.object : target, in, depth);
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
  private <T> @Nullable T readOwn(CompoundCodec<T> codec, @Nullable T target, Input in, int depth) {
    int place = nextPlace;
    pass(1);
    boolean ofOuter = holdsLateField;
    holdsLateField = false;
    T into = target == null && isSecondReading ? (T) holders.get(place) : target;
    T value = codec.readInto(into, in, depth);
    if (holdsLateField) {
      holders.put(place, value);
    }
    holdsLateField = ofOuter;
    return value;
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
