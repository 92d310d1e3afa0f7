package dev.tern.api;

import java.time.Instant;
import java.util.random.RandomGenerator;

/**
 * What an update or a query may know of the world. Declare it as a method's first parameter. An
 * update that runs twice, tentatively and then for good, sees the same time and the same draws.
 */
public interface Context {
  /** The actor's key. */
  String key();

  /** When the call was accepted. */
  Instant now();

  /**
   * Random numbers seeded by the call's id and time, which a caller can foresee. Not fit for
   * secrets or prizes.
   */
  RandomGenerator random();
}
