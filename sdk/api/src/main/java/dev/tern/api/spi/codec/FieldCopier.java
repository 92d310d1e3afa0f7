package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.SharedWriting.Note;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Copies the values of some fields once, by saving and loading them as if they were a state. */
final class FieldCopier implements CompoundCodec<List<@Nullable Object>> {
  /**
   * @param isFinal whether only the contents of its collection are kept
   */
  record Slot(Field field, Codec<Object> codec, boolean isFinal) {
    @SuppressWarnings("unchecked") // The codec is given only values of its field.
    static Slot of(Field field, Codec<?> codec, boolean isFinal) {
      return new Slot(field, (Codec<Object>) codec, isFinal);
    }
  }

  /** The two lists of mutable objects match index by index. */
  record Copied(List<@Nullable Object> values, List<Note> originals, List<Note> copies) {}

  private final List<Slot> slots;
  private final Input state;
  private final int fieldDepth;
  private final UnaryOperator<List<Note>> standIns;
  private @Nullable List<Note> originals;
  private List<Note> given = List.of();
  private List<Note> lastWritten = List.of();

  /**
   * @param state the one that is being loaded
   * @param standIns is shown the mutable objects, and names those places at which the copy is to
   *     hold an object that exists already
   */
  FieldCopier(List<Slot> slots, Input state, int fieldDepth, UnaryOperator<List<Note>> standIns) {
    this.slots = slots;
    this.state = state;
    this.fieldDepth = fieldDepth;
    this.standIns = standIns;
  }

  /** Throws if the values would not come back as they are. */
  Copied copy(List<@Nullable Object> values) {
    List<@Nullable Object> loaded =
        new RoundTripCheck<>(this::save, this::load, state.unknownFields())
            .store(values, new Output());
    return new Copied(loaded, Objects.requireNonNull(originals), lastWritten);
  }

  private void save(List<@Nullable Object> values, Output out) {
    state.setDetour(out::size);
    lastWritten = Structs.writeWithLinks(this, values, out, false).notes();
    if (originals == null) {
      originals = lastWritten;
      given = standIns.apply(originals);
    }
  }

  private List<@Nullable Object> load(Input in) {
    state.setDetour(in::progress);
    in.setUnknownFields(state.unknownFields());
    return Objects.requireNonNull(SharedReading.readAround(given, this, in));
  }

  @Override
  public Shape shape() {
    return new Shape.Struct("some fields", () -> slots.stream().map(Slot::field).toList());
  }

  @Override
  public void write(@Nullable List<@Nullable Object> values, Output out, int unusedDepth) {
    Structs.place(values, this, false, out);
    Sizes.write(slots.size(), out);
    for (int i = 0; i < slots.size(); i++) {
      Slot slot = slots.get(i);
      Object value = Objects.requireNonNull(values).get(i);
      slot.field.writeHeader(out);
      if (slot.isFinal) {
        ((RefillingCodec<Object>) slot.codec).writeForRefill(value, out, fieldDepth);
      } else {
        slot.codec.write(value, out, fieldDepth);
      }
    }
  }

  @Override
  public List<@Nullable Object> readInto(
      @Nullable List<@Nullable Object> unused, Input in, int unusedDepth) {
    boolean hasLinks = Sizes.read(in) > slots.size();
    if (hasLinks) {
      Field.skip(in.readInt(), in);
    }
    List<@Nullable Object> values = new ArrayList<>();
    slots.forEach(it -> values.add(it.codec.read(it.field.open(in.readInt(), in), fieldDepth)));
    return values;
  }
}
