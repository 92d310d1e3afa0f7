package dev.tern.testkit.world;

import dev.tern.core.port.Loop;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Virtual time, chance, and the one queue of everything that is going to happen. */
public final class World {
  /** Nanoseconds in a millisecond. */
  public static final long MS = 1_000_000;

  /** In the world of a seed that has this bit, the regions' stores add groups. */
  public static final long GROWING = 1L << 40;

  /** A backup begins again whenever groups are listed, and does so only a few times. */
  private static final int GROWTH_GAP_MS = 5000;

  /** More turns than this at one instant mean that some task resubmits itself for ever. */
  private static final int MAX_TURNS_AT_ONCE = 5_000_000;

  /** One thing that happens, in a process or else to the world itself. */
  static final class Event implements Loop.Timer, Comparable<Event> {
    final long atNanos;
    final long order;
    final @Nullable SimProcess process;
    @Nullable Runnable task;

    Event(long atNanos, long order, @Nullable SimProcess process, Runnable task) {
      this.atNanos = atNanos;
      this.order = order;
      this.process = process;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      return atNanos != other.atNanos
          ? Long.compare(atNanos, other.atNanos)
          : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private final SplittableRandom ids;
  private final Map<String, Long> counters = new TreeMap<>();

  /** The most by which a node's wall clock has been ahead. */
  long furthestWallStepMs;

  private final boolean growing;
  private long nextGrowthMs;
  private @Nullable Consumer<String> trace;
  private long nanos;
  private long scheduled;
  private long turns;
  private long turnsBeforeNow;
  private long digest;

  public World(long seed) {
    random = new SplittableRandom(seed);
    ids = new SplittableRandom(seed).split();
    growing = seed > 0 && (seed & GROWING) != 0;
  }

  public boolean storesGrow() {
    return growing;
  }

  /** Whether a store may double its groups now. If so, no other may for a while. */
  public boolean takeTurnToGrow() {
    boolean free = millis() >= nextGrowthMs;
    nextGrowthMs = free ? millis() + GROWTH_GAP_MS : nextGrowthMs;
    return free;
  }

  public void stopGrowth() {
    nextGrowthMs = Long.MAX_VALUE;
  }

  public long nanos() {
    return nanos;
  }

  public long millis() {
    return nanos / MS;
  }

  public SplittableRandom random() {
    return random;
  }

  /** A random id, which leaves the other draws as they were. */
  long nextId() {
    return ids.nextLong();
  }

  /** True with the given probability. */
  public boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Runs a task that belongs to no process, and so happens whoever has crashed meanwhile. */
  public void after(long delayNanos, Runnable task) {
    schedule(null, nanos + delayNanos, task);
  }

  public void runForMs(long ms) {
    runUntil(() -> false, ms);
  }

  /** Runs until the condition holds or the time is up, and returns whether it holds. */
  public boolean runUntil(BooleanSupplier condition, long limitMs) {
    long endNanos = nanos + limitMs * MS;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().atNanos > endNanos) {
        nanos = endNanos;
        return false;
      }
      run(events.poll());
    }
    return true;
  }

  /** Puts every clock ahead at once. All that was due meanwhile happens then, in its order. */
  public void leapMs(long ms) {
    nanos += ms * MS;
    turnsBeforeNow = turns;
  }

  /** Notes that a branch was reached. */
  public void count(String name) {
    counters.merge(name, 1L, Long::sum);
  }

  public Map<String, Long> counters() {
    return counters;
  }

  /**
   * Sends a line for each message, store request and fault to the sink. It changes nothing else.
   */
  public void traceTo(@Nullable Consumer<String> sink) {
    trace = sink;
  }

  public void trace(Supplier<String> line) {
    if (trace != null) {
      trace.accept(String.format("%10.3f %s", nanos / (double) MS, line.get()));
    }
  }

  /** A hash of when every turn ran and of every byte sent or stored. Equal runs have equal ones. */
  public long digest() {
    return digest;
  }

  public long turns() {
    return turns;
  }

  void digest(long value) {
    digest = Long.rotateLeft((digest ^ value) * 0x9E3779B97F4A7C15L, 29);
  }

  Event schedule(@Nullable SimProcess process, long atNanos, Runnable task) {
    Event event = new Event(atNanos, scheduled++, process, task);
    events.add(event);
    return event;
  }

  void run(Event event) {
    Runnable task = event.task;
    if (task == null || (event.process != null && !event.process.admits(event))) {
      return;
    }
    if (event.atNanos > nanos) {
      nanos = event.atNanos;
      turnsBeforeNow = turns;
    }
    if (++turns - turnsBeforeNow > MAX_TURNS_AT_ONCE) {
      throw new IllegalStateException("time stands still; the last turn was " + task);
    }
    digest(nanos);
    if (event.process == null) {
      task.run();
    } else {
      event.process.runTurn(task);
    }
  }
}
