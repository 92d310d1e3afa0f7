package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.core.sight.Histogram;
import java.util.HashMap;
import java.util.Map;

/**
 * Running counts of what one host has done. Written on its loop; other threads read them loosely.
 */
public final class HostStats {
  /** What is counted. The rarer ones let a simulation show that it reached their branch. */
  public enum Event {
    CALL,
    CALL_DEFERRED,
    CALL_SHED,
    CALL_REFUSED,
    CALL_IN_DOUBT,
    CALL_REPEATED,
    RUN,
    WATCH_EVALUATED,
    WATCH_PUSHED,
    CALL_FORWARDED,
    CALL_FROM_ABROAD,
    CALL_REDIRECTED,
    TASK,
    TASK_RESUMED,
    TASK_WORK_REDONE,
    TASK_CALL_TIMED_OUT,
    TASK_DIVERGED,
    TASK_STRANDED,
    TASK_MISADDRESSED,
    TASK_RUN_BY_SHARD,
    TASK_STARTED_BY_LETTER,
    TASK_PUT_AWAY,
    TASK_WOKEN,
    TASK_HANDED_OVER,
    TASK_INHERITED,
    TASK_STUCK,
    TASK_MAYBE_FORGOTTEN,
    LETTER_SENT,
    LETTER_REPEATED,
    LETTER_REPLACED,
    LETTER_DROPPED,
    LETTER_DEAD,
    DEAD_LETTER_RETRIED,
    DEAD_LETTER_DROPPED,
    LETTER_MISADDRESSED,
    DELIVERY_FAILED,
    DELIVERY_RESTAMPED,
    ALARM_RUNG,
    REMINDER_FIRED,
    TIMER_FIRED,
    /** A tick got an alarm, because its host had no room to keep its actor awake. */
    TICK_PUT_AWAY,
    TRADE_MADE,
    TRADE_REJECTED,
    TRADE_INQUIRY,
    ACTOR_DELETED,
    RUN_QUARANTINED,
    COMMIT,
    COMMIT_BYTES,
    COMMIT_MICROS,
    COMMIT_RESENT,
    FENCE_CHECK,
    READ_CHECK,
    READ_CHECK_FAILED,
    SHARD_OPENED,
    SHARD_OPENED_WARM,
    SHARD_REOPENED,
    SHARD_FENCED_OUT,
    SHARD_CRASHED,
    OUTBOX_RESUMED,
    ACTOR_LOADED,
    ACTOR_VISITED,
    READ_SLOW,
    HOST_STRAINED,
    ACTOR_EVICTED,
    SNAPSHOT_WRITTEN,
    SNAPSHOT_STAGED,
    DELTA_WRITTEN,
    STATE_TOO_LARGE,
    RUN_CONVICTED,
    STOPPED_AT_OWNER,
    STOPPED_AT_COPY,
    REBASE_STOPPED,
    CALL_TOO_OLD,
    CALL_OLD_BY_CLOCK,
    KEY_TOO_OLD,
    OUTCOME_READ,
    OUTCOME_OUTDATED,
    OUTCOME_RELEASED,
    OUTCOME_READ_GIVEN_UP,
    OUTCOME_READ_SPARED_BY_SWEEP,
    SWEEP_PAUSED,
    KEY_FILTER_GROWN,
    KEY_FILTER_OVERFILLED,
    CLIENT_ANNEXED,
    CLAIM,
    CLAIM_DROPPED,
    NAME_REFILLED,
    HANDOVER_STARTED,
    HANDOVER_TAKEN,
    HANDOVER_REPEATED,
    HANDOVER_OF_RESIDENT,
    POINTER_INHERITED,
    RECEIPT_INHERITED,
    KEY_ADOPTED,
    KEY_WITHDRAWN,
    KEY_ORDERED_BEFORE,
    KEY_GAP,
    ESTATE_FETCHED,
    CALL_OF_OTHER_REGION,
    OUTCOME_FORGOTTEN,
    UPDATE_TENTATIVE,
    UPDATE_SEQUENCED,
    ORDERED_ASIDE,
    RESULTS_STORED_AHEAD,
    RESULTS_LOGGED_LATE,
    RESULTS_MISSING,
    RESULTS_KEPT,
    RESULTS_NOT_TAKEN_IN_TIME,
    PUSH_TAKEN_AT_ONCE,
    PUSH_SAVED_AT_REST,
    PUSH_TAKEN_AGAIN,
    PUSH_HELD,
    COPY_READ_AT_REST,
    UPDATE_LOST,
    UPDATE_OVERTAKEN,
    UPDATE_AWAITED_TURN,
    UPDATE_POOLED,
    UPDATE_NOT_POOLED,
    KEY_PAGE_READ,
    KEY_PAGE_DELETED,
    POOLED_KEY_FOUND,
    VERDICTS_ARCHIVED,
    ARCHIVE_READ,
    RECORD_PAGE_WRITTEN,
    RECORD_PAGE_READ,
    BATCH_RESENT,
    BATCH_SPILLED,
    COPY_FELL_DORMANT,
    SEQUENCER_FELL_DORMANT,
    PUSH_FROM_TAIL,
    PUSH_FROM_SNAPSHOT,
    PUSH_HEAVY,
    PUSH_GAP,
    SHOWN_UNSAVED,
    CHECKSUM_MISMATCH,
    SHADOW_REBASE,
    REBASE_OFFLOADED,
    VIEW_STORED,
    VIEW_RESTORED,
    VIEW_OUTLIVED_NEWS,
    SPILLED_BATCH_REBASED,
    SERVED_ON_PEERS_WORD,
    COLD_COPY_SERVED,
    STAND_IN_SERVED,
    UPDATE_RECOVERED,
    UNSUBSCRIBED
  }

  private final long[] counts = new long[Event.values().length];
  private final long[] refusals = new long[Answer.Cause.values().length];
  private final Histogram commits = new Histogram();
  private final Map<Integer, Histogram> confirmations = new HashMap<>();
  private long backlog;
  private long backedUpWallMs;

  public void add(Event event) {
    counts[event.ordinal()]++;
  }

  public void add(Event event, long amount) {
    counts[event.ordinal()] += amount;
  }

  public long count(Event event) {
    return counts[event.ordinal()];
  }

  public void refused(Answer.Cause cause) {
    add(Event.CALL_REFUSED);
    refusals[cause.ordinal()]++;
  }

  public long refusals(Answer.Cause cause) {
    return refusals[cause.ordinal()];
  }

  /** From the sealing of each commit to its confirmation. */
  public Histogram commits() {
    return commits;
  }

  /** Notes how long a tentative update waited for the verdict of a sequencer in a region. */
  public void confirmed(int region, long waitedMs) {
    confirmations.computeIfAbsent(region, _ -> new Histogram()).record(1000 * waitedMs, 1);
  }

  /** Those waits, by region. Only the host's loop may read them. */
  public Map<Integer, Histogram> confirmations() {
    return confirmations;
  }

  public void noteBackup(long wallMs) {
    backedUpWallMs = wallMs;
  }

  /** When this host was last told of a backup of its region, or 0. */
  public long backedUpWallMs() {
    return backedUpWallMs;
  }

  public void addBacklog(long updates) {
    backlog += updates;
  }

  /** How many tentative updates in this host's copies have no verdict. */
  public long backlog() {
    return backlog;
  }
}
