package dev.tern.recovery;

import dev.tern.api.spi.Answer;

/** Reads versions that may have leapt. */
final class Versions {
  /** How many updates an actor has had, which the last digits of its version go on counting. */
  static long updatesIn(Answer confirmed) {
    return ((Answer.Confirmed) confirmed).version() % 1_000_000;
  }

  private Versions() {}
}
