package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.machine.RegionRules;
import dev.tern.store.raft.machine.TableMachine;
import dev.tern.store.raft.table.AtomicFolders;
import dev.tern.store.raft.table.BlockCache;
import dev.tern.store.raft.table.BufferedTables;
import dev.tern.store.raft.table.Compaction;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts what one replica's tables and snapshots write, read and compute for a {@link PeakStream},
 * with no Raft and no log. Arguments: actors, the store's memory for this group in MiB, seconds to
 * warm up, seconds to measure, how many times faster than real time, scratch folder. It needs
 * Linux, and thrice the data in disk. journal/bytes-at-home.md has its results.
 */
final class RealSizeBenchmark {
  private static final int WINDOW_S = 5;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** What the kernel has counted for the process or a thread. */
  private record Io(long read, long written, long reads, long readFromDisk) {
    static Io of(String who) throws IOException {
      List<Long> it =
          Files.readAllLines(Path.of("/proc", who, "io")).stream()
              .map(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
              .toList();
      return new Io(it.get(0), it.get(1), it.get(2), it.get(4));
    }

    Io minus(Io other) {
      return new Io(
          read - other.read,
          written - other.written,
          reads - other.reads,
          readFromDisk - other.readFromDisk);
    }
  }

  private final Path folder;
  private final PeakStream stream;
  private final TableMachine machine;
  private final SnapshotRepair repair;
  private final SnapshotSchedule schedule;
  private final Set<Path> protectedFiles = new HashSet<>();
  private CompletableFuture<Void> snapshot = CompletableFuture.completedFuture(null);
  private @Nullable Tables tables;
  private long index;
  private long logBytes;
  private final AtomicLong mostDiskBytes = new AtomicLong();
  private final AtomicLong snapshotNanos = new AtomicLong();

  private RealSizeBenchmark(Path folder, int actors, BlockCache cache, long storeBytes)
      throws IOException {
    this.folder = folder;
    stream = new PeakStream(actors);
    schedule = new SnapshotSchedule(storeBytes / 3, new SplittableRandom(1), 0);
    repair = new SnapshotRepair(folder, new DiskCounters());
    machine =
        new TableMachine(
            folder,
            new RegionRules(0, PeakStream.GROUPS),
            live ->
                tables = new BufferedTables(live, cache, storeBytes / 8 * 5, Compaction.LEVELED));
  }

  static void main(String[] args) throws IOException {
    long storeBytes = Long.parseLong(args[1]) << 20;
    Path folder = Files.createTempDirectory(Path.of(args[5]), "real-size");
    try (BlockCache cache = new BlockCache(storeBytes / 4, folder)) {
      RealSizeBenchmark it =
          new RealSizeBenchmark(folder, Integer.parseInt(args[0]), cache, storeBytes);
      try (it.machine) {
        it.load();
        it.run(Integer.parseInt(args[2]), Double.parseDouble(args[4]));
        it.run(Integer.parseInt(args[3]), Double.parseDouble(args[4]));
        it.snapshot.join();
      }
    } finally {
      AtomicFolders.delete(folder);
    }
  }

  private void load() throws IOException {
    apply(stream.fences());
    while (stream.nextLoad() instanceof byte[] entry) {
      apply(entry);
    }
  }

  private void run(int seconds, double speed) throws IOException {
    Io before = Io.of("self");
    Io ownBefore = Io.of("thread-self");
    long cpuBefore = othersCpuNanos();
    long snapshotBefore = snapshotNanos.get();
    long logBefore = logBytes;
    long beats = (long) seconds * PeakStream.BEATS_A_SECOND;
    long applyNanos = 0;
    long readNanos = 0;
    long longestNanos = 0;
    long startNanos = System.nanoTime();
    List<Long> windows = new ArrayList<>();
    Io windowStart = before;
    mostDiskBytes.set(0);
    for (long beat = 1; beat <= beats; beat++) {
      byte[] entry = stream.nextBeat();
      long dueNanos = startNanos + (long) ((double) beat * 1e9 / PeakStream.BEATS_A_SECOND / speed);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      long beganNanos = System.nanoTime();
      long cpu = THREADS.getCurrentThreadCpuTime();
      apply(entry);
      long applied = THREADS.getCurrentThreadCpuTime();
      longestNanos = Math.max(longestNanos, System.nanoTime() - beganNanos);
      stream.checkOne(Objects.requireNonNull(tables));
      applyNanos += applied - cpu;
      readNanos += THREADS.getCurrentThreadCpuTime() - applied;
      if (beat % (WINDOW_S * PeakStream.BEATS_A_SECOND) == 0) {
        Io now = Io.of("self");
        windows.add((now.written() - windowStart.written()) / WINDOW_S);
        windowStart = now;
      }
    }
    Io own = Io.of("thread-self").minus(ownBefore);
    Io rest = Io.of("self").minus(before).minus(own);
    double committed = (double) (logBytes - logBefore);
    double updateNanos = 1e3 * seconds * PeakStream.UPDATES_A_SECOND;
    Collections.sort(windows);
    System.out.printf(
        "%d s in %.0f: %.1f MB/s committed; for each byte written %.2f, read %.2f, from the disk"
            + " %.2f; MB/s written p50 %d, most %d; us an update: apply %.2f, background %.2f, of"
            + " which checks %.2f; a load: %.2f reads, %.1f kB, %.0f us; disk %.2f of the data;"
            + " longest apply %d ms%n",
        seconds,
        (double) (System.nanoTime() - startNanos) / 1e9,
        committed / 1e6 / seconds,
        (double) rest.written() / committed,
        (double) rest.read() / committed,
        (double) rest.readFromDisk() / committed,
        windows.get(windows.size() / 2) / 1_000_000,
        windows.getLast() / 1_000_000,
        (double) applyNanos / updateNanos,
        (double) (othersCpuNanos() - cpuBefore) / updateNanos,
        (double) (snapshotNanos.get() - snapshotBefore) / updateNanos,
        (double) own.reads() / (double) beats,
        (double) own.read() / 1e3 / (double) beats,
        (double) readNanos / 1e3 / (double) beats,
        (double) mostDiskBytes.get() / (double) stream.dataBytes(),
        longestNanos / 1_000_000);
  }

  private void apply(byte[] entry) throws IOException {
    machine.apply(++index, 1, new Input(entry));
    logBytes += entry.length;
    long streamMs = index * 1000 / PeakStream.BEATS_A_SECOND;
    if (snapshot.isDone() && schedule.isDue(logBytes, machine.sizeBytes(), streamMs)) {
      schedule.taken(logBytes, streamMs);
      snapshot = snapshot.thenRunAsync(this::save);
    }
  }

  /** As {@link SnapshotManifest#save} does it. */
  private void save() {
    long cpu = THREADS.getCurrentThreadCpuTime();
    try {
      Path fresh = folder.resolve("fresh");
      machine.save(fresh);
      for (Path file : DurableFolders.list(fresh)) {
        if (protectedFiles.add(file)) {
          repair.protect(file);
          machine.verify(file);
        }
      }
      Map<Path, Long> sizes = new HashMap<>();
      for (Path file :
          Stream.concat(DurableFolders.list(fresh).stream(), DurableFolders.list(last()).stream())
              .toList()) {
        sizes.put(file.getFileName(), Files.size(file));
      }
      mostDiskBytes.accumulateAndGet(sizes.values().stream().mapToLong(it -> it).sum(), Math::max);
      AtomicFolders.delete(last());
      AtomicFolders.delete(folder.resolve(SnapshotRepair.FOLDER));
      Files.move(fresh, last());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    snapshotNanos.addAndGet(THREADS.getCurrentThreadCpuTime() - cpu);
  }

  private Path last() {
    return folder.resolve("snapshot");
  }

  /** Of all threads but this one, which makes the stream. */
  private static long othersCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos()
        - THREADS.getCurrentThreadCpuTime();
  }
}
