package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.call.LackOfTime;
import dev.tern.core.port.Loop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps calls that are slow, but within the run limit, from filling one loop. No run can be cut
 * short, so they are spaced out.
 *
 * <p>Once actors' code has had its share of a turn, no more begins in that turn. And after a slow
 * run the loop rests from its like, since every other call needs several turns to be answered. A
 * pause of the process looks like a slow run, so it costs only a wait, and what has waited for long
 * is refused.
 */
public final class SlowCalls {
  public static final Answer TOO_MANY = LackOfTime.FOR_SLOW_CALLS;

  private static final long MS = 1_000_000;

  /** With one run of the default limit after it, a turn still ends before its host is missed. */
  private static final long TURN_NANOS = 100 * MS;

  /** Shorter runs are bounded by their number, where calls come in and where actors are read. */
  private static final long COUNTED_NANOS = 2 * MS;

  private static final long SLOW_NANOS = 40 * MS;
  private static final long LONGEST_REST_NANOS = 200 * MS;
  private static final long REMEMBERED_NANOS = 2000 * MS;

  /** Leaves a call the time to run, and to be committed beside the next. */
  private static final long LONGEST_WAIT_NANOS = 600 * MS;

  /** What speaks against a call. Those with less go first. */
  private enum Suspicion {
    NONE,
    METHOD,
    ACTOR_OR_PLAYER
  }

  private record SlowRun(ActorId actor, int method, String player, long endedNanos) {
    boolean hasCulprit(ActorId otherActor, String otherPlayer) {
      return actor.equals(otherActor) || (!player.isEmpty() && player.equals(otherPlayer));
    }
  }

  private record Waiting(CallAttempt attempt, Consumer<Boolean> then, long sinceNanos) {}

  private final Loop loop;
  private final ArrayDeque<SlowRun> recent = new ArrayDeque<>();
  private final List<Queue<Waiting>> bySuspicion =
      List.of(new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>());
  private long usedNanos;
  private int rests;
  private long troubledUntilNanos;

  public SlowCalls(Loop loop) {
    this.loop = loop;
    this.troubledUntilNanos = loop.nanos();
  }

  /** Whether no more of actors' code may begin in this turn. */
  public boolean turnIsSpent() {
    return usedNanos >= TURN_NANOS;
  }

  /** Whether a run has been slow of late, so that what can run beside the loop should. */
  public boolean anyLately() {
    return loop.nanos() < troubledUntilNanos;
  }

  /** Whether an actor that has this call to run must {@link #await} its turn. */
  public boolean delays(CallAttempt attempt) {
    return turnIsSpent() || (rests > 0 && suspicionOf(attempt) != Suspicion.NONE);
  }

  /**
   * Queues an actor for a call that is {@linkplain #delays delayed}. It is told true when its calls
   * may run, or false if they are to be refused.
   */
  public void await(CallAttempt attempt, Consumer<Boolean> then) {
    bySuspicion.get(suspicionOf(attempt).ordinal()).add(new Waiting(attempt, then, loop.nanos()));
  }

  /** For a call that has no place in an order: awaits its turn if need be, and is counted. */
  public void pace(CallAttempt attempt, Consumer<Boolean> then) {
    Consumer<Boolean> counted =
        mayRun -> {
          long beganNanos = loop.nanos();
          then.accept(mayRun);
          ran(attempt, beganNanos);
        };
    if (delays(attempt)) {
      await(attempt, counted);
    } else {
      counted.accept(true);
    }
  }

  /** Counts actors' code that began at a time and has just ended. Returns how long it took. */
  public long spend(long beganNanos) {
    long tookNanos = loop.nanos() - beganNanos;
    if (tookNanos >= COUNTED_NANOS) {
      if (usedNanos == 0) {
        loop.schedule(0, this::nextTurn);
      }
      usedNanos += tookNanos;
    }
    if (tookNanos >= SLOW_NANOS) {
      troubledUntilNanos = beganNanos + tookNanos + REMEMBERED_NANOS;
    }
    return tookNanos;
  }

  /** As {@link #spend}, for a run of calls that ended with this one. */
  public long ran(CallAttempt last, long beganNanos) {
    long tookNanos = spend(beganNanos);
    if (tookNanos < SLOW_NANOS) {
      return tookNanos;
    }
    long nowNanos = beganNanos + tookNanos;
    recent.removeIf(it -> nowNanos - it.endedNanos() > REMEMBERED_NANOS);
    recent.add(new SlowRun(last.call().actor(), last.call().method(), last.player(), nowNanos));
    rests++;
    loop.schedule(
        Math.min(tookNanos / 2, LONGEST_REST_NANOS),
        () -> {
          rests--;
          release();
        });
    return tookNanos;
  }

  /** One culprit does not make a method suspect, or a player could slow it down for all. */
  private Suspicion suspicionOf(CallAttempt attempt) {
    ActorId actor = attempt.call().actor();
    String player = attempt.player();
    Suspicion found = Suspicion.NONE;
    @Nullable SlowRun first = null;
    for (SlowRun run : recent) {
      if (run.hasCulprit(actor, player)) {
        return Suspicion.ACTOR_OR_PLAYER;
      }
      if (run.actor().type() == actor.type() && run.method() == attempt.call().method()) {
        first = first == null ? run : first;
        found = first.hasCulprit(run.actor(), run.player()) ? found : Suspicion.METHOD;
      }
    }
    return found;
  }

  private void nextTurn() {
    usedNanos = 0;
    release();
  }

  /** Whatever is left waits for a timer that is already set: the turn's end, or a rest's. */
  private void release() {
    for (Suspicion suspicion : Suspicion.values()) {
      Queue<Waiting> queue = bySuspicion.get(suspicion.ordinal());
      while (!queue.isEmpty()) {
        Suspicion byNow = suspicionOf(queue.element().attempt());
        if (byNow.compareTo(suspicion) > 0) {
          bySuspicion.get(byNow.ordinal()).add(queue.remove());
          continue;
        }
        boolean mayRun = !turnIsSpent() && (rests == 0 || suspicion == Suspicion.NONE);
        if (!mayRun && loop.nanos() - queue.element().sinceNanos() <= LONGEST_WAIT_NANOS) {
          break;
        }
        queue.remove().then().accept(mayRun);
      }
    }
  }
}
