package dev.tern.api.spi;

/** What the runtime's contexts tell an {@code EventLog}. */
public interface EventFloor {
  /** Numbers below this may have been given to events that were taken back. */
  long eventFloor();
}
