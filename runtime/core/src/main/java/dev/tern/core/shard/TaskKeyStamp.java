package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.core.CallId;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.CallMessage.Call;
import dev.tern.core.state.ClientOutcomes;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Marks an update to which a task has given a key of its own. Others may use that key, so its
 * outcome has the usual term. The first attempt that arrives puts a {@linkplain OutcomeHolds hold}
 * on it, and while that is in force any repeat is safe. It also leaves a stamp, which is
 * {@linkplain CallId#awaited awaited}: a repeat that finds an old stamp and no hold is left in
 * doubt.
 *
 * <p>It travels as the call's floor, for which a named id has no other use.
 *
 * @param number the same in every run of the task, and never 0. An even one holds the task's
 *     {@linkplain CallId#day day}.
 */
public record TaskKeyStamp(long number) {
  /** For a stamp with no hold: well short of the time that an outcome is kept. */
  static final long GOOD_FOR_S = ClientOutcomes.KEPT_S - 180;

  /** As long as a task can be finished, and well short of the time that a hold is kept. */
  private static final long HELD_FOR_S = StoredOutcome.LASTING_S / 2;

  /** What a postmark's record holds. Only its age matters. */
  static final Answer STAMP = new Answer.InDoubt("postmark");

  /** The postmark that takes the place of one of a task's own ids. */
  public static TaskKeyStamp insteadOf(CallId id) {
    long hash = (id.client() ^ id.sequence()) >>> 2;
    int low = CallId.DAY_BITS + 1;
    return new TaskKeyStamp(id.day() == 0 ? hash | 1 : hash >>> low << low | (long) id.day() << 1);
  }

  /** A query has none, whatever it says, or one who may only read could have records kept. */
  public static boolean isOn(CallAttempt attempt) {
    return attempt.call().id().named() && attempt.call().floor() != 0 && !attempt.isQuery();
  }

  /** That of a call which {@linkplain #isOn has one}. */
  public static TaskKeyStamp on(Call call) {
    return new TaskKeyStamp(call.floor() >>> 1);
  }

  /** For a call that a keyed task has made, the day on which that began, or 0 if it bears none. */
  public static OptionalInt dayOfCallingTask(Call call) {
    if (call.id().awaited()) {
      return OptionalInt.of(call.id().day());
    }
    return call.id().named() && call.floor() != 0
        ? OptionalInt.of(on(call).day())
        : OptionalInt.empty();
  }

  /** The ids of what it leaves at the receiver, until the task releases them. */
  public List<CallId> ids(CallId key) {
    return List.of(stampId(key), holdId(key));
  }

  private CallId stampId(CallId key) {
    return CallId.numbered(numberFor(key), 0).asAwaited(day());
  }

  private CallId holdId(CallId key) {
    return OutcomeHolds.idOf(numberFor(key));
  }

  /** A day leaves too few bits to tell a postmark from those on all other keys. */
  private long numberFor(CallId key) {
    return day() == 0 ? number : number ^ key.sequence();
  }

  private int day() {
    return number % 2 == 0 ? (int) (number >>> 1 & ((1 << CallId.DAY_BITS) - 1)) : 0;
  }

  /** {@code doubtful} says whether an earlier attempt may have taken effect. */
  public long asFloor(boolean doubtful) {
    return number << 1 | (doubtful ? 1 : 0);
  }

  /** Stamps an attempt's postmark, or answers the attempt if that is too old. */
  public static void check(Shard shard, CallAttempt attempt, TaskStorage records, Runnable then) {
    Call call = attempt.call();
    TaskKeyStamp postmark = on(call);
    records.recall(
        postmark.holdId(call.id()),
        hold -> {
          if (inForce(shard, hold)) {
            then.run();
            return;
          }
          records.recall(
              postmark.stampId(call.id()),
              stamp -> {
                postmark.stampAnew(shard, attempt, records, stamp);
                then.run();
              });
        });
  }

  private void stampAnew(
      Shard shard, CallAttempt attempt, TaskStorage records, @Nullable StoredOutcome stamp) {
    boolean doubtful = (attempt.call().floor() & 1) != 0;
    if (doubtful && stamp != null && !good(shard, stamp)) {
      attempt.answer(AnswerCodec.OLD_POSTMARK);
    } else if (stamp == null || stamp.term() == StoredOutcome.Term.AWAITED) {
      // One that was released is met only by a late attempt, which nobody would release again.
      leave(shard, records, attempt.call().id());
    }
  }

  /** Puts the stamp, and the hold on a key, in the open batch. */
  public void leave(Shard shard, TaskStorage records, CallId key) {
    records.keep(
        stampId(key), new StoredOutcome(shard.clockS(), 0, STAMP, 0, StoredOutcome.Term.AWAITED));
    records.keep(holdId(key), OutcomeHolds.holdOn(key, shard.clockS()));
  }

  private static boolean inForce(Shard shard, @Nullable StoredOutcome hold) {
    return hold != null
        && hold.term() == StoredOutcome.Term.LASTING
        && hold.ageS(shard.clockS()) <= HELD_FOR_S;
  }

  private static boolean good(Shard shard, StoredOutcome stamp) {
    return stamp.answer().equals(STAMP) && stamp.ageS(shard.clockS()) <= GOOD_FOR_S;
  }
}
