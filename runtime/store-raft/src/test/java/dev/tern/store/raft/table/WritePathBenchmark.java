package dev.tern.store.raft.table;

import com.sun.management.OperatingSystemMXBean;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Commit.Operation;
import dev.tern.store.raft.config.StoreSettings.WritePath;
import dev.tern.store.raft.machine.RegionRequests;
import dev.tern.store.raft.machine.RegionRules;
import dev.tern.store.raft.machine.TableMachine;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Times one replica's machine, with no Raft and no network: an entry every 2 ms, and a snapshot
 * after every 256 MiB of them. Arguments: write path, traffic, seconds, memory in MiB, scratch
 * folder.
 */
final class WritePathBenchmark {
  private enum Traffic {
    /** 120,000 puts a second of 300 bytes, on 200,000 Zipf keys. */
    HOT_KEYS,
    /** 10,000 appends a second of 200 bytes, on a million stored values of 1 KiB. */
    APPENDS,
    /** 1 MiB rewritten 15 times a second, and 30 MB a second of keys that live half a second. */
    LOBBY
  }

  private static final long ENTRY_NANOS = 2_000_000;
  private static final int WARM_UP_ENTRIES = 2500;
  private static final int STORED_KEYS = 1_000_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] noise = new byte[1 << 20];
  private final long[] sequences = new long[Limits.SHARDS];
  private final Map<Integer, Output> batches = new TreeMap<>();
  private final Deque<Long> shortLived = new ArrayDeque<>();
  private final TableMachine machine;
  private final Path folder;
  private CompletableFuture<Void> snapshot = CompletableFuture.completedFuture(null);
  private long index;
  private long logBytes;
  private long writes;

  private WritePathBenchmark(TableMachine machine, Path folder) {
    this.machine = machine;
    this.folder = folder;
    random.nextBytes(noise);
  }

  static void main(String[] args) throws IOException {
    WritePath path = WritePath.valueOf(args[0]);
    long eighth = (Long.parseLong(args[3]) << 20) / 8;
    Path folder = Files.createTempDirectory(Path.of(args[4]), "write-path");
    try (BlockCache cache = new BlockCache(2 * eighth, folder);
        TableMachine machine =
            new TableMachine(
                folder,
                new RegionRules(0, 1),
                live ->
                    path == WritePath.FOLDED
                        ? new BufferedTables(live, cache, 5 * eighth, Compaction.LEVELED)
                        : new DirectTables(live, cache, 5 * eighth))) {
      String figures =
          new WritePathBenchmark(machine, folder)
              .run(Traffic.valueOf(args[1]), Integer.parseInt(args[2]));
      System.out.println(args[0] + " " + args[1] + ": " + figures);
    } finally {
      AtomicFolders.delete(folder);
    }
  }

  private String run(Traffic traffic, int seconds) throws IOException {
    prepare(traffic);
    long[] delays = new long[(int) (seconds * 1_000_000_000L / ENTRY_NANOS)];
    long cpuBefore = 0;
    long makingNanos = 0;
    long due = System.nanoTime();
    for (int i = -WARM_UP_ENTRIES; i < delays.length; i++) {
      if (i == 0) {
        cpuBefore = processCpuNanos();
        makingNanos = 0;
        writes = 0;
      }
      // Making the entry and waiting for its time are not the store's costs.
      long threadBefore = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      byte[] entry = entry(traffic);
      due += ENTRY_NANOS;
      LockSupport.parkNanos(due - System.nanoTime());
      makingNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - threadBefore;
      apply(entry);
      delays[Math.max(0, i)] = System.nanoTime() - due;
    }
    snapshot.join();
    double cpuNanos = (double) (processCpuNanos() - cpuBefore - makingNanos);
    Arrays.sort(delays);
    return "%.3f cores, %.2f us a write; an entry's delay in ms: p50 %.2f, p99 %.2f, p99.9 %.2f, max %.1f"
        .formatted(
            cpuNanos / 1e9 / seconds,
            cpuNanos / 1e3 / (double) writes,
            percentileMs(delays, 0.5),
            percentileMs(delays, 0.99),
            percentileMs(delays, 0.999),
            percentileMs(delays, 1));
  }

  private void prepare(Traffic traffic) throws IOException {
    Output fences = RegionRequests.fences();
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      RegionRequests.addFence(fences, shard, 1);
    }
    apply(fences.toBytes());
    for (int key = 0; traffic == Traffic.APPENDS && key < STORED_KEYS; key++) {
      write(key % Limits.SHARDS, Operation.PUT, key, 1024);
      if (key % 1000 == 999) {
        apply(seal());
      }
    }
    snapshot.join();
    // Starts the timed part with a log that is nearly due, so that even a short run pays for a
    // fold.
    logBytes = 230 << 20;
  }

  private byte[] entry(Traffic traffic) {
    switch (traffic) {
      case HOT_KEYS -> {
        for (int i = 0; i < 240; i++) {
          int key = (int) Math.pow(200_000, random.nextDouble());
          write(key % Limits.SHARDS, Operation.PUT, key, random.nextInt(280, 320));
        }
      }
      case APPENDS -> {
        for (int i = 0; i < 20; i++) {
          int key = random.nextInt(STORED_KEYS);
          write(key % Limits.SHARDS, Operation.APPEND, key, 200);
        }
      }
      case LOBBY -> {
        for (long key = index * 15; key < index * 15 + 15; key++) {
          write(0, Operation.PUT, key + 100, 4000);
          shortLived.add(key + 100);
        }
        while (shortLived.size() > 15 * 250) {
          write(0, Operation.DELETE, shortLived.remove(), 0);
        }
        if (index % 33 == 0) {
          write(0, Operation.PUT, random.nextInt(3), noise.length);
        }
      }
    }
    return seal();
  }

  private void write(int shard, Operation operation, long key, int length) {
    byte[] name = new Output().writeString("actor").writeLong(key).toBytes();
    Commit.addWrite(
        batches.computeIfAbsent(shard, _ -> new Output(512)), operation, name, noise, length);
    writes++;
  }

  private byte[] seal() {
    Output commit = new Output();
    batches.forEach((shard, batch) -> Commit.addBatch(commit, shard, 1, ++sequences[shard], batch));
    batches.clear();
    return RegionRequests.commit(new Commit(commit.toBytes()));
  }

  private void apply(byte[] entry) throws IOException {
    machine.apply(++index, 1, new Input(entry));
    logBytes += entry.length;
    if (logBytes >= 256 << 20 && snapshot.isDone()) {
      logBytes = 0;
      snapshot = snapshot.thenRunAsync(this::save);
    }
  }

  private void save() {
    try {
      AtomicFolders.delete(folder.resolve("snapshot"));
      machine.save(folder.resolve("snapshot"));
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static double percentileMs(long[] sortedNanos, double fraction) {
    return (double) sortedNanos[(int) ((sortedNanos.length - 1) * fraction)] / 1e6;
  }

  private static long processCpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
