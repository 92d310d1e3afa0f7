package dev.tern.server.guard;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Who holds or wants each monitor, in woven code. Nothing ends a wait for a monitor itself, so a
 * run first waits here for those that came before it, and can be stopped meanwhile.
 *
 * <p>The monitors still do the excluding. This holds up no thread that is not in a run, so it can
 * add no deadlock that a stop does not end.
 */
final class MonitorQueues {
  private static final int STRIPES = 256;
  private static final int SPINS = 200;
  private static final long FIRST_WAIT_NANOS = 20_000;
  private static final long LONGEST_WAIT_NANOS = 1_000_000;
  private static final List<List<Claim>> CLAIMS =
      Stream.<List<Claim>>generate(ArrayList::new).limit(STRIPES).toList();

  private static final class Claim {
    final Object monitor;
    final Thread thread = Thread.currentThread();
    volatile boolean over;

    Claim(Object monitor) {
      this.monitor = monitor;
    }
  }

  private MonitorQueues() {}

  /** Throws if the thread's run is stopped while it waits, and has then not joined. */
  static void join(Object monitor) {
    ActorThread thread = ActorThread.current();
    boolean waits = thread != null && thread.run() != 0 && !Thread.holdsLock(monitor);
    if (thread != null) {
      thread.claims++;
    }
    List<Claim> stripe = stripeOf(monitor);
    List<Claim> ahead;
    synchronized (stripe) {
      ahead = waits && !stripe.isEmpty() ? new ArrayList<>(stripe) : List.of();
      stripe.add(new Claim(monitor));
    }
    try {
      for (Claim claim : ahead) {
        if (claim.monitor == monitor) {
          await(claim);
        }
      }
    } catch (RuntimeException | Error e) {
      leave(monitor);
      throw e;
    }
  }

  static void leave(Object monitor) {
    List<Claim> stripe = stripeOf(monitor);
    synchronized (stripe) {
      for (int i = stripe.size() - 1; i >= 0; i--) {
        Claim claim = stripe.get(i);
        if (claim.monitor == monitor && claim.thread.equals(Thread.currentThread())) {
          stripe.remove(i).over = true;
          if (ActorThread.current() instanceof ActorThread thread) {
            thread.claims--;
          }
          return;
        }
      }
    }
  }

  /** For the end of a run that missed a {@link #leave}, by force or for want of stack. */
  static void forget(Thread thread) {
    for (int number = 0; number < STRIPES; number++) {
      List<Claim> stripe = CLAIMS.get(number);
      synchronized (stripe) {
        for (int i = stripe.size() - 1; i >= 0; i--) {
          if (stripe.get(i).thread.equals(thread)) {
            stripe.remove(i).over = true;
          }
        }
      }
    }
  }

  private static void await(Claim claim) {
    for (int i = 0; i < SPINS && !claim.over; i++) {
      Thread.onSpinWait();
    }
    long waitNanos = FIRST_WAIT_NANOS;
    while (!claim.over && !hasLetGo(claim.thread)) {
      RunChecks.poll();
      LockSupport.parkNanos(waitNanos);
      waitNanos = Math.min(2 * waitNanos, LONGEST_WAIT_NANOS);
    }
  }

  /** A thread that waits to be notified has not left, but others may enter. */
  private static boolean hasLetGo(Thread thread) {
    return switch (thread.getState()) {
      case TERMINATED -> true;
      case WAITING, TIMED_WAITING ->
          Arrays.stream(thread.getStackTrace())
              .anyMatch(it -> it.getClassName().equals(Object.class.getName()));
      default -> false;
    };
  }

  private static List<Claim> stripeOf(Object monitor) {
    return CLAIMS.get(System.identityHashCode(monitor) % STRIPES);
  }
}
