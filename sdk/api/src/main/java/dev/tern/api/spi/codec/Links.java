package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which places in a state hold one and the same object. A <i>place</i> counts the records, classes,
 * arrays and collections that begin before it in the bytes, whether or not the reader knows them.
 *
 * <p>An object is written in full at each of its places, so the bytes are still a tree to whatever
 * goes by shapes, and any of the fields can be dropped. The links are one more field of the actor,
 * which comes first, and which a state that shares nothing lacks.
 *
 * @param places those that are linked, in rising order
 * @param previous for each of them, the index of the last one with the same object, or {@link
 *     #FIRST}
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record Links(int[] places, int[] previous) {
  /** No Java field has this name, and the compiler lets none have its id. */
  public static final Field FIELD =
      Field.of("", "(links)", new Shape.ArrayOf(Shape.Primitive.BYTE));

  static final int FIRST = -1;

  static final Links NONE = new Links(new int[0], new int[0]);

  /** Reads the links of the state that follows, if it has any. The input is left where it was. */
  static @Nullable Links of(Input state) {
    Input in = new Input(state.array(), state.position(), state.remaining());
    if (Sizes.read(in) <= 0 || in.readInt() != FIELD.tag()) {
      return null;
    }
    int size = Sizes.read(FIELD.open(FIELD.tag(), in));
    Input list = new Input(in.array(), in.skip(size), size);
    int[] places = new int[list.readCount()];
    int[] previous = new int[places.length];
    for (int i = 0; i < places.length; i++) {
      int before = i == 0 ? 0 : places[i - 1];
      places[i] = before + list.readVarInt();
      int back = list.readVarInt();
      if (places[i] <= before || back > i) {
        throw new Malformed("the links between shared objects are out of order");
      }
      previous[i] = back == 0 ? FIRST : i - back;
    }
    list.expectEnd();
    return new Links(places, previous);
  }

  /**
   * Whether two states are the same, but that the second may link more. An unmodifiable collection
   * is not linked, and yet comes back as one if the object that holds it does.
   */
  public static boolean isKeptBy(Output state, Output loaded) {
    Input one = new Input(state.array(), 0, state.size());
    Input other = new Input(loaded.array(), 0, loaded.size());
    if (!(of(one) instanceof Links fewer && of(other) instanceof Links more)) {
      return Arrays.equals(state.array(), 0, state.size(), loaded.array(), 0, loaded.size());
    }
    for (Input in : List.of(one, other)) {
      Sizes.read(in);
      Field.skip(in.readInt(), in);
    }
    return more.include(fewer)
        && Arrays.equals(
            state.array(),
            one.position(),
            state.size(),
            loaded.array(),
            other.position(),
            loaded.size());
  }

  /** For each linked place, the index of the first one with the same object. */
  int[] firsts() {
    int[] first = new int[places.length];
    for (int i = 0; i < first.length; i++) {
      first[i] = previous[i] == FIRST ? i : first[previous[i]];
    }
    return first;
  }

  private boolean include(Links fewer) {
    int[] first = firsts();
    int[] firstHere = new int[fewer.places.length];
    for (int i = 0; i < firstHere.length; i++) {
      int at = Arrays.binarySearch(places, fewer.places[i]);
      if (at < 0 || (fewer.previous[i] != FIRST && firstHere[fewer.previous[i]] != first[at])) {
        return false;
      }
      firstHere[i] = first[at];
    }
    return true;
  }

  /** Adds the field to the state that was written from {@code start} on. */
  void insertInto(Output out, int start) {
    // Distances, so that a new object changes few of these bytes and a delta stays small.
    Output list = new Output().writeVarLong(places.length);
    for (int i = 0; i < places.length; i++) {
      list.writeVarLong(places[i] - (i == 0 ? 0 : places[i - 1]));
      list.writeVarLong(previous[i] == FIRST ? 0 : i - previous[i]);
    }
    Input state = new Input(Arrays.copyOfRange(out.array(), start, out.size()));
    Sizes.write(Sizes.read(state) + 1, out.truncate(start));
    FIELD.writeHeader(out);
    ArrayCodecs.writeBytes(list.toBytes(), out);
    out.writeRaw(state.array(), state.position(), state.remaining());
  }

  /** Whether an object that was read as the one type can be held as the other. */
  static boolean sameType(Codec<?> one, Codec<?> other) {
    return sameType(one.shape(), other.shape())
        && one.loadedClasses().toList().equals(other.loadedClasses().toList());
  }

  private static boolean sameType(Shape one, Shape other) {
    boolean same =
        switch (one.bare()) {
          case Shape.Struct it ->
              other.bare() instanceof Shape.Struct that && it.codec() == that.codec();
          case Shape.EnumOf it -> it.equals(other.bare());
          default -> one.sameKind(other) && one.isRestricted() == other.isRestricted();
        };
    for (int i = 0; same && i < one.arguments().size(); i++) {
      same = sameType(one.arguments().get(i), other.arguments().get(i));
    }
    return same;
  }
}
