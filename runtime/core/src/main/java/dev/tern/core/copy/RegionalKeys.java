package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.call.CallMessage;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.cluster.DateLeaps;

/**
 * Disk format 3 kept the key of a shared actor's update only in the region that took it. So a key
 * that a copy does not know must not run while it may be from before the upgrade.
 */
final class RegionalKeys {
  static final Answer DOUBT =
      new Answer.InDoubt(
          "this key may have been used in another region before the upgrade from disk format 3; repeat it there, or read the actor, or wait until the upgrade is 15 minutes old");

  private RegionalKeys() {}

  /** Of what actors send, only a task's call with a stamp has a key that a program chose. */
  static boolean mayInclude(CallMessage.Call call, Cluster cluster) {
    long upgradedAtMs = cluster.leftFormat3AtMs();
    return upgradedAtMs != 0
        && call.id().chosen()
        && (!CallMessage.isOfActor(call.ticket()) || call.floor() != 0)
        && call.bornMs() - DateLeaps.KEY_LASTS_MS <= upgradedAtMs
        && cluster.topology().regions().size() > 1;
  }
}
