package dev.tern.api;

import dev.tern.api.spi.ActorMethod;
import org.jspecify.annotations.Nullable;

/**
 * An update that is yet to be made, or a task that is yet to be started. Write one with a
 * reference's {@code to(key)} or {@code self()}, and hand it to an {@link UpdateContext}.
 *
 * @param key null for the actor that sends it
 * @param otherwise what is sent if this is rejected
 */
public record Letter(
    ActorMethod method, @Nullable String key, byte[] arguments, @Nullable Letter otherwise) {
  /**
   * This letter and, should it be rejected or its actor be deleted, another in its place. Of such a
   * chain at most one is applied. Without it, a rejection is only logged.
   */
  public Letter orElse(Letter fallback) {
    return new Letter(
        method, key, arguments, otherwise == null ? fallback : otherwise.orElse(fallback));
  }
}
