package dev.tern.core.budget;

import dev.tern.core.Check;

/**
 * All that a host holds, against one sum. Each kind of holder has a share of one pool, and may use
 * what the others leave of that, up to a limit of its own. It is assured of a little even when the
 * pool is full, so that no kind can stop another, and whatever has been accepted drains.
 *
 * <p>The pool is three quarters of the host's room for work, and what is assured is at most the
 * fourth. Idle actors are evicted as the pool fills, and are gone when it is full.
 *
 * @param pool has the bytes of all the others
 * @param uncounted is what the heap has been measured to hold beyond all counts
 * @param keyFilters bounds the filters of stored keys; beyond it they make more mistakes
 * @param copies bounds the copies that cannot rest; see {@code CopyMemory}
 * @param dormant bounds what is left in memory of dormant copies and sequencers
 * @param copyPages bounds the records that crowded copies keep of their clients
 * @param sequencers bounds the sequencers that cannot rest; beyond it large ones take up no work
 * @param putOff bounds the messages that wait for that; beyond it more are dropped
 * @param unanswered bounds the calls in hand; beyond it more are refused
 * @param watched bounds the watches and their values
 * @param lingering bounds the large actors that stay decoded between calls
 * @param updating bounds the large actors whose updates await the store; beyond it more are refused
 * @param ordering bounds what sequencers have decoded or grown, until it is committed; beyond it
 *     they wait
 * @param queued bounds the tentative updates held in memory; beyond it they spill to the journal
 * @param inboxes bounds the batches that sequencers have yet to save; beyond it more are dropped
 * @param unconfirmed bounds the writes that wait for the store; beyond it updates are refused
 * @param tracking bounds the tracks that wait, and the verdicts on their way to clients; beyond it
 *     tracks are dropped
 * @param keptResults bounds the results that copies have yet to write a second time; beyond it they
 *     do
 * @param taskMarks bounds the tasks that are unfinished; beyond it new ones are refused
 * @param taskRuns bounds their runs under way; beyond it new tasks are refused, and retries wait
 * @param ticking bounds the actors that ticks and timers keep awake; beyond it they get alarms
 * @param waking bounds the actors that are being woken for their alarms and outboxes
 * @param waiting bounds the actors that letters and trades keep awake; beyond it they rest
 * @param retrying is the part of that into which they are woken again
 * @param awaitingStandby bounds the messages and answers that wait for the standby; beyond it they
 *     are dropped, as in a cut. It alone does not yield to the others: it is mostly pushes, which
 *     their sequencers count too, and must keep and repeat if they are dropped.
 * @param ownTails and {@code neighboursTails} bound the unsaved ends of journals; beyond them
 *     tentative answers wait for the store. The second also has the batches that a witness holds.
 * @param shownStates bounds the states that were shown before they were saved
 */
public record HostBudgets(
    long memoryBytes,
    ByteBudget pool,
    ByteBudget uncounted,
    ByteBudget keyFilters,
    ByteBudget copies,
    ByteBudget dormant,
    ByteBudget copyPages,
    ByteBudget sequencers,
    ByteBudget putOff,
    ByteBudget unanswered,
    ByteBudget watched,
    ByteBudget lingering,
    ByteBudget updating,
    ByteBudget ordering,
    ByteBudget queued,
    ByteBudget inboxes,
    ByteBudget unconfirmed,
    ByteBudget tracking,
    ByteBudget keptResults,
    ByteBudget taskMarks,
    ByteBudget taskRuns,
    ByteBudget ticking,
    ByteBudget waking,
    ByteBudget waiting,
    ByteBudget retrying,
    ByteBudget awaitingStandby,
    ByteBudget ownTails,
    ByteBudget neighboursTails,
    ByteBudget shownStates) {

  /** On a small host, a burst of one kind may use more of the pool than its usual fraction. */
  private static final long BURST_BYTES = 32 << 20;

  /** What stays decoded is copied by each pause of the garbage collector, twice over. */
  private static final long MOST_LINGERING_BYTES = 8 << 20;

  /** Room for about 3,000 unfinished tasks. */
  private static final long LEAST_TASK_MARK_BYTES = 2 << 20;

  /** All must fit a message, with a tail. */
  private static final long MOST_SHOWN_BYTES = 24 << 20;

  /** In its batch or its commit, on its way to the store, and as the actor that it was made of. */
  private static final int TIMES_A_WRITE_IS_HELD = 3;

  /** See {@code HostSettings} for the two sizes. */
  public static HostBudgets of(long memory, long workBytes) {
    Shares pool = new Shares(workBytes);
    long forTails = Math.max(memory / 32, BURST_BYTES / 2);
    long working = Math.max(memory / 8, BURST_BYTES);
    // With their reserve, they must leave room for the work that drains them.
    long forCopies = Math.min(Math.max(memory / 4, BURST_BYTES), workBytes / 16 * 7);
    ByteBudget waiting = pool.share(1, memory / 8);
    return new HostBudgets(
        memory,
        pool.whole,
        pool.whole.part(Long.MAX_VALUE),
        // A quarter for the filters in use, and as much for those that sweeps are building.
        /* keyFilters= */ pool.share(14, memory / 2),
        /* copies= */ pool.share(7, forCopies),
        /* dormant= */ pool.share(2, forCopies / 2),
        /* copyPages= */ pool.share(1, forCopies),
        /* sequencers= */ pool.share(5, memory / 2),
        /* putOff= */ pool.share(1, working / 4),
        /* unanswered= */ pool.share(3, BURST_BYTES),
        /* watched= */ pool.share(4, Math.max(memory / 8, BURST_BYTES)),
        /* lingering= */ pool.share(1, Math.min(memory / 16, MOST_LINGERING_BYTES)),
        /* updating= */ pool.share(2, 2 * working),
        /* ordering= */ pool.share(2, working),
        /* queued= */ pool.share(1, memory / 16),
        /* inboxes= */ pool.share(4, working),
        /* unconfirmed= */ pool.share(7, working, TIMES_A_WRITE_IS_HELD),
        /* tracking= */ pool.share(1, BURST_BYTES),
        /* keptResults= */ pool.share(1, memory / 2),
        /* taskMarks= */ pool.share(1, Math.max(memory / 8, LEAST_TASK_MARK_BYTES)),
        /* taskRuns= */ pool.share(1, working),
        /* ticking= */ pool.share(1, memory / 3),
        /* waking= */ pool.share(1, memory / 8),
        waiting,
        waiting.part(memory / 12),
        /* awaitingStandby= */ pool.whole.part(Math.min(workBytes / 2, 2 * BURST_BYTES)),
        /* ownTails= */ pool.share(1, forTails),
        /* neighboursTails= */ pool.share(1, forTails),
        /* shownStates= */ pool.share(1, MOST_SHOWN_BYTES));
  }

  /** Whether sequencers are over their share, and nothing is left of the pool either. */
  public boolean fullOfSequencers() {
    return sequencers.exceeded() && pool.exceeded();
  }

  /** The most that idle actors may take, which they do while little else is held. */
  public long mostIdleBytes() {
    return memoryBytes / 4 * 3;
  }

  /** What they may take now. An everyday amount of work evicts none. */
  public long idleBytes() {
    long everydayBytes = pool.mostBytes() / 8;
    long workBytes = pool.usedBytes() - uncounted.usedBytes();
    long bytes = mostIdleBytes() - uncounted.usedBytes();
    if (workBytes > everydayBytes) {
      double freeShare =
          (double) (pool.mostBytes() - workBytes) / (pool.mostBytes() - everydayBytes);
      bytes = (long) (Math.max(0, bytes) * freeShare);
    }
    return Math.max(0, bytes);
  }

  /** Deals out the pool, and sees to it that what is assured fits beside it. */
  private static final class Shares {
    private static final int POINTS = 256;

    final ByteBudget whole;
    private final long pointBytes;
    private int pointsLeft = POINTS / 4;

    Shares(long bytes) {
      whole = new ByteBudget(bytes / 4 * 3);
      pointBytes = bytes / POINTS;
    }

    ByteBudget share(int assuredPoints, long mostBytes) {
      return share(assuredPoints, mostBytes, 1);
    }

    ByteBudget share(int assuredPoints, long mostBytes, int times) {
      pointsLeft -= assuredPoints;
      Check.that(pointsLeft >= 0, "a host's budgets add up to more than its memory");
      return whole.share(assuredPoints * pointBytes, mostBytes, times);
    }
  }
}
