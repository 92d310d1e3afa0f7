package dev.tern.transport;

import dev.tern.core.access.Pass;
import dev.tern.core.access.Policy;
import org.jspecify.annotations.Nullable;

/** Decides which clients come in, and what they may do. Any thread may ask it. */
public interface Doorman {
  /**
   * Verifies a token.
   *
   * @throws dev.tern.api.Invalid with a reason that quotes nothing from the token
   */
  Pass admit(@Nullable String token);

  Policy policy();

  /** Null if nobody is limited, as where no token is asked for. */
  default @Nullable Rates rates() {
    return null;
  }
}
