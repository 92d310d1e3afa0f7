package dev.tern.store.raft.standby;

import dev.tern.core.standby.LogSpan;
import dev.tern.store.raft.group.CommittedLog;
import dev.tern.store.raft.machine.ColdStartRow;
import org.jspecify.annotations.Nullable;

/**
 * What a stopped replica knows to be committed, up to its group's next cold start. Beyond that, two
 * disks may be of rival histories, whose positions mean different entries.
 */
public final class StoppedLog extends CommittedSpans {
  private final CommittedLog log;

  public StoppedLog(CommittedLog log) {
    super(log);
    this.log = log;
  }

  @Override
  @Nullable LogSpan read(long after, long last, int maxBytes) {
    long warm = after;
    for (long bytes = 0; warm < last && bytes <= maxBytes; warm++) {
      if (!(log.entry(warm + 1) instanceof CommittedLog.Committed next)) {
        break;
      }
      bytes += next.body().remaining();
      if (ColdStartRow.isSetBy(next.body())) {
        break;
      }
    }
    return super.read(after, warm, maxBytes);
  }
}
