package dev.tern.api.spi;

/** What passes between the runtime's contexts and an {@code EventLog}. */
public interface EventFloor {
  /** Numbers below this may have been given to events that were taken back. */
  long eventFloor();

  /** Says that an event has got this number, so that a later floor can lie just above it. */
  default void published(long number) {}
}
