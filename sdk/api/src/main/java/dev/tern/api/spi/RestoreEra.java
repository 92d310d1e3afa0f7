package dev.tern.api.spi;

import dev.tern.api.Context;

/** What the runtime's contexts tell those game parts whose actors must agree with each other. */
public interface RestoreEra {
  /**
   * Rises as each restore begins that may take back some actors and not others. Hosts hear of that
   * at different times, so an update of a multi-instance actor must not read it.
   */
  int restoreEra();

  static int of(Context context) {
    return context instanceof RestoreEra it ? it.restoreEra() : 0;
  }
}
