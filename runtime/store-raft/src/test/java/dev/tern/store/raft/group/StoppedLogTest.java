package dev.tern.store.raft.group;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.store.LogLineage;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.log.BackgroundJobs;
import dev.tern.store.raft.group.log.SegmentLog;
import dev.tern.store.raft.machine.RegionRules;
import dev.tern.store.raft.standby.StoppedLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a promotion may take from a disk whose entry 4 is a cold start, and whose 7 is unsure. */
class StoppedLogTest {
  private static final byte[] COMMIT = {0, 1};

  @TempDir Path folder;

  @Test
  void itEndsBeforeTheNextColdStartAndAtTheLastEntryThatIsKnownToBeCommitted() throws IOException {
    try (SegmentLog log =
        new SegmentLog(
            folder, LogPosition.NONE, 4096, BackgroundJobs.threads(), _ -> folder, _ -> {})) {
      for (long index = 1; index <= 7; index++) {
        LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(index, 1));
        entry.setData(ByteBuffer.wrap(index == 4 ? new RegionRules(0, 1).coldStart(9) : COMMIT));
        log.appendEntries(List.of(entry));
      }
      StoppedLog left =
          new StoppedLog(new CommittedLog(log, log.last()), 7, 6, false, () -> LogLineage.ORIGIN);

      assertThat(positionsAfter(left, 1)).containsExactly(2L, 3L);
      assertThat(positionsAfter(left, 3)).isEmpty();
      assertThat(positionsAfter(left, 4)).containsExactly(5L, 6L);
      assertThat(left.mayHoldUpdatesAfter(6)).isTrue();
      assertThat(left.mayHoldUpdatesAfter(7)).isFalse();
    }
  }

  private static List<Long> positionsAfter(StoppedLog log, long after) {
    return requireNonNull(log.read(after, log.provedThrough(), 1 << 20)).entries().stream()
        .map(ShippedEntry::position)
        .toList();
  }
}
