package dev.tern.core.access;

import dev.tern.api.Identity;
import java.util.function.BooleanSupplier;

/**
 * A token that has been verified.
 *
 * @param keyTrusted whether the key that signed the token is still in use; asked on every call
 */
public record VerifiedToken(Identity identity, long expiresAtMs, BooleanSupplier keyTrusted) {
  /** What everyone holds in a cluster that asks for no credentials. */
  public static final VerifiedToken OPEN = until(Long.MAX_VALUE, Identity.ANONYMOUS);

  public static VerifiedToken until(long expiresAtMs, Identity identity) {
    return new VerifiedToken(identity, expiresAtMs, () -> true);
  }

  public boolean validAt(long wallMs) {
    return wallMs < expiresAtMs && keyTrusted.getAsBoolean();
  }
}
