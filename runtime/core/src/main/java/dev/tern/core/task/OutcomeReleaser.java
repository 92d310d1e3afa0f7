package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.link.ShardMessage.Release;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.TaskPartner;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets the receivers of a task's updates forget their {@linkplain CallId#awaited awaited} outcomes,
 * each once no run of the task can ask for it again. A release that is lost costs only room, and
 * perhaps a {@link TaskPartner}.
 */
final class OutcomeReleaser {
  /** From the task's region to the actor's, and on if that has moved meanwhile. */
  private static final int HOPS = 3;

  /** {@code updatedBy} is as in a {@link Release}. */
  private record Heard(TaskCall call, @Nullable ActorId updatedBy) {}

  private final Shard shard;
  private final ActorId actor;
  private final InDoubtUpdates exposures;
  private final List<Heard> unlogged = new ArrayList<>(0);
  private boolean finished;

  OutcomeReleaser(Shard shard, ActorId actor, InDoubtUpdates exposures) {
    this.actor = actor;
    this.shard = shard;
    this.exposures = exposures;
  }

  /** Takes note of an answer that the next step will hold, or that came after the outcome. */
  void heard(TaskCall call, Answer answer) {
    if (call.awaited instanceof TaskCall.Awaited callee
        && !call.undecidedBy(answer)
        && !(answer instanceof Answer.Tentative)) {
      boolean updatedOther = answer instanceof Answer.Confirmed && !callee.actor().equals(actor);
      unlogged.add(new Heard(call, updatedOther ? actor : null));
    }
    if (finished) {
      logged();
    }
  }

  /** Says that all which was heard so far is in the log, as of the open batch. */
  void logged() {
    unlogged.forEach(it -> shard.afterCommit(() -> send(it.call, it.updatedBy)));
    unlogged.clear();
  }

  /** Says that the task's outcome is in the open batch. */
  void finished() {
    finished = true;
    logged();
  }

  private void send(TaskCall call, @Nullable ActorId updatedBy) {
    if (call.awaited instanceof TaskCall.Awaited it) {
      boolean atCopy = call.kind == TaskCall.Kind.REGIONAL_UPDATE;
      int region =
          atCopy
              ? shard.host().cluster().topology().successor(exposures.regionOf(call))
              : shard.host().cluster().region();
      for (CallId id : it.ids()) {
        Release release = new Release(it.actor(), id, atCopy, HOPS, updatedBy);
        shard.host().links().sendToOwner(region, it.actor().shard(), release);
      }
    }
  }
}
