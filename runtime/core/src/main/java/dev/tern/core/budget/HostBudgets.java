package dev.tern.core.budget;

/**
 * The bounds on what a host holds.
 *
 * @param keyFilters bounds the filters of stored keys, which take their room from the idle actors
 * @param work is all the budgets below. What they take beyond its limit they take from the idle
 *     actors, so that the host as a whole keeps to its memory.
 * @param unanswered bounds the calls in hand; beyond it more are refused
 * @param watched bounds the watches and their values
 * @param lingering bounds the large actors that stay decoded between calls
 * @param updating bounds the large actors whose updates await the store; beyond it more are refused
 * @param queued bounds the tentative updates held in memory; beyond it they spill to the journal
 * @param inboxes bounds the batches that sequencers have yet to save; beyond it more are dropped
 * @param unconfirmed bounds the writes that wait for the store; beyond it updates are refused
 * @param tracking bounds the tracks that wait, and the verdicts on their way to clients; beyond it
 *     tracks are dropped
 * @param taskMarks bounds the tasks that are unfinished; beyond it new ones are refused
 * @param ticking bounds the actors that ticks and timers keep awake; beyond it they get alarms
 * @param waking bounds the actors that are being woken for their alarms and outboxes
 * @param waiting bounds the actors that letters and trades keep awake; beyond it they rest
 * @param retrying is the part of that into which they are woken again
 * @param mirroredBytes bounds the unsaved ends of journals, the host's own and its neighbours'
 */
public record HostBudgets(
    ByteBudget keyFilters,
    ByteBudget work,
    ByteBudget unanswered,
    ByteBudget watched,
    ByteBudget lingering,
    ByteBudget updating,
    ByteBudget queued,
    ByteBudget inboxes,
    ByteBudget unconfirmed,
    ByteBudget tracking,
    ByteBudget taskMarks,
    ByteBudget ticking,
    ByteBudget waking,
    ByteBudget waiting,
    ByteBudget retrying,
    long mirroredBytes) {
  /**
   * Budgets for work in flight have a floor, so that even a tiny host can take the largest call.
   */
  private static final long LEAST_WORKING_BYTES = 32 << 20;

  /** What stays decoded is copied by each pause of the garbage collector, twice over. */
  private static final long MOST_LINGERING_BYTES = 8 << 20;

  /** Room for about 3,000 unfinished tasks. */
  private static final long LEAST_TASK_MARK_BYTES = 2 << 20;

  public static HostBudgets of(long memory) {
    long working = Math.max(memory / 8, LEAST_WORKING_BYTES);
    ByteBudget work = new ByteBudget(Math.max(memory / 4, LEAST_WORKING_BYTES));
    ByteBudget waiting = work.part(memory / 8);
    return new HostBudgets(
        // A quarter for the filters in use, and as much for those that sweeps are building.
        new ByteBudget(memory / 2),
        work,
        work.part(LEAST_WORKING_BYTES),
        work.part(Math.max(memory / 16, LEAST_WORKING_BYTES)),
        work.part(Math.min(memory / 16, MOST_LINGERING_BYTES)),
        work.part(2 * working),
        work.part(memory / 16),
        work.part(working),
        work.part(working),
        work.part(LEAST_WORKING_BYTES),
        work.part(Math.max(memory / 8, LEAST_TASK_MARK_BYTES)),
        work.part(memory / 3),
        work.part(memory / 8),
        waiting,
        waiting.part(memory / 12),
        Math.max(memory / 32, LEAST_WORKING_BYTES / 2));
  }
}
