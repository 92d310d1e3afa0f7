package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.core.CallId;
import dev.tern.core.call.Answers;
import dev.tern.core.call.CallMessage.Call;
import dev.tern.core.state.Outcomes;
import org.jspecify.annotations.Nullable;

/**
 * Dates, on its receiver's clock, an update to which a task has given a key of its own. The key's
 * outcome is forgotten in time, and the task's clocks may not know that time has passed. So the
 * postmark is {@linkplain CallId#awaited awaited}, and once it is old a repeat is left in doubt.
 *
 * <p>It travels as the call's floor, for which a named id has no other use.
 *
 * @param number the same in every run of the task, and never 0
 */
public record Postmark(long number) {
  /** Longer than a task goes on repeating, and well short of the time that an outcome is kept. */
  static final long GOOD_FOR_S = Outcomes.KEPT_S - 180;

  /** What a postmark's record holds. Only its age matters. */
  static final Answer STAMP = new Answer.InDoubt("postmark");

  /** The postmark that takes the place of one of a task's own ids. */
  public static Postmark insteadOf(CallId id) {
    return new Postmark((id.client() ^ id.sequence()) >>> 2 | 1);
  }

  /** A query has none, whatever it says, or one who may only read could have records kept. */
  public static boolean isOn(Attempt attempt) {
    return attempt.call().id().named() && attempt.call().floor() != 0 && !attempt.isQuery();
  }

  /** The id of its record at the receiver. */
  public CallId id() {
    return CallId.numbered(number, 0).asAwaited();
  }

  /** {@code doubtful} says whether an earlier attempt may have taken effect. */
  public long asFloor(boolean doubtful) {
    return number << 1 | (doubtful ? 1 : 0);
  }

  /** Stamps an attempt's postmark, or answers the attempt if that is too old. */
  public static void check(Shard shard, Attempt attempt, TaskStorage records, Runnable then) {
    Call call = attempt.call();
    CallId id = new Postmark(call.floor() >>> 1).id();
    boolean doubtful = (call.floor() & 1) != 0;
    records.recall(
        id,
        stamp -> {
          if (doubtful && stamp != null && !good(shard, stamp)) {
            attempt.answer(Answers.OLD_POSTMARK);
            then.run();
            return;
          }
          records.recall(
              call.id(),
              outcome -> {
                // The outcome's term must not begin before the date.
                if (stamp == null || !good(shard, stamp) || undecided(outcome)) {
                  records.keep(id, new Memory(shard.clockS(), 0, STAMP, 0, Memory.Term.AWAITED));
                }
                then.run();
              });
        });
  }

  private static boolean good(Shard shard, Memory stamp) {
    return stamp.answer().equals(STAMP) && stamp.ageS(shard.clockS()) <= GOOD_FOR_S;
  }

  private static boolean undecided(@Nullable Memory outcome) {
    return outcome == null || outcome.answer() instanceof Answer.Tentative;
  }
}
