package dev.tern.simulator.store;

import dev.tern.core.store.Store;

/**
 * A client's write. It rests on every other that was confirmed to the same host before it was asked
 * for, as a gift's receipt rests on its payment.
 *
 * @param confirmedNanos {@link Long#MAX_VALUE} if it never was
 * @param group the one that confirmed it. Another may have logged it, and then sent it on.
 */
record AskedWrite(long id, int shard, Store host, long askedNanos, long confirmedNanos, int group) {
  boolean isConfirmed() {
    return confirmedNanos != Long.MAX_VALUE;
  }

  AskedWrite confirmedAt(long nanos) {
    return new AskedWrite(id, shard, host, askedNanos, nanos, host.groupOf(shard));
  }

  boolean restsOn(AskedWrite other) {
    return host.equals(other.host) && other.confirmedNanos < askedNanos;
  }
}
