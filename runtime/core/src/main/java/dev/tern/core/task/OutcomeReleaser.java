package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.CallId;
import dev.tern.core.link.ShardMessage.Release;
import dev.tern.core.shard.Shard;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets the receivers of a task's updates forget their {@linkplain CallId#awaited awaited} outcomes,
 * each once no run of the task can ask for it again. A release that is lost costs only room.
 */
final class OutcomeReleaser {
  /** From the task's region to the actor's, and on if that has moved meanwhile. */
  private static final int HOPS = 3;

  private final Shard shard;
  private final InDoubtUpdates exposures;
  private final List<TaskCall> unlogged = new ArrayList<>(0);
  private boolean finished;

  OutcomeReleaser(Shard shard, InDoubtUpdates exposures) {
    this.shard = shard;
    this.exposures = exposures;
  }

  /** Takes note of an answer that the next step will hold, or that came after the outcome. */
  void heard(TaskCall call, Answer answer) {
    if (call.awaited != null
        && !call.undecidedBy(answer)
        && !(answer instanceof Answer.Tentative)) {
      unlogged.add(call);
    }
    if (finished) {
      logged();
    }
  }

  /** Says that all which was heard so far is in the log, as of the open batch. */
  void logged() {
    unlogged.forEach(call -> shard.afterCommit(() -> send(call)));
    unlogged.clear();
  }

  /** Says that the task's outcome is in the open batch. */
  void finished() {
    finished = true;
    logged();
  }

  private void send(TaskCall call) {
    if (call.awaited instanceof TaskCall.Awaited it) {
      boolean atCopy = call.kind == TaskCall.Kind.REGIONAL_UPDATE;
      int region =
          atCopy
              ? shard.host().cluster().topology().successor(exposures.regionOf(call))
              : shard.host().cluster().region();
      for (CallId id : it.ids()) {
        Release release = new Release(it.actor(), id, atCopy, HOPS);
        shard.host().links().sendToOwner(region, it.actor().shard(), release);
      }
    }
  }
}
