package dev.tern.core.shard;

import dev.tern.core.port.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Unfinished business, visited in turn at a bounded rate. Only an actor with something undelivered
 * is here, so millions of idle ones cost nothing, and a healed partition brings no stampede.
 */
public final class PendingWork {
  /** Something to look at now and then. */
  public interface Chore {
    /** Does whatever is due, and returns whether to come back. */
    boolean attend(long nowMs);
  }

  /** A chore whose visits have yet to begin. */
  public static final class Postponed {
    private @Nullable Chore chore;

    private Postponed(Chore chore) {
      this.chore = chore;
    }

    /** Returns false if it is too late, so that the chore is being visited. */
    public boolean cancel() {
      boolean inTime = chore != null;
      chore = null;
      return inTime;
    }
  }

  private static final int PERIOD_MS = 25;

  /** Longer than most round trips with their commit, and less than half the wait for a repeat. */
  private static final int POSTPONED_MS = 300;

  /** How long a chore sits out. A repeat after 800 ms is then late by a third at most. */
  private static final int PAUSE_MS = 250;

  private static final int VISITS_A_ROUND = 3000;

  /** A visit that sends or reads something weighs as much as this many that only look. */
  private static final int VISITS_AN_ACTION = 20;

  /** All the slices of one turn, unless a single one takes longer. */
  private static final long SLICES_NANOS = 1_000_000;

  private final Loop loop;
  private final LongSupplier actions;
  private final ArrayDeque<Chore> waiting = new ArrayDeque<>();
  private final ArrayDeque<Runnable> slices = new ArrayDeque<>();
  private List<Postponed> postponed = new ArrayList<>();
  private List<Postponed> postponedEarlier = new ArrayList<>();

  /** A timing wheel: for each of the next rounds, the chores whose pause ends with it. */
  private final List<List<Postponed>> paused =
      Stream.<List<Postponed>>generate(ArrayList::new).limit(PAUSE_MS / PERIOD_MS).toList();

  private int nextRound;
  private int pausedCount;

  private boolean scheduled;
  private boolean slicing;

  /** {@code actions} is a running count of the host's messages and reads. */
  public PendingWork(Loop loop, LongSupplier actions) {
    this.loop = loop;
    this.actions = actions;
  }

  public void add(Chore chore) {
    waiting.add(chore);
    schedule();
  }

  /** Adds a chore in 300 to 600 ms. One that is cancelled before then costs no visit. */
  public Postponed addLater(Chore chore) {
    if (postponed.isEmpty() && postponedEarlier.isEmpty()) {
      loop.scheduleMs(POSTPONED_MS, this::addPostponed);
    }
    Postponed added = new Postponed(chore);
    postponed.add(added);
    return added;
  }

  /** Adds a chore that has nothing to do for a while. */
  public Postponed addAfterPause(Chore chore) {
    Postponed added = new Postponed(chore);
    paused.get((nextRound + paused.size() - 1) % paused.size()).add(added);
    pausedCount++;
    schedule();
    return added;
  }

  /** Begins all postponed visits, because what they wait for may have been lost. */
  public void hurry() {
    begin(postponedEarlier);
    begin(postponed);
    paused.forEach(this::begin);
  }

  /**
   * Runs a short piece of some long work in a later turn. However many actors have such work, they
   * take turns, and the network is read in between.
   */
  public void addSlice(Runnable slice) {
    slices.add(slice);
    scheduleSlices();
  }

  public int size() {
    return waiting.size();
  }

  private void addPostponed() {
    List<Postponed> due = postponedEarlier;
    postponedEarlier = postponed;
    postponed = new ArrayList<>(postponedEarlier.size());
    begin(due);
    if (!postponedEarlier.isEmpty()) {
      loop.scheduleMs(POSTPONED_MS, this::addPostponed);
    }
  }

  private void begin(List<Postponed> due) {
    for (Postponed each : due) {
      if (each.chore instanceof Chore chore && each.cancel()) {
        add(chore);
      }
    }
  }

  private void schedule() {
    if (!scheduled && (!waiting.isEmpty() || pausedCount > 0)) {
      scheduled = true;
      loop.scheduleMs(PERIOD_MS, this::round);
    }
  }

  private void scheduleSlices() {
    if (!slicing && !slices.isEmpty()) {
      slicing = true;
      loop.schedule(0, this::runSlices);
    }
  }

  private void runSlices() {
    long endNanos = loop.nanos() + SLICES_NANOS;
    int due = slices.size();
    try {
      do {
        slices.remove().run();
      } while (--due > 0 && loop.nanos() < endNanos);
    } finally {
      slicing = false;
      scheduleSlices();
    }
  }

  private void round() {
    List<Postponed> resumed = paused.get(nextRound);
    nextRound = (nextRound + 1) % paused.size();
    begin(resumed);
    pausedCount -= resumed.size();
    resumed.clear();
    long nowMs = loop.millis();
    long actionsBefore = actions.getAsLong();
    int due = waiting.size();
    try {
      for (int visits = 0; visits < due; visits++) {
        if (visits + VISITS_AN_ACTION * (actions.getAsLong() - actionsBefore) >= VISITS_A_ROUND) {
          break;
        }
        Chore chore = waiting.remove();
        if (chore.attend(nowMs)) {
          waiting.add(chore);
        }
      }
    } finally {
      scheduled = false;
      schedule();
    }
  }
}
