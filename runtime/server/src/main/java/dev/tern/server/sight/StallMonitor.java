package dev.tern.server.sight;

import dev.tern.core.shard.HostStats;
import dev.tern.server.guard.TickThread;
import dev.tern.server.sight.Stall.Cause;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices what holds calls up in one process. At each tick it sees whether the {@link TickThread}
 * overslept or a collection ran, and each loop says how long its turns take. Nothing is done for a
 * call. Any thread may use it.
 */
public final class StallMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StallMonitor.class);
  private static final long MS = 1_000_000;
  private static final long LEAST_STALL_MS = 5;
  private static final long LEAST_SYNC_MS = 10;
  private static final long WORTH_A_LINE_MS = 100;
  private static final long REPORT_EVERY_MS = 1000;
  private static final int MOST_A_REPORT = 256;

  /** Reads of the store count as a condition when one call in so many makes one. */
  private static final int CALLS_A_COLD_READ = 10;

  private static final int LEAST_COLD_READS = 100;

  private final Consumer<List<Stall>> sink;
  private final BlockingQueue<Stall> unreported = new ArrayBlockingQueue<>(MOST_A_REPORT);
  private final List<HostStats> hosts = new CopyOnWriteArrayList<>();
  private final AtomicLongArray stalledMs = new AtomicLongArray(Cause.values().length);
  private final Thread thread =
      Thread.ofPlatform().name("tern-stalls").daemon().unstarted(this::run);
  private final LagMeter lag = new LagMeter();
  private final PauseProbe pauses = new PauseProbe();
  private volatile boolean closed;
  private long calls;
  private long coldReads;
  private long shardsOpened;

  /** Sees what stopped the whole process. */
  private final class PauseProbe implements TickThread.Listener {
    /** The "cycles" of a concurrent collector stop nothing. */
    private final GarbageCollectorMXBean[] collectors =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(it -> !it.getName().endsWith("Cycles"))
            .toArray(GarbageCollectorMXBean[]::new);

    private long collectedMs = collectedMs(collectors);

    @Override
    public boolean tick(long plannedNanos, long sleptNanos) {
      long oversleptMs = (sleptNanos - plannedNanos) / MS;
      long pausedMs = collectedMs(collectors) - collectedMs;
      collectedMs += pausedMs;
      boolean stalled = oversleptMs - pausedMs >= LEAST_STALL_MS;
      lag.tick(sleptNanos, stalled ? oversleptMs : 0);
      try {
        note(Cause.COLLECTION, "", pausedMs, LEAST_STALL_MS);
        if (stalled) {
          note(Cause.MACHINE, "", oversleptMs, LEAST_STALL_MS);
        }
      } catch (OutOfMemoryError _) {
        // An actor's run may hold the heap for a moment, and this thread must live to stop it.
      }
      return false;
    }
  }

  private StallMonitor(Consumer<List<Stall>> sink) {
    this.sink = sink;
  }

  /** The sink gets the stalls of each second that had any, on the watch's thread. */
  public static StallMonitor start(Consumer<List<Stall>> sink) {
    StallMonitor watch = new StallMonitor(sink);
    TickThread.add(watch.pauses);
    watch.thread.start();
    return watch;
  }

  /** Logs a line for each second that had a long stall, or if told so, any stall. */
  public static StallMonitor logging(boolean everyStall) {
    return start(
        stalls -> {
          if (everyStall
              || stalls.stream()
                  .anyMatch(it -> it.cause().timed() && it.lengthMs() >= WORTH_A_LINE_MS)) {
            LOG.info("{}", Stall.describe(stalls, System.nanoTime() / MS));
          }
        });
  }

  /** Returns what is to be told how many nanoseconds each turn of that loop took. */
  public LongConsumer watchLoop(String name) {
    return tookNanos -> note(Cause.LOOP, name, tookNanos / MS, LEAST_STALL_MS);
  }

  public void watchHost(HostStats stats) {
    hosts.add(stats);
  }

  /** A replica's log has just been written and synced, which took so long. */
  public void synced(long tookNanos) {
    note(Cause.SYNC, "", tookNanos / MS, LEAST_SYNC_MS);
  }

  /** The length of all stalls of one cause so far. Those of different loops and logs add up. */
  public double stalledSeconds(Cause cause) {
    return stalledMs.get(cause.ordinal()) / 1000.0;
  }

  /** How late a tick has lately been on average, counting only the machine's stalls. */
  public int lagMicros() {
    return lag.lagMicros();
  }

  @Override
  public void close() {
    closed = true;
    TickThread.remove(pauses);
    LockSupport.unpark(thread);
  }

  private void note(Cause cause, String detail, long lengthMs, long leastMs) {
    if (lengthMs >= leastMs) {
      stalledMs.addAndGet(cause.ordinal(), lengthMs);
      var _ = unreported.offer(new Stall(cause, detail, System.nanoTime() / MS, lengthMs));
    }
  }

  private void run() {
    while (!closed) {
      try {
        watch();
      } catch (OutOfMemoryError _) {
        // An actor's run may hold the heap for a moment. Only watching must not end the node.
        LockSupport.parkNanos(REPORT_EVERY_MS * MS);
      }
    }
  }

  private void watch() {
    MachinePressure machine = new MachinePressure();
    long reportedNanos = System.nanoTime();
    while (!closed) {
      LockSupport.parkNanos(reportedNanos + REPORT_EVERY_MS * MS - System.nanoTime());
      long nowNanos = System.nanoTime();
      if (nowNanos - reportedNanos >= REPORT_EVERY_MS * MS) {
        report(machine, (nowNanos - reportedNanos) / MS);
        reportedNanos = nowNanos;
      }
    }
  }

  private static long collectedMs(GarbageCollectorMXBean[] collectors) {
    long sum = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      sum += collector.getCollectionTime();
    }
    return sum;
  }

  private void report(MachinePressure machine, long periodMs) {
    List<Stall> stalls = new ArrayList<>();
    unreported.drainTo(stalls);
    long newCalls = count(HostStats.Event.CALL) - calls;
    long newReads = count(HostStats.Event.ACTOR_LOADED) - coldReads;
    long newShards = count(HostStats.Event.SHARD_OPENED) - shardsOpened;
    calls += newCalls;
    coldReads += newReads;
    shardsOpened += newShards;
    if (newShards > 0) {
      note(Cause.SHARD_MOVES, newShards + " opened", periodMs, 0);
    }
    if (newReads >= Math.max(LEAST_COLD_READS, newCalls / CALLS_A_COLD_READ)) {
      note(Cause.COLD_READS, newReads + " in " + newCalls + " calls", periodMs, 0);
    }
    machine.sample(periodMs).forEach((cause, pct) -> note(cause, pct + "%", periodMs, 0));
    unreported.drainTo(stalls);
    if (!stalls.isEmpty()) {
      sink.accept(stalls);
    }
  }

  private long count(HostStats.Event event) {
    return hosts.stream().mapToLong(it -> it.count(event)).sum();
  }
}
