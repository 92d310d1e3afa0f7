package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a state comes back just as it is. A save passes it, and so does whatever enters a
 * state without one: a migration's result, and the initial value of an added field.
 */
public record RoundTripCheck<T>(
    BiConsumer<T, Output> writer,
    Function<Input, T> reader,
    @Nullable UnknownFields unknownFields) {

  /** Leaves bytes in the empty output that load as this value, and returns what they load as. */
  public T store(T value, Output state) {
    StateWriting writing = StateWriting.byFields();
    return require(value, write(value, state, unknownFields, writing), writing, Integer.MAX_VALUE);
  }

  /**
   * As {@link #store}, for a state that has been written from its fields. Where an accessor undoes
   * what its record's constructor does, the bytes become those that the accessors give.
   */
  public T require(T value, Output state, StateWriting writing, int mostBytes) {
    try {
      return requireLoadedFrom(state, state, writing);
    } catch (Malformed changed) {
      Output shown = write(value, roomFor(state), unknownFields, StateWriting.byAccessors());
      if (shown.size() > mostBytes
          || Arrays.equals(state.array(), 0, state.size(), shown.array(), 0, shown.size())) {
        throw changed;
      }
      T loaded = requireLoadedFrom(shown, state, writing);
      state.truncate(0).writeRaw(shown.toBytes());
      return loaded;
    }
  }

  private T requireLoadedFrom(Output bytes, Output state, StateWriting writing) {
    Input written = new Input(bytes.array(), 0, bytes.size());
    T loaded = reader.apply(written);
    StateWriting again = StateWriting.byFields();
    if (!Links.isKeptBy(state, write(loaded, roomFor(state), written.unknownFields(), again))) {
      throw new Malformed("loading would change the state; no constructor or @OnLoad may alter it");
    }
    writing.requireUpkeepIn(again);
    return loaded;
  }

  private Output write(T value, Output out, @Nullable UnknownFields unknown, StateWriting way) {
    out.setUnknownFields(unknown);
    out.setStateWriting(way);
    writer.accept(value, out);
    return out;
  }

  private static Output roomFor(Output state) {
    return new Output(state.size() + 16);
  }
}
