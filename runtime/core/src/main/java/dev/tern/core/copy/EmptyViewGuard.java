package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.directory.ClaimPosition;
import dev.tern.core.link.ShardMessage.Step;
import dev.tern.core.port.Result;
import dev.tern.core.shard.Shard;
import java.util.BitSet;

/**
 * Says whether a copy that has had no state from its sequencer may show the empty actor as
 * confirmed. Each region that might have the sequencer must be cut off, as promise 5 supposes, or
 * have said that it has no update of the actor. A region that is only slow is waited for.
 */
final class EmptyViewGuard {
  static final Answer NOT_HEARD =
      new Answer.Refused(
          Answer.Cause.STORE_UNAVAILABLE,
          "this region has yet to get the actor's state from its sequencer, whose store is late; try again");

  /** Most first pushes have come by then, and the farthest region can still answer in time. */
  private static final int ASKS_AFTER_MS = 500;

  /** A host that is silent for less, in a region that answers, is about to be replaced. */
  private static final int HOST_CUT_OFF_MS = 5000;

  private final Shard shard;
  private final ActorId id;

  /** The regions that have said so. */
  private final BitSet unusedIn = new BitSet(0);

  private boolean asking;

  EmptyViewGuard(Shard shard, ActorId id) {
    this.shard = shard;
    this.id = id;
  }

  /** Asks every region, unless the copy hears from its sequencer first. */
  void askSoon(Copy copy, Subscription subscription) {
    if (asking) {
      return;
    }
    asking = true;
    shard.schedule(
        ASKS_AFTER_MS,
        copy.pinned(
            () -> {
              asking = false;
              if (!subscription.current() && !allows(subscription.sequencer().region(), false)) {
                SequencerReadClient.sendToAll(shard, id, Step.NO_BASE);
              }
            }));
  }

  void isUnusedIn(int region) {
    unusedIn.set(region);
  }

  /**
   * Rules out a region that has yet to look in its store, if the nearest replica of the directory
   * has all of that region's claims, and lacks the name. The directory needs no majority for that.
   */
  void askDirectory(int region, ClaimPosition lastClaim) {
    shard
        .host()
        .directory()
        .lacks(
            id,
            lastClaim,
            result -> {
              if (result instanceof Result.Ok<Boolean>(Boolean lacks) && lacks) {
                isUnusedIn(region);
              }
            });
  }

  /**
   * @param sequencerRegion 0 if it is unknown
   * @param storeAway whether the copy has found that the region's own store does not answer
   */
  boolean allows(int sequencerRegion, boolean storeAway) {
    Cluster cluster = shard.host().cluster();
    if (sequencerRegion != 0) {
      return isRuledOut(cluster.topology().successor(sequencerRegion), storeAway);
    }
    return isRuledOut(cluster.region(), storeAway)
        && shard.host().links().others().stream().allMatch(it -> isRuledOut(it.id(), storeAway));
  }

  private boolean isRuledOut(int region, boolean storeAway) {
    if (unusedIn.get(region)) {
      return true;
    }
    return region == shard.host().cluster().region()
        ? storeAway || mayConfirmNothing()
        : isCutOff(region);
  }

  /** A region that is cut off may be waiting for its witnesses or its standby. */
  private boolean mayConfirmNothing() {
    return shard.storeTrouble() != null
        || !shard.witnesses().trusted()
        || shard.host().links().cutOff(shard.number());
  }

  private boolean isCutOff(int region) {
    Cluster cluster = shard.host().cluster();
    return FirstPushWait.foundDown(shard, region)
        && (cluster.silenceMs(region, shard.number()) >= HOST_CUT_OFF_MS
            || cluster.links().stream()
                .noneMatch(
                    it -> it.region() == region && it.answeredWithin(FirstPushWait.SILENT_MS)));
  }
}
