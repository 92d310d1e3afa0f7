package dev.tern.transport;

import dev.tern.core.access.AccessPolicy;
import dev.tern.core.access.VerifiedToken;
import org.jspecify.annotations.Nullable;

/** Decides which clients come in, and what they may do. Any thread may ask it. */
public interface ClientAuthenticator {
  /**
   * Verifies a token.
   *
   * @throws dev.tern.api.Invalid with a reason that quotes nothing from the token
   */
  VerifiedToken admit(@Nullable String token);

  AccessPolicy policy();

  /** Null if nobody is limited, as where no token is asked for. */
  default @Nullable RateLimits rates() {
    return null;
  }

  /** How many connections of each kind to take. */
  default OpenFiles openFiles() {
    return OpenFiles.HERE;
  }
}
