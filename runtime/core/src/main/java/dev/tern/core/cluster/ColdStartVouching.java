package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.port.Loop;
import dev.tern.core.store.Store;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The cold starts of Tern's own store that this host's shards wait on, and those that an operator
 * has vouched for. Such a word never lapses, since a store that goes back has a cold start with
 * another id. A founder does not learn every group's id, so its word names none.
 */
final class ColdStartVouching {
  /** One for each group that there can be. */
  private static final int MOST_KEPT = Limits.SHARDS;

  /** Stands among the ids for a founder's word. */
  private static final long FOUNDING = Store.NO_COLD_START;

  private final Loop loop;
  private final long[] awaited = new long[Limits.SHARDS];

  /** When each was first known to be vouched for, oldest first. */
  private final SequencedMap<Long, Long> vouchedAtMs = new LinkedHashMap<>();

  ColdStartVouching(Loop loop) {
    this.loop = loop;
  }

  void await(int shard, long coldStart) {
    awaited[shard] = coldStart;
  }

  boolean waits() {
    return Arrays.stream(awaited).anyMatch(it -> it != Store.NO_COLD_START && !vouchedFor(it));
  }

  boolean vouchedFor(long coldStart) {
    return vouchedAtMs.containsKey(coldStart);
  }

  boolean vouchedForFounding() {
    return vouchedFor(FOUNDING);
  }

  void vouchForFounding() {
    vouchedAtMs.putIfAbsent(FOUNDING, loop.millis());
  }

  long vouchedAtMs(long coldStart) {
    return vouchedAtMs.getOrDefault(coldStart, 0L);
  }

  List<Long> vouched() {
    return List.copyOf(vouchedAtMs.keySet());
  }

  /** Takes a word for those that its shards wait on now, and for no later one. */
  void vouchForAwaited() {
    vouchFor(Arrays.stream(awaited).filter(it -> it != Store.NO_COLD_START).boxed().toList());
  }

  void vouchFor(Collection<Long> coldStarts) {
    coldStarts.forEach(it -> vouchedAtMs.putIfAbsent(it, loop.millis()));
    while (vouchedAtMs.size() > MOST_KEPT) {
      vouchedAtMs.pollFirstEntry();
    }
  }
}
