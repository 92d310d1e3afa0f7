package dev.tern.api;

/**
 * The call was cut short, and may or may not have been applied. A repeat with the same idempotency
 * key tells which; a repeat without one may apply it twice.
 */
public final class InDoubt extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InDoubt(String reason) {
    super(reason, null, false, false);
  }
}
