package dev.tern.api.spi;

import dev.tern.api.Receipt;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a call comes to. Results are still encoded. A version counts the updates applied. */
public sealed interface Answer {
  /**
   * Saved, or read from confirmed state.
   *
   * @param result null only for a receipt whose own client has already taken the result
   * @param staleMs for a copy out of touch with its sequencer, since how long; otherwise 0
   * @param sharedVersions for a task, the versions to which it brought other multi-instance actors,
   *     each by a digest of its name
   */
  record Confirmed(
      long version, byte @Nullable [] result, long staleMs, Map<Long, Long> sharedVersions)
      implements Answer {
    public Confirmed(long version, byte @Nullable [] result, long staleMs) {
      this(version, result, staleMs, Map.of());
    }

    public Confirmed(long version, byte @Nullable [] result) {
      this(version, result, 0);
    }
  }

  /**
   * Computed by a copy from a confirmed prefix and its region's tentative updates.
   *
   * @param version the confirmed version beneath the view
   * @param result null if the update failed on this view, or a repeat found it already queued
   * @param objection why the update failed on this view; the sequencer still has the last word
   * @param epoch of the copy's shard; positions that an epoch never journaled are used again
   * @param position of the view's last tentative update in the region's submission order, from 1
   * @param receipt present for an update
   */
  record Tentative(
      long version,
      byte @Nullable [] result,
      @Nullable String objection,
      long epoch,
      long position,
      long staleMs,
      @Nullable Receipt receipt)
      implements Answer {
    public Tentative withReceipt(Receipt issued) {
      return new Tentative(version, result, objection, epoch, position, staleMs, issued);
    }
  }

  /**
   * Not applied, and never will be.
   *
   * @param lost the update's host died before journaling it, or a later update of its client
   *     overtook it; no actor objected to it
   * @param basis for a query of a multi-instance actor, the view on which it threw
   * @param sharedVersions for a task, as in {@link Confirmed}, and with that of its own actor
   */
  record Rejected(
      String reason, boolean lost, @Nullable Basis basis, Map<Long, Long> sharedVersions)
      implements Answer {
    public Rejected(String reason, boolean lost, @Nullable Basis basis) {
      this(reason, lost, basis, Map.of());
    }

    public Rejected(String reason, boolean lost) {
      this(reason, lost, null);
    }
  }

  /**
   * A view, described as in a {@link Confirmed} or {@link Tentative} answer. What a query throws
   * tells as much of an actor as what it returns, and can be as outdated.
   */
  record Basis(long version, boolean tentative, long staleMs) {}

  /** Not applied by this attempt. Safe to retry. */
  record Refused(Cause cause, String reason) implements Answer {}

  /**
   * Cut short while its commit was on the way. A retry by the same id tells which way it went.
   *
   * @param key for a task that was called with no idempotency key, one that repeats the call
   */
  record InDoubt(String reason, @Nullable String key) implements Answer {
    public InDoubt(String reason) {
      this(reason, null);
    }
  }

  /** The request is wrong, and the reason says how to mend it. */
  record Invalid(Flaw flaw, String reason) implements Answer {}

  /** Why an attempt was refused. */
  enum Cause {
    NOT_OWNER,
    OVERLOADED,
    STORE_UNAVAILABLE,
    REGION_UNREACHABLE,
    REGION_LEAVING,
    TIMED_OUT
  }

  /** What is wrong with a request. */
  enum Flaw {
    MALFORMED,
    NOT_FOUND,
    TOO_LARGE,
    /** There is no token, or it is not valid. */
    UNAUTHENTICATED,
    /** A rule or an interceptor does not let this caller do this. */
    FORBIDDEN
  }
}
