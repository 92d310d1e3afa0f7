package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One field of a new object, cut out so that it can be given to objects that were stored without
 * it. It knows which of its {@linkplain Links places} hold an object that is held twice.
 */
public final class AddedField {
  /**
   * @param place counted from the field's first
   * @param object the id of the first field that holds it, and then its place there
   */
  private record SharedPlace(int place, long object) {}

  private final byte[] stored;
  private final int tag;
  private final int places;
  private final List<SharedPlace> shared = new ArrayList<>();

  private AddedField(Input in) {
    int start = in.position();
    tag = in.readInt();
    places = Signatures.skip(Signatures.read(tag & 0xFF, in, 0), in, 0);
    stored = Arrays.copyOfRange(in.array(), start, in.position());
  }

  /** The fields of an object that was written as a state, by their tags. */
  public static Map<Integer, AddedField> allIn(byte[] state) {
    Input in = new Input(state);
    Links links = Links.of(in) instanceof Links it ? it : Links.NONE;
    long[] objects = new long[links.places().length];
    Map<Integer, AddedField> all = new HashMap<>();
    int start = 1;
    int link = 0;
    for (int left = Sizes.read(in); left > 0; left--) {
      AddedField field = new AddedField(in);
      if (field.tag == Links.FIELD.tag()) {
        continue;
      }
      for (; link < objects.length && links.places()[link] < start + field.places; link++) {
        int place = links.places()[link] - start;
        int previous = links.previous()[link];
        objects[link] =
            previous == Links.FIRST ? (long) field.id() << 32 | place : objects[previous];
        field.shared.add(new SharedPlace(place, objects[link]));
      }
      start += field.places;
      all.put(field.tag, field);
    }
    return all;
  }

  /** The links among fields that follow each other in a struct, or null if there are none. */
  static @Nullable Links linksAmong(List<AddedField> fields) {
    int count = fields.stream().mapToInt(it -> it.shared.size()).sum();
    if (count == 0) {
      return null;
    }
    Links links = new Links(new int[count], new int[count]);
    Map<Long, Integer> last = new HashMap<>();
    int start = 1;
    int link = 0;
    for (AddedField field : fields) {
      for (SharedPlace it : field.shared) {
        links.places()[link] = start + it.place;
        links.previous()[link] = last.getOrDefault(it.object, Links.FIRST);
        last.put(it.object, link++);
      }
      start += field.places;
    }
    return links;
  }

  /** Reads a header and a value, and the shared places that follow them. */
  public static AddedField read(byte[] bytes) {
    Input in = new Input(bytes);
    AddedField field = new AddedField(in);
    while (in.remaining() > 0) {
      field.shared.add(new SharedPlace(in.readVarInt(), in.readLong()));
    }
    return field;
  }

  public byte[] toBytes() {
    Output out = new Output().writeRaw(stored);
    shared.forEach(it -> out.writeVarLong(it.place).writeLong(it.object));
    return out.toBytes();
  }

  public boolean sharesWith(AddedField other) {
    return !Collections.disjoint(sharedObjects(), other.sharedObjects());
  }

  /** Whether the two are equal, whichever of their objects are one. */
  public boolean hasValueOf(AddedField other) {
    return Arrays.equals(stored, other.stored);
  }

  /** The header and the value. */
  public byte[] valueBytes() {
    return stored.clone();
  }

  int id() {
    return Field.idIn(tag);
  }

  /** Writes the header and the value. */
  void write(Output out) {
    out.writeRaw(stored);
  }

  private Set<Long> sharedObjects() {
    return shared.stream().map(SharedPlace::object).collect(Collectors.toSet());
  }
}
