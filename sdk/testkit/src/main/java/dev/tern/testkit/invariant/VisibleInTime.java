package dev.tern.testkit.invariant;

import dev.tern.api.spi.Answer;
import dev.tern.core.call.AnswerCodec;
import dev.tern.testkit.history.ActorHistory;
import dev.tern.testkit.history.History;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.Operation;
import java.util.concurrent.TimeUnit;

/** Promise 4. While all is healthy, a read anywhere shows every update confirmed 3 s before it. */
final class VisibleInTime implements Invariant {
  private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(3);

  @Override
  public void check(ActorHistory actor, History history) {
    for (Operation read : actor.operations()) {
      if (read.intent() instanceof Intent.Read && !read.heard().isEmpty()) {
        ObservedAnswer heard = read.heard().getFirst();
        long cutOffNanos = read.startNanos() - LIMIT_NANOS;
        if (history.spared(cutOffNanos - RECOVERY_NANOS, heard.nanos(), _ -> true)
            && !staleBehindAStall(heard, history, cutOffNanos)) {
          long version =
              switch (heard.answer()) {
                case Answer.Confirmed it -> it.version();
                case Answer.Tentative it -> it.version();
                default -> Long.MAX_VALUE;
              };
          requireNoneNewer(actor, read, version, cutOffNanos);
        }
      }
    }
  }

  /**
   * A link whose stalls have added up to more than the limit is not healthy, however long ago the
   * storm ended. That excuses only a view which says that it is stale.
   */
  private static boolean staleBehindAStall(
      ObservedAnswer heard, History history, long cutOffNanos) {
    return AnswerCodec.basisOf(heard.answer()) instanceof Answer.Basis view
        && view.staleMs() > 0
        && history.stalls().stream()
            .anyMatch(it -> it.cutsRegions(LIMIT_NANOS, cutOffNanos, heard.nanos()));
  }

  private void requireNoneNewer(
      ActorHistory actor, Operation read, long version, long cutOffNanos) {
    for (Operation other : actor.operations()) {
      for (ObservedAnswer heard : other.heard()) {
        if (heard.nanos() < cutOffNanos && heard.answer() instanceof Answer.Confirmed it) {
          require(it.version() <= version, "%s is more than 3 s behind %s", read, other);
        }
      }
    }
  }
}
