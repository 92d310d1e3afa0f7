package dev.tern.store.raft.group;

import java.util.concurrent.atomic.LongAdder;

/** What has befallen a replica's disk, over all its runs. Any thread may count. */
final class DiskCounters {
  final LongAdder failures = new LongAdder();
  final LongAdder failedChecks = new LongAdder();
  final LongAdder scrubbedBytes = new LongAdder();
  final LongAdder scrubPasses = new LongAdder();
  final LongAdder repairs = new LongAdder();
  final LongAdder rebuilds = new LongAdder();

  DiskHealth health(boolean failing, String problem) {
    return new DiskHealth(
        failing,
        problem,
        failures.sum(),
        failedChecks.sum(),
        scrubbedBytes.sum(),
        scrubPasses.sum(),
        repairs.sum(),
        rebuilds.sum());
  }
}
