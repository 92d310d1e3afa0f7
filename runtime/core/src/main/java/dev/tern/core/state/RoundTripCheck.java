package dev.tern.core.state;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Links;
import dev.tern.api.spi.codec.StateWriting;
import dev.tern.api.spi.codec.UnknownFields;
import dev.tern.core.Limits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a state comes back just as it is.
 *
 * @param state as it was written from its fields
 */
record RoundTripCheck(ActorType<Object> type, Output state, StateWriting writing) {

  /**
   * Leaves bytes in the state that load as this very actor, or throws. Where an accessor undoes
   * what its record's constructor does, they are those that the accessors give.
   */
  void require(Object actor, @Nullable UnknownFields unknownFields) {
    try {
      requireLoadedFrom(state);
    } catch (Malformed changed) {
      Output shown = write(actor, unknownFields, StateWriting.byAccessors());
      if (isState(shown) || shown.size() > Limits.STATE_BYTES) {
        throw changed;
      }
      requireLoadedFrom(shown);
      state.truncate(0).writeRaw(shown.toBytes());
    }
  }

  private void requireLoadedFrom(Output bytes) {
    Input written = new Input(bytes.array(), 0, bytes.size());
    Object loaded = type.readState(written);
    StateWriting again = StateWriting.byFields();
    if (!Links.isKeptBy(state, write(loaded, written.unknownFields(), again))) {
      throw new Malformed("loading would change the state; no constructor or @OnLoad may alter it");
    }
    writing.requireUpkeepIn(again);
  }

  private Output write(Object actor, @Nullable UnknownFields unknownFields, StateWriting way) {
    Output out = new Output(state.size() + 16);
    out.setUnknownFields(unknownFields);
    out.setStateWriting(way);
    type.writeState(actor, out);
    return out;
  }

  private boolean isState(Output other) {
    return Arrays.equals(state.array(), 0, state.size(), other.array(), 0, other.size());
  }
}
