package dev.tern.core.shard;

import dev.tern.core.Limits;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.port.Loop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Wakes a host's actors for their alarms and their outboxes, a few at a time. No caller waits for
 * these, so nothing else bounds them, and after a restart all are due at once. Shards take turns.
 */
public final class WakePacer {
  private static final int LEAST_LOADS = 16;

  /** A wake that takes longer waits for something that is away, and must not hold up the others. */
  private static final int LONGEST_STORE_WAIT_MS = 1000;

  private static final int LONGEST_WAKE_MS = 5000;
  private static final int LONGEST_STARVED_MS = 1000;
  private static final int LOOK_AGAIN_MS = 100;

  /** One actor, from when it is asked for until it has done what it was woken for. */
  public final class Wake {
    private final Shard shard;
    private final long beganMs = loop.millis();
    private boolean loaded;
    private long weightBytes;

    private Wake(Shard shard) {
      this.shard = shard;
    }

    /** Counts the actor, whose size is now known, until a commit finds it no longer busy. */
    public void loaded(long bytes, BooleanSupplier busy) {
      if (underWay.contains(this)) {
        loaded = true;
        loads--;
        weightBytes = bytes;
        awake.take(bytes);
        endUnless(busy);
      }
    }

    private void endUnless(BooleanSupplier busy) {
      if (underWay.contains(this) && busy.getAsBoolean()) {
        shard.afterCommit(() -> endUnless(busy));
      } else {
        end();
      }
      startSoon();
    }

    private boolean isStuck() {
      boolean awaitsStore = !loaded || shard.storeTrouble() != null;
      return shard.closed()
          || loop.millis() - beganMs > (awaitsStore ? LONGEST_STORE_WAIT_MS : LONGEST_WAKE_MS);
    }

    private void end() {
      if (underWay.remove(this)) {
        loads -= loaded ? 0 : 1;
        awake.take(-weightBytes);
      }
    }
  }

  private record Line(Shard shard, Queue<Consumer<Wake>> starts) {}

  private final Loop loop;
  private final ByteBudget awake;
  private final long mostLoads;
  private final Set<Wake> underWay = new LinkedHashSet<>();

  /** Each is in one of the two queues. */
  private final Map<Shard, Line> lines = new LinkedHashMap<>();

  private final Queue<Line> inTurn = new ArrayDeque<>();
  private final Queue<Line> awaitingStore = new ArrayDeque<>();
  private int loads;
  private long startedAtMs;
  private long startsAnywayAfterMs = Long.MAX_VALUE;
  private boolean starting;
  private boolean looking;

  /** A state's size is unknown until it is read, so each load is taken to be of the largest. */
  public WakePacer(Loop loop, ByteBudget awake, long loadingBytes) {
    this.loop = loop;
    this.awake = awake;
    this.startedAtMs = loop.millis();
    this.mostLoads = Math.max(loadingBytes / Limits.STATE_BYTES, LEAST_LOADS);
  }

  /** Runs {@code start} in a later turn of the shard. It must call {@link Wake#loaded} once. */
  public void add(Shard shard, Consumer<Wake> start) {
    Line line = lines.get(shard);
    if (line == null) {
      line = new Line(shard, new ArrayDeque<>());
      lines.put(shard, line);
      inTurn.add(line);
    }
    line.starts().add(start);
    startSoon();
    lookLater();
  }

  /** For a budget that others may fill for good: has one wake start now and then all the same. */
  public WakePacer neverStarved() {
    startsAnywayAfterMs = LONGEST_STARVED_MS;
    return this;
  }

  private boolean mayStart() {
    return !inTurn.isEmpty()
        && loads < mostLoads
        && (!awake.exceeded() || loop.millis() - startedAtMs >= startsAnywayAfterMs);
  }

  private void startSoon() {
    if (!starting && mayStart()) {
      starting = true;
      loop.execute(this::startSome);
    }
  }

  private void startSome() {
    while (mayStart()) {
      Line line = inTurn.remove();
      Shard shard = line.shard();
      if (shard.closed() || line.starts().isEmpty()) {
        lines.remove(shard);
      } else if (shard.storeTrouble() != null) {
        awaitingStore.add(line);
      } else {
        inTurn.add(line);
        Wake wake = new Wake(shard);
        underWay.add(wake);
        startedAtMs = wake.beganMs;
        loads++;
        shard.run(() -> line.starts().remove().accept(wake));
      }
    }
    starting = false;
  }

  private void lookLater() {
    if (!looking && (!lines.isEmpty() || !underWay.isEmpty())) {
      looking = true;
      loop.scheduleMs(LOOK_AGAIN_MS, this::look);
    }
  }

  private void look() {
    looking = false;
    List.copyOf(underWay).stream().filter(Wake::isStuck).forEach(Wake::end);
    inTurn.addAll(awaitingStore);
    awaitingStore.clear();
    startSoon();
    lookLater();
  }
}
