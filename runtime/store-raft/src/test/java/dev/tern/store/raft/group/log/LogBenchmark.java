package dev.tern.store.raft.group.log;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.sun.management.OperatingSystemMXBean;
import dev.tern.store.raft.group.guard.LogPosition;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;

/** Compares the two logs; journal/raft-log.md has the results. Takes a folder to work in. */
final class LogBenchmark {
  private static final int APPENDS = 6000;
  private static final int KEPT_BYTES = 64 << 20;

  private LogBenchmark() {}

  public static void main(String[] args) throws IOException {
    for (int bytes : new int[] {200, 200, 8 << 10, 64 << 10}) {
      for (boolean rocks : new boolean[] {true, false, true, false}) {
        Path folder = Files.createTempDirectory(Path.of(args[0]), "log");
        LogStorage log =
            rocks
                ? new RocksDBLogStorage(folder.toString(), new RaftOptions())
                : new SegmentLog(
                    folder,
                    LogPosition.NONE,
                    8 << 20,
                    ForkJoinPool.commonPool()::execute,
                    _ -> folder,
                    _ -> {});
        measure(log, bytes);
        log.shutdown();
        if (log instanceof SegmentLog segments) {
          segments.close();
        }
        DurableFolders.delete(folder);
      }
    }
  }

  private static void measure(LogStorage log, int bytes) throws IOException {
    LogStorageOptions options = new LogStorageOptions();
    options.setGroupId("benchmark");
    options.setConfigurationManager(new ConfigurationManager());
    options.setLogEntryCodecFactory(LogEntryV2CodecFactory.getInstance());
    log.init(options);
    byte[] data = new byte[bytes];
    ThreadLocalRandom.current().nextBytes(data);
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long[] nanos = new long[APPENDS];
    long cpuBefore = system.getProcessCpuTime();
    for (int i = 0; i < APPENDS; i++) {
      LogEntry entry = SegmentLogTest.entry(1, i + 1);
      entry.setData(ByteBuffer.wrap(data));
      long began = System.nanoTime();
      if (log.appendEntries(List.of(entry)) != 1 || log.getEntry(i + 1) == null) {
        throw new IOException("the append failed");
      }
      nanos[i] = System.nanoTime() - began;
      if (i > KEPT_BYTES / bytes && i % 500 == 0) {
        log.truncatePrefix(i - KEPT_BYTES / bytes);
      }
    }
    long cpuUs = (system.getProcessCpuTime() - cpuBefore) / 1000 / APPENDS;
    Arrays.sort(nanos);
    System.out.printf(
        "%-18s %6d B: p50 %5d us, p99 %6d us, CPU %4d us%n",
        log.getClass().getSimpleName(),
        bytes,
        nanos[APPENDS / 2] / 1000,
        nanos[APPENDS * 99 / 100] / 1000,
        cpuUs);
  }
}
