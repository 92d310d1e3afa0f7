package dev.tern.core.access;

import dev.tern.core.call.CallMessage.Await;
import dev.tern.core.call.WatchKey;
import dev.tern.core.port.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one connection's watches have taken from its player's allowance. His leases are never
 * renewed, so a host keeps no watch for longer than it is charged.
 */
final class WatchQuota {
  private record Key(long watch, WatchKey question) {}

  private static final class Charge {
    final int weight;
    long heardAtMs;

    Charge(int weight) {
      this.weight = weight;
    }
  }

  private final Loop loop;
  private final SubjectQuotas allowances;
  private final String subject;
  private final Map<Key, Charge> charges = new HashMap<>();

  WatchQuota(Loop loop, SubjectQuotas allowances, String subject) {
    this.loop = loop;
    this.allowances = allowances;
    this.subject = subject;
  }

  /** Charges a new watch or renews a known one. Returns false if there is no room. */
  boolean admits(Await await) {
    Key key = new Key(await.watch(), await.question());
    Charge charge = charges.get(key);
    if (charge == null) {
      charge = new Charge(allowances.take(subject, await.question().weightBytes()));
      if (charge.weight == 0) {
        return false;
      }
      if (charges.isEmpty()) {
        loop.scheduleMs(Await.RENEW_MS, this::settle);
      }
      charges.put(key, charge);
    }
    charge.heardAtMs = loop.millis();
    return true;
  }

  /** A client could give one number to several. */
  List<WatchKey> questionsOf(long watch) {
    return charges.keySet().stream().filter(it -> it.watch() == watch).map(Key::question).toList();
  }

  private void settle() {
    for (var each = charges.values().iterator(); each.hasNext(); ) {
      Charge charge = each.next();
      if (loop.millis() - charge.heardAtMs > Await.FORGOTTEN_AFTER_MS) {
        allowances.giveBack(subject, charge.weight);
        each.remove();
      }
    }
    if (!charges.isEmpty()) {
      loop.scheduleMs(Await.RENEW_MS, this::settle);
    }
  }
}
