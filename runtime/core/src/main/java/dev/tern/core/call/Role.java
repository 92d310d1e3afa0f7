package dev.tern.core.call;

import dev.tern.api.Identity;
import java.util.Locale;

/** The roles that need no {@link AccessRule}. Any others are the application's own. */
public enum Role {
  /** May do everything. */
  ADMIN,
  /** May call any actor, as a game's own servers do. */
  SERVICE,
  /** May read the metrics, the status and the console. */
  OBSERVER;

  private final String claim = name().toLowerCase(Locale.ROOT);

  /** The role as a token spells it. */
  public String claim() {
    return claim;
  }

  /**
   * Only a cluster that asks for no credentials has anonymous callers, and they may do anything.
   */
  public boolean isHeldBy(Identity identity) {
    return identity.isAnonymous() || identity.hasRole(claim) || identity.hasRole(ADMIN.claim);
  }
}
