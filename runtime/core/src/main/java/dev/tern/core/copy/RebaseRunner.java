package dev.tern.core.copy;

import dev.tern.core.activation.Activation;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import java.util.List;
import java.util.function.Supplier;

/**
 * Takes one {@link Rebase} to its end: on another thread while much is at hand, and otherwise in
 * slices of the loop. It reads back the spilled batches that the rebase needs.
 */
final class RebaseRunner {
  private static final long SLICE_NANOS = 300_000;
  private static final int SLICE_BATCHES = 16;

  /** The slice that runs in a call's own turn. For a short queue it is nearly always enough. */
  private static final long DEMANDED_SLICE_NANOS = 5_000_000;

  /** A slice is longer by twice what new updates took since the last, so that it gains on them. */
  private static final int GAIN_FACTOR = 2;

  private static final long LONGEST_SLICE_NANOS = 50_000_000;

  /** A rebase with so many updates left reads spilled batches in large pages. */
  private static final int MANY_UPDATES = 100_000;

  private static final int LARGE_PAGE_BYTES = 2 << 20;

  /** Hears once how a rebase ended, unless it is dropped first. */
  interface Listener {
    /** Whether a rebase that has run every update may end. If not, it is {@link #parked}. */
    boolean mayEnd(Rebase done);

    /** {@code SPILLED} means that a batch has been resolved and deleted meanwhile. */
    void ended(RebaseRunner runner, Rebase.Halt halt, boolean inBackground);
  }

  private final Shard shard;
  private final Activation activation;
  private final Journal journal;
  private final Rebase rebase;
  private final boolean checkpoints;
  private final Listener listener;

  /** What new updates have taken since the last slice. */
  private long acceptingNanos;

  private long onLoopNanos;

  /** How many updates were left when the rebase was last lent, and the journal's end then. */
  private long leftWhenLent;

  private long acceptedWhenLent;
  private boolean reading;
  private boolean parked;
  private boolean over;

  RebaseRunner(
      Shard shard,
      Activation activation,
      Journal journal,
      Rebase rebase,
      boolean checkpoints,
      Listener listener) {
    this.shard = shard;
    this.activation = activation;
    this.journal = journal;
    this.rebase = rebase;
    this.checkpoints = checkpoints;
    this.listener = listener;
  }

  Rebase rebase() {
    return rebase;
  }

  /** What the rebase has taken of the loop's time. */
  long onLoopNanos() {
    return onLoopNanos;
  }

  long weightBytes() {
    return rebase.weightBytes() + (journal.spilled() ? pageBytes() : 0);
  }

  /** Notes how long a new update ran on the old view. */
  void accepted(long nanos) {
    acceptingNanos += nanos;
  }

  /** Whether it does nothing until it is told to {@link #proceed}. */
  boolean parked() {
    return parked;
  }

  void drop() {
    over = true;
    rebase.drop();
  }

  /** Runs a first slice in this turn. */
  void startAtOnce() {
    halted(advance(DEMANDED_SLICE_NANOS, Integer.MAX_VALUE), false);
  }

  /** Starts, or goes on, in the background. */
  void proceed() {
    if (over || rebase.lent() || reading) {
      return;
    }
    parked = false;
    if (rebase.gather() < shard.host().thresholds().offloadedUpdates()) {
      sliceSoon();
      return;
    }
    shard.host().stats().add(HostStats.Event.REBASE_OFFLOADED);
    leftWhenLent = rebase.left();
    acceptedWhenLent = journal.accepted();
    acceptingNanos = 0;
    rebase.lend(checkpoints, activation.<Supplier<Rebase.Halt>>pinned(this::back));
    if (rebase.willWantSpilled()) {
      read();
    }
  }

  /** Only the loop can end a rebase, and it has a slice whenever the other thread gains little. */
  private void back(Supplier<Rebase.Halt> outcome) {
    if (over) {
      return;
    }
    Rebase.Halt halt = outcome.get();
    long arrived = journal.accepted() - acceptedWhenLent;
    if (halt == Rebase.Halt.PAUSED && leftWhenLent - rebase.left() < arrived / 2 && !reading) {
      sliceSoon();
    } else {
      halted(halt, true);
    }
  }

  private void sliceSoon() {
    Runnable slice = activation.pinned(this::slice);
    shard.host().chores().addSlice(() -> shard.run(slice));
  }

  private void slice() {
    if (!over) {
      long forNanos = Math.min(SLICE_NANOS + GAIN_FACTOR * acceptingNanos, LONGEST_SLICE_NANOS);
      acceptingNanos = 0;
      halted(advance(forNanos, SLICE_BATCHES), true);
    }
  }

  private Rebase.Halt advance(long forNanos, int batches) {
    long beganNanos = shard.host().loop().nanos();
    Rebase.Halt halt = rebase.advance(forNanos, batches, checkpoints);
    onLoopNanos += shard.host().slowCalls().spend(beganNanos);
    return halt;
  }

  private void halted(Rebase.Halt halt, boolean inBackground) {
    switch (halt) {
      case PAUSED -> proceed();
      case SPILLED -> read();
      case DONE -> {
        parked = !listener.mayEnd(rebase);
        if (rebase.draft().state().stop() != null) {
          end(Rebase.Halt.STOPPED, inBackground);
        } else if (!parked) {
          end(halt, inBackground);
        }
      }
      case STOPPED, OVERFULL, KEY_IN_DOUBT, UNFIT -> end(halt, inBackground);
    }
  }

  private void end(Rebase.Halt halt, boolean inBackground) {
    drop();
    listener.ended(this, halt, inBackground);
  }

  private void read() {
    reading = true;
    journal.read(rebase.wanted(), pageBytes(), this::readBack);
  }

  private int pageBytes() {
    return journal.accepted() - journal.contained() > MANY_UPDATES
        ? LARGE_PAGE_BYTES
        : Journal.REFILL_BYTES;
  }

  private void readBack(List<UpdateBatch> batches) {
    reading = false;
    if (over) {
      return;
    }
    if (rebase.takeReadBack(batches)) {
      shard.host().stats().add(HostStats.Event.SPILLED_BATCH_REBASED, batches.size());
      proceed();
    } else {
      end(Rebase.Halt.SPILLED, true);
    }
  }
}
