package dev.tern.testkit.invariant;

import dev.tern.testkit.history.ActorHistory;
import dev.tern.testkit.history.Disturbance;
import dev.tern.testkit.history.History;
import dev.tern.testkit.history.Operation;
import dev.tern.testkit.history.Unanswered;
import java.util.concurrent.TimeUnit;

/**
 * Promise 2's limit. A call hears something within 2 s. That alone could be the client's doing, so
 * a node that is running and within reach must itself answer each attempt, whatever else is broken.
 */
final class AnsweredInTime implements Invariant {
  private static final long CALL_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Below the caller's own deadline, or no attempt could ever have waited this long. */
  private static final long ATTEMPT_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1600);

  @Override
  public void check(ActorHistory actor, History history) {
    for (Operation operation : actor.operations()) {
      boolean inTime =
          operation.heard().isEmpty()
              ? history.heirs().containsKey(operation.region())
              : operation.heard().getFirst().nanos() - operation.startNanos() <= CALL_LIMIT_NANOS;
      require(inTime, "%s was not answered within 2 s", operation);
    }
    for (Unanswered it : history.unanswered()) {
      if (it.operation().subject().equals(actor.subject())
          && it.waitedNanos() > ATTEMPT_LIMIT_NANOS) {
        // Mishaps outlast their span, by as long as they held messages up.
        boolean excused =
            !history.spared(
                    it.sentNanos(),
                    it.sentNanos() + it.waitedNanos(),
                    fault -> fault.place().equals(it.node()))
                || !history.spared(
                    0,
                    it.sentNanos() + it.waitedNanos(),
                    fault -> fault.kind() == Disturbance.Kind.MISHAPS);
        require(excused, "%s was healthy and never answered %s", it.node(), it.operation());
      }
    }
  }
}
