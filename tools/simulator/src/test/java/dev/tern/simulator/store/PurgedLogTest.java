package dev.tern.simulator.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.log.SegmentLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** A log that has been purged for an erasure. */
final class PurgedLogTest {
  @Test
  void aPowerCutBringsNoDeletedFileBack() throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      SimDisk disk = new SimDisk();
      writeAndPurge(disk);

      disk.losePower(new SplittableRandom(seed));

      assertThat(disk.files().values())
          .map(it -> new String(it, ISO_8859_1).contains("secret"))
          .containsOnly(false);
    }
  }

  /** The log is left open, as a power cut finds it. */
  private static void writeAndPurge(SimDisk disk) throws IOException {
    Queue<Runnable> jobs = new ArrayDeque<>();
    SegmentLog log =
        new SegmentLog(
            disk.mount().resolve("log"),
            LogPosition.NONE,
            1 << 10,
            jobs::add,
            _ -> Assertions.fail("the log is not damaged"),
            Assertions::fail);
    for (long index = 1; !log.purgeThrough(3); index++) {
      assertThat(index).isLessThan(20);
      LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
      entry.setId(new LogId(index, 1));
      entry.setData(ByteBuffer.wrap((index <= 3 ? "secret" : "ticket").getBytes(ISO_8859_1)));
      assertThat(log.appendEntry(entry)).isTrue();
      log.truncatePrefix(index);
      while (jobs.poll() instanceof Runnable job) {
        job.run();
      }
    }
  }
}
