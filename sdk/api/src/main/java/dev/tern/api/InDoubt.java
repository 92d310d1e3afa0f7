package dev.tern.api;

import org.jspecify.annotations.Nullable;

/**
 * The call was cut short, and may or may not have been applied. A repeat with the same idempotency
 * key tells which; a repeat without one may apply it twice.
 */
public final class InDoubt extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final @Nullable String idempotencyKey;

  public InDoubt(String reason) {
    this(reason, null);
  }

  public InDoubt(String reason, @Nullable String idempotencyKey) {
    super(reason, null, false, false);
    this.idempotencyKey = idempotencyKey;
  }

  /**
   * The key under which to repeat the call, and so await its outcome. A task that was given none
   * gets one here. Null for an update that was given none.
   */
  public @Nullable String idempotencyKey() {
    return idempotencyKey;
  }
}
