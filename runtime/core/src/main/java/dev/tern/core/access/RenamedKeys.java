package dev.tern.core.access;

import dev.tern.api.spi.Answer;
import dev.tern.core.cluster.DateLeaps;

/**
 * Disk format 3 gave other ids to a subject's idempotency keys, and to HTTP keys that are not
 * ASCII. Their outcomes cannot be found, so such a key must not run if it may be from before the
 * upgrade.
 *
 * @param upgradedAtMs when this node left that format, or 0 if it never had it
 */
public record RenamedKeys(long upgradedAtMs) {
  public static final RenamedKeys NONE = new RenamedKeys(0);

  public static final Answer.InDoubt DOUBT =
      new Answer.InDoubt(
          "this key may have been used before the upgrade from disk format 3, under another id; read the actor, or give a new key its date, or wait until the upgrade is 15 minutes old");

  /** Such a receipt would be looked for under another id, and its update be called lost. */
  public static final Answer.InDoubt DOUBT_OF_RECEIPT =
      new Answer.InDoubt(
          "this receipt may be from before the upgrade from disk format 3; read the actor, or ask again once the upgrade is 30 minutes old");

  /** By then a host has written off every earlier receipt, and says that it has expired. */
  private static final long RECEIPTS_LAST_MS = 30 * 60_000;

  /** Whether a subject's receipt may be from before the upgrade, which none shows. */
  public boolean mayIncludeReceipts(long nowMs) {
    return mayInclude(nowMs - RECEIPTS_LAST_MS);
  }

  /** Whether a key of this date may have been used before the upgrade. */
  public boolean mayInclude(long firstUseMs) {
    return upgradedAtMs != 0 && firstUseMs <= upgradedAtMs;
  }

  /** The same, where only the date of the call is known. */
  public boolean mayIncludeKeyOfCall(long bornMs) {
    return mayInclude(bornMs - DateLeaps.KEY_LASTS_MS);
  }
}
