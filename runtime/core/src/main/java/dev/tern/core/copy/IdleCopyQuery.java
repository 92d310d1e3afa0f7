package dev.tern.core.copy;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.activation.Activations;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostContext;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.StoredState;

/**
 * A query of a small copy that is at rest and current. It has no tentative update, and all of it is
 * confirmed, so both views are its stored state and no {@link Copy} is needed.
 */
public final class IdleCopyQuery {
  private IdleCopyQuery() {}

  /** Returns false, having changed nothing, if the copy must be woken for this call. */
  public static boolean answer(Activations<Copy> copies, ActorType<?> type, CallAttempt attempt) {
    Shard shard = copies.shard();
    HostContext host = shard.host();
    ActorId id = attempt.call().actor();
    if (!attempt.isQuery() || !(copies.smallImageAtRest(id) instanceof StoredState image)) {
      return false;
    }
    CopyHeader header = CopyHeader.readStanding(image.header());
    Subscription subscription = new Subscription(shard, id);
    subscription.restore(header);
    if (!subscription.current()
        || subscription.staleMs() > 0
        || CopyUse.mustBeSaved(shard.clockS(), header.usedAtS())
        || ViewFloor.of(shard, id) != null
        || attempt.answered()
        || host.slowCalls().delays(attempt)
        || !shard.lease().uncontested()) {
      return false;
    }
    long beganNanos = host.loop().nanos();
    subscription.served();
    host.stats().add(HostStats.Event.COPY_READ_AT_REST);
    CopyRuns runs = new CopyRuns(shard, id);
    attempt.answer(
        runs.objectionToQuery(attempt) instanceof Answer objection
            ? objection
            : runs.query(
                attempt,
                host.instantiate(type, id, image.state(), header.version()),
                result -> new Answer.Confirmed(header.version(), result, 0)));
    host.slowCalls().ran(attempt, beganNanos);
    return true;
  }
}
