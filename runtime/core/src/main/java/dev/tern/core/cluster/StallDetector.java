package dev.tern.core.cluster;

import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a host whose commits have stopped is itself to blame. Other hosts' health proves
 * little, since they may be idle or use other groups, so it times commits of its own to every
 * group. Only a host that stays stalled while those are quick is benched, and loses its shards.
 */
final class StallDetector {
  private static final Logger LOG = LoggerFactory.getLogger(StallDetector.class);
  private static final long QUICK_MS = 250;
  private static final long PROBE_GAP_MS = 300;
  private static final long SLOW_STORE_GAP_MS = 2000;

  /** Long enough for a healthy host to notice that an outage has ended. */
  private static final long EVIDENCE_MS = 1200;

  private static final long BENCH_MS = 10_000;
  private static final int MOST_DOUBLINGS = 5;

  private final PauseAwareClock clock;
  private final Store store;
  private final FailureDetector roll;
  private int probesOut;
  private long nextProbeAtMs = MembershipTimeouts.NEVER;
  private boolean quickSoFar;
  private long quickSinceMs;

  StallDetector(PauseAwareClock clock, Store store, FailureDetector roll) {
    this.clock = clock;
    this.store = store;
    this.roll = roll;
  }

  void tick() {
    if (probesOut > 0 || clock.nowMs() < nextProbeAtMs) {
      return;
    }
    List<FailureDetector.Entry> stalled =
        roll.entries().stream().filter(entry -> entry.stalled && !roll.benched(entry)).toList();
    if (stalled.isEmpty() || !atMostHalf(stalled)) {
      quickSoFar = false;
      return;
    }
    if (!quickSoFar) {
      quickSoFar = true;
      quickSinceMs = clock.nowMs();
    }
    for (FailureDetector.Entry entry : stalled) {
      if (clock.since(Math.max(quickSinceMs, entry.stalledAtMs)) >= EVIDENCE_MS) {
        LOG.warn(
            "{} cannot commit though the store is well, and loses its shards. Check its links to the store.",
            entry.address());
        entry.benchedUntilMs =
            clock.nowMs() + (BENCH_MS << Math.min(entry.benchings++, MOST_DOUBLINGS));
      }
    }
    probe();
  }

  private boolean atMostHalf(List<FailureDetector.Entry> stalled) {
    return 2 * stalled.size() <= roll.takers().size();
  }

  private void probe() {
    long startMs = clock.nowMs();
    int groups = store.layout().open();
    nextProbeAtMs = startMs + PROBE_GAP_MS;
    probesOut = groups;
    for (int group = 0; group < groups; group++) {
      // With no writes a batch changes nothing, whatever its epoch, but it takes a commit's path.
      Output commit = new Output();
      int shard = Math.ceilDiv(group * Limits.SHARDS, groups);
      Commit.addBatch(commit, shard, 1, 0, new Output(0));
      store.commit(
          store.groupOf(shard), new Commit(commit.toBytes()), result -> probed(startMs, result));
    }
  }

  private void probed(long startMs, Result<int[]> result) {
    probesOut--;
    if (result instanceof Result.Failed || clock.since(startMs) > QUICK_MS) {
      quickSoFar = false;
      nextProbeAtMs = clock.nowMs() + SLOW_STORE_GAP_MS;
    }
  }
}
