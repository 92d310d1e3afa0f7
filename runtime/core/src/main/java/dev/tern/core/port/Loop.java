package dev.tern.core.port;

import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** One thread's worth of turns, with its clocks and its chance. */
public interface Loop {
  /** A scheduled turn. */
  interface Timer {
    void cancel();
  }

  /** Monotonic time, from an arbitrary origin. */
  long nanos();

  /** The wall clock, which may step either way. Nothing that is confirmed may rest on it. */
  long wallMs();

  /** The wall clock, finely. Hosts use it to act in step, which saves work and decides nothing. */
  default long wallMicros() {
    return wallMs() * 1000;
  }

  /**
   * The share of its time that this loop has been at work since it was last asked. Call it on the
   * loop, and seldom. It decides where shards go, and the beat.
   */
  default double takeBusyShare() {
    return 0;
  }

  /** What {@link #takeBusyShare} last gave. */
  default double busyShare() {
    return 0;
  }

  /**
   * How long this process has, over the last few seconds, had to wait for its machine whenever it
   * wanted to run. Neither the loop's own work nor a single pause counts. It decides only where
   * work goes.
   */
  default int lagMicros() {
    return 0;
  }

  /**
   * A running count of the bytes that the calling thread has allocated, or 0 if that is not known.
   * It decides only when a state is weighed.
   */
  default long allocatedBytes() {
    return 0;
  }

  RandomGenerator random();

  /** Runs the task once the messages now being read are handled. Any thread may call this. */
  void execute(Runnable task);

  /** Runs the task after the delay. Even with no delay, the network is read in between. */
  Timer schedule(long delayNanos, Runnable task);

  /**
   * Says that what clients and other regions send need not have been handled before this time is
   * over. The loop may then read it all in one turn, shortly before. Its own region's nodes, its
   * tasks and its timers are served as ever, though a timer of 10 ms or more may wait too. Returns
   * whether it will.
   *
   * @param holdNanos unless 0, what is sent to clients from that turn on is held until {@link
   *     #releaseAnswers}, but no longer than this after the time is over
   */
  default boolean doze(long nanos, long holdNanos) {
    return false;
  }

  /** Has what is held for clients leave at the end of this turn. */
  default void releaseAnswers() {}

  /**
   * Starts work that may block on another thread, and returns false if there is no room for it. No
   * one {@code kind} of work takes all the room.
   */
  default boolean offload(Object kind, Runnable work) {
    return false;
  }

  /**
   * Has actors' code run beside the loop, until {@code step} returns false. The loop's own turns
   * may run between any two steps, and in the simulator they do. A loop that has no second thread
   * takes a turn for each step.
   */
  default void offloadSteps(BooleanSupplier step) {
    schedule(
        0,
        () -> {
          if (step.getAsBoolean()) {
            offloadSteps(step);
          }
        });
  }

  /**
   * As {@link #offloadSteps}, where no run has its limit cut by the stops before it, and where it
   * holds up no work but its like.
   */
  default void offloadRetrial(BooleanSupplier step) {
    offloadSteps(step);
  }

  default long millis() {
    return Math.floorDiv(nanos(), 1_000_000);
  }

  default Timer scheduleMs(long delayMs, Runnable task) {
    return schedule(delayMs * 1_000_000, task);
  }
}
