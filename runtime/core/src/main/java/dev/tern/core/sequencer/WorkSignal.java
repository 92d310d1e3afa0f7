package dev.tern.core.sequencer;

import dev.tern.core.ActorId;
import dev.tern.core.link.ShardMessage.AtWork;
import dev.tern.core.shard.Shard;
import dev.tern.core.standby.StandbyGate;

/**
 * Tells a copy that verdicts are to come, in a long gap between them. It would take the gap for a
 * cut, and let its backlog grow without bound.
 *
 * <p>Nothing is said while the standby's gate stands still. Holders that are full or away would
 * otherwise have every other region refuse the actor's updates.
 */
final class WorkSignal {
  private static final int EVERY_MS = 500;

  /** No copy with fewer is slowed, and there may be millions of those. */
  private static final int MANY_UPDATES = 256;

  private WorkSignal() {}

  /** For a gap that comes of costly updates. */
  static void whileOrdering(Shard shard, ActorId id, CopyProgress to) {
    if (to.received > to.position && to.position + 1 < to.awaitsBuildAt) {
      send(shard, to, new AtWork(id, 0));
    }
  }

  /** For one that comes of a standby which is catching up. Call it often. */
  static void whileAtGate(Shard shard, ActorId id, CopyProgress to) {
    long nowMs = shard.host().loop().millis();
    if (shard.host().standby().gate().isLate()
        && to.region != shard.host().cluster().region()
        && to.signalledAtMs <= nowMs - EVERY_MS
        && !to.untaken.isEmpty()
        && (to.received - to.untaken.element().first() >= MANY_UPDATES || to.isFull())) {
      to.signalledAtMs = nowMs;
      send(shard, to, new AtWork(id, shard.exit().lagMs()));
    }
  }

  private static void send(Shard shard, CopyProgress to, AtWork signal) {
    StandbyGate gate = shard.host().standby().gate();
    boolean passes =
        to.region == shard.host().cluster().region() || !gate.isLate() || gate.advancing();
    if (passes && shard.reaches(to.region)) {
      shard.afterCommit(() -> shard.send(to.region, signal));
    }
  }
}
