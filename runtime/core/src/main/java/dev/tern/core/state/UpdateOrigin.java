package dev.tern.core.state;

import dev.tern.api.spi.Answer;
import org.jspecify.annotations.Nullable;

/** Where an update came from. It is consulted only if the update asks for an effect. */
public interface UpdateOrigin {
  UpdateOrigin UNKNOWN = () -> "";

  /** The player whom its letters are held against, as the quarantine names him; or empty. */
  String player();

  /** Null unless an update from here may ask for no effect. */
  default @Nullable Answer objectionToEffects() {
    return null;
  }

  default boolean isLetter() {
    return false;
  }
}
