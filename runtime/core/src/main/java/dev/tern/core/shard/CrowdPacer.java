package dev.tern.core.shard;

import dev.tern.core.port.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has a crowd of reminders, such as a daily reset of all players, give way to one loop's calls.
 * While calls come, a few of its pages are rung at a time, and the loop then rests from them for
 * some times as long. Otherwise they go as fast as they can.
 */
public final class CrowdPacer {
  private static final int PAGES_A_ROUND = 4;
  private static final int PAGES_WITH_NO_CALLS = 256;
  private static final int RESTS_A_ROUND = 3;

  /** Calls count as coming for so long after the last. */
  private static final long CALLS_LAST_MS = 1000;

  /** A page that takes longer waits for something that is away, and must not hold up the others. */
  private static final long LONGEST_ROUND_MS = 250;

  /** Crowds that keep coming must not fall behind for ever. */
  private static final long LONGEST_WAIT_MS = 15 * 60_000;

  private record Page(Shard shard, long lateMs, Consumer<Runnable> ring) {}

  private final Loop loop;
  private final HostStats stats;
  private final Queue<Page> waiting = new ArrayDeque<>();
  private @Nullable Round round;
  private boolean resting;
  private long calls;
  private long calledAtMs;

  public CrowdPacer(Loop loop, HostStats stats) {
    this.loop = loop;
    this.stats = stats;
    this.calledAtMs = loop.millis() - CALLS_LAST_MS;
  }

  /** Runs {@code ring} in a later turn of the shard. It is given what to call once it is saved. */
  public void add(Shard shard, long lateMs, Consumer<Runnable> ring) {
    waiting.add(new Page(shard, lateMs, ring));
    if (round == null && !resting) {
      restFor(0);
    }
  }

  /** Whether the commits of this moment are a crowd's, and so say nothing of how calls come. */
  boolean isGivingWay() {
    return round != null && round.givesWay;
  }

  private void restFor(long nanos) {
    resting = true;
    loop.schedule(nanos, this::begin);
  }

  private void begin() {
    resting = false;
    if (stats.count(HostStats.Event.CALL) != calls) {
      calls = stats.count(HostStats.Event.CALL);
      calledAtMs = loop.millis();
    }
    if (waiting.peek() instanceof Page first) {
      round =
          new Round(loop.millis() - calledAtMs < CALLS_LAST_MS && first.lateMs < LONGEST_WAIT_MS);
      round.start();
    }
  }

  private final class Round {
    final boolean givesWay;
    private final long beganNanos = loop.nanos();
    private int open = 1;

    Round(boolean givesWay) {
      this.givesWay = givesWay;
    }

    void start() {
      loop.scheduleMs(LONGEST_ROUND_MS, this::end);
      while (open <= (givesWay ? PAGES_A_ROUND : PAGES_WITH_NO_CALLS)
          && waiting.poll() instanceof Page page) {
        if (!page.shard.closed()) {
          open++;
          page.shard.run(() -> page.ring.accept(this::pageEnded));
        }
      }
      pageEnded();
    }

    private void pageEnded() {
      if (--open == 0) {
        end();
      }
    }

    private void end() {
      if (equals(round)) {
        round = null;
        restFor(givesWay ? RESTS_A_ROUND * (loop.nanos() - beganNanos) : 0);
      }
    }
  }
}
