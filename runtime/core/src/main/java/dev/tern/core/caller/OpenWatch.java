package dev.tern.core.caller;

/** A watch that has begun. To run it is to stop it. */
@FunctionalInterface
public interface OpenWatch extends Runnable {
  /**
   * Says when, by the loop's clock, the client for whom a gateway watches last showed life. Until
   * this is first called, it counts as alive for as long as the watch is open.
   */
  default void wasAliveAt(long atMs) {}

  /** Has it rest for so long after each value, and then be given the latest. */
  default void restBetweenValues(long restMs) {}
}
