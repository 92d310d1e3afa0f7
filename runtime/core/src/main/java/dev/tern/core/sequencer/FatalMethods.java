package dev.tern.core.sequencer;

import dev.tern.core.ActorId;
import dev.tern.core.activation.Activation;
import dev.tern.core.shard.Bans;
import dev.tern.core.shard.Shard;

/**
 * Keeps a region's queue waiting at a batch with an update of a method that has cost a node. To run
 * it might cost another, and nothing tells it from the sound updates of that method.
 */
final class FatalMethods {
  private static final long LOOK_AGAIN_MS = 1000;

  private final Shard shard;
  private final ActorId id;
  private final Activation activation;
  private final Runnable lookAgain;
  private boolean waiting;

  FatalMethods(Shard shard, ActorId id, Activation activation, Runnable lookAgain) {
    this.shard = shard;
    this.id = id;
    this.activation = activation;
    this.lookAgain = lookAgain;
  }

  boolean holdUp(UpdateBatch next) {
    if (!shard.host().bans().condemnsAnyOf(id) || !hasAny(next)) {
      return false;
    }
    if (!waiting) {
      waiting = true;
      shard.schedule(
          LOOK_AGAIN_MS,
          activation.pinned(
              () -> {
                waiting = false;
                lookAgain.run();
              }));
    }
    return true;
  }

  private boolean hasAny(UpdateBatch batch) {
    Bans bans = shard.host().bans();
    boolean[] found = {false};
    batch.forEach(
        (update, _) ->
            found[0] = found[0] || (!update.isWithdrawal() && bans.condemns(id, update.method())));
    return found[0];
  }
}
