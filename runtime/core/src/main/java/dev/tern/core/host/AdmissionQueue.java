package dev.tern.core.host;

import dev.tern.api.spi.Answer;
import dev.tern.core.access.AuthorizedConnection;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.LackOfTime;
import dev.tern.core.call.LoadShares;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Peer;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import java.util.ArrayDeque;

/**
 * Where calls wait when they come faster than the loop can run them. Left in the sockets, they
 * would age unseen, with heartbeats and the store's replies stuck behind them.
 *
 * <p>Calls run as they are read until they have had one slice of the turn. The rest queue here, and
 * get a slice in each later turn. A burst only waits. Once the wait is so long that callers are
 * about to give up, the host sheds: it refuses whatever it cannot start promptly, until the queue
 * has emptied and all has been calm for a moment. The queue's size is bounded by the budget for
 * unanswered attempts.
 *
 * <p>Calls that are {@linkplain LoadShares light} are spared, so that a hot actor or caller is shed
 * and its neighbours are not. Nothing is counted until a call has waited 50 ms.
 *
 * <p>The host's <i>own</i> calls, for its watches, wait in a line of their own and are never shed.
 * A failover brings tens of thousands at once, and their retries would keep it shedding for good.
 * The two lines take turns, call by call.
 */
final class AdmissionQueue {
  private static final long MS = 1_000_000;
  private static final long SLICE_NANOS = 5 * MS;
  private static final long SHED_FROM_NANOS = 750 * MS;

  /** Short, so that a call that gets through at its third retry is still of use to its caller. */
  private static final long WAIT_WHILE_SHEDDING_NANOS = 50 * MS;

  /** Long enough to outlast the backlog with which shedding begins. */
  private static final long LIGHT_WAIT_NANOS = 1200 * MS;

  /** Light calls may be too many as well. Past this much of a period, they fare as the rest do. */
  private static final long SPARED_NANOS = LoadShares.PERIOD_NANOS * 3 / 4;

  private static final long CALM_AFTER_NANOS = 250 * MS;

  /** More than reading a call and refusing it costs, even before that path is compiled. */
  private static final long NANOS_A_READ = 5000;

  /** A longer stretch is taken for a pause of the process, which says nothing about the load. */
  private static final long LONGEST_STRETCH_NANOS = 100 * MS;

  static final Answer SHED = LackOfTime.OF_HOST;

  private record Waiting(CallAttempt attempt, Runnable start, long sinceNanos) {}

  private final Loop loop;
  private final HostStats stats;
  private final ArrayDeque<Waiting> queue = new ArrayDeque<>();
  private final ArrayDeque<Runnable> own = new ArrayDeque<>();
  private boolean inOwnCall;
  private final LoadShares shares = new LoadShares(0);
  private long sparedNanos;
  private boolean inTurn;
  private boolean sliceDue;
  private long turnBeganNanos;
  private boolean shedding;
  private long shedAtNanos;
  private int readSinceSlice;

  /** How long the queue has lately taken to move up by one, the loop's other work included. */
  private long nanosACall;

  /** The clock that waits are measured by. It leaves out pauses. */
  private long unpausedNanos;

  private long lastReadingNanos;

  AdmissionQueue(Loop loop, HostStats stats) {
    this.loop = loop;
    this.stats = stats;
  }

  /** Whether a call that was just read would only be shed later, which costs more. */
  boolean turnsAway(CallMessage.Call call, Peer from) {
    if (inOwnCall || !behind()) {
      return false;
    }
    shares.add(call.actor(), callerOf(call, from), nanosACall);
    boolean hopeless = shedding && queue.size() * nanosACall > WAIT_WHILE_SHEDDING_NANOS * 3 / 4;
    if (hopeless
        && sparedNanos < SPARED_NANOS
        && shares.isLight(call.actor(), callerOf(call, from))) {
      sparedNanos += nanosACall;
      return false;
    }
    if (hopeless) {
      stats.add(HostStats.Event.CALL_SHED);
      readSinceSlice++;
      shedAtNanos = lastReadingNanos;
    }
    return hopeless;
  }

  /** Whether a call would be spared where others are shed, and so must not share their run. */
  boolean spares(CallMessage.Call call, Peer from) {
    return shedding && !queue.isEmpty() && shares.isLight(call.actor(), callerOf(call, from));
  }

  private boolean behind() {
    return !queue.isEmpty()
        && (shedding || unpausedNanos - queue.element().sinceNanos() > WAIT_WHILE_SHEDDING_NANOS);
  }

  /** Whether a call that was just read may start at once. If not, it must be {@link #defer}red. */
  boolean hasRoom() {
    if (inOwnCall || !queue.isEmpty()) {
      return inOwnCall;
    }
    long nowNanos = loop.nanos();
    if (!inTurn) {
      inTurn = true;
      turnBeganNanos = nowNanos;
      loop.execute(() -> inTurn = false);
    }
    return nowNanos - turnBeganNanos < SLICE_NANOS;
  }

  /** Starts an open attempt after those before it, or refuses it. */
  void defer(CallAttempt attempt, Runnable start) {
    stats.add(HostStats.Event.CALL_DEFERRED);
    planSlice();
    if (queue.isEmpty()) {
      shedding &= lastReadingNanos - shedAtNanos < CALM_AFTER_NANOS;
    }
    readSinceSlice++;
    queue.add(new Waiting(attempt, start, unpausedNanos));
  }

  /** Makes one of the host's own calls, now or in its turn. It will then find room. */
  void makeOwnCall(Runnable call) {
    if (own.isEmpty() && hasRoom()) {
      runOwn(call);
    } else {
      planSlice();
      own.add(call);
    }
  }

  private void runOwn(Runnable call) {
    boolean before = inOwnCall;
    inOwnCall = true;
    try {
      call.run();
    } finally {
      inOwnCall = before;
    }
  }

  private void planSlice() {
    if (!sliceDue) {
      sliceDue = true;
      lastReadingNanos = loop.nanos();
      loop.schedule(0, this::runSlice);
    }
  }

  private void runSlice() {
    long beganNanos = unpausedNanos;
    // Calls get twice the time of the loop's other work, or a sequencer that catches up would
    // starve them. Reading calls is no such work: long slices would leave a flood in the sockets.
    long otherNanos = advanceClock() - readSinceSlice * NANOS_A_READ;
    long endNanos = unpausedNanos + Math.clamp(2 * otherNanos, SLICE_NANOS, LONGEST_STRETCH_NANOS);
    readSinceSlice = 0;
    if (behind() && shares.advanceTo(unpausedNanos)) {
      sparedNanos = 0;
    }
    int started = 0;
    try {
      while (anyWait() && unpausedNanos < endNanos) {
        if (!queue.isEmpty()) {
          if (!startOrShed(queue.remove())) {
            continue;
          }
          started++;
        }
        if (!own.isEmpty()) {
          runOwn(own.remove());
          advanceClock();
        }
      }
    } finally {
      if (started > 0) {
        nanosACall += ((unpausedNanos - beganNanos) / started - nanosACall) / 8;
      }
      sliceDue = anyWait();
      if (sliceDue) {
        loop.schedule(0, this::runSlice);
      }
    }
  }

  private boolean anyWait() {
    return !queue.isEmpty() || !own.isEmpty();
  }

  /** Returns whether the call was started. */
  private boolean startOrShed(Waiting next) {
    long waitedNanos = unpausedNanos - next.sinceNanos();
    shedding |= waitedNanos > SHED_FROM_NANOS;
    CallMessage.Call call = next.attempt().call();
    Peer from = next.attempt().from();
    if (shedding
        && waitedNanos > WAIT_WHILE_SHEDDING_NANOS
        && (waitedNanos > LIGHT_WAIT_NANOS
            || !shares.isLight(call.actor(), callerOf(call, from)))) {
      stats.add(HostStats.Event.CALL_SHED);
      shedAtNanos = lastReadingNanos;
      next.attempt().answer(SHED);
      return false;
    }
    next.start().run();
    long tookNanos = advanceClock();
    if (behind()) {
      shares.add(call.actor(), callerOf(call, from), tookNanos);
    }
    return true;
  }

  /** The token's subject, over however many connections; or without one, the connection. */
  private static Object callerOf(CallMessage.Call call, Peer from) {
    String name = from instanceof AuthorizedConnection client ? client.subject() : call.caller();
    return name.isEmpty() ? from : name;
  }

  private long advanceClock() {
    long nowNanos = loop.nanos();
    long stretchNanos = Math.min(nowNanos - lastReadingNanos, LONGEST_STRETCH_NANOS);
    lastReadingNanos = nowNanos;
    unpausedNanos += stretchNanos;
    return stretchNanos;
  }
}
