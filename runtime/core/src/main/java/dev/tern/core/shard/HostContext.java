package dev.tern.core.shard;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.budget.HostBudgets;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.cluster.RegionClock;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.RegionCheck;
import dev.tern.core.link.RegionLinks;
import dev.tern.core.mirror.JournalMirror;
import dev.tern.core.port.Loop;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.core.standby.HostStandby;
import dev.tern.core.state.ActorFailures;
import dev.tern.core.state.LiveState;
import dev.tern.core.store.Store;

/**
 * What all the shards of one host share.
 *
 * @param ofLookUps and {@code ofClaims} tell whether the directory has stopped answering them
 * @param resting holds the actors that are idle in memory
 * @param copyMemory bounds the copies that cannot rest, which take their room from the idle actors
 * @param retries wakes actors again whose letters or trades wait
 * @param sequencerWakes wakes the sequencers for whose messages there was no room
 * @param scratch for encoding within one call, never across a callback
 * @param leaseMs the term of a lease, or 0 for none; see {@link EpochLease#leased}
 */
public record HostContext(
    Loop loop,
    Store store,
    Directory directory,
    Cluster cluster,
    HostStandby standby,
    RegionLinks links,
    MarkExchange marks,
    PendingWork chores,
    PendingReads reads,
    CircuitBreaker ofLookUps,
    CircuitBreaker ofClaims,
    RegionCheck regionCheck,
    ServingTime servingTime,
    EffectTimeSlice effectsTime,
    SlowCalls slowCalls,
    StopQueue sequencerStops,
    WallClocks wallClocks,
    HostStats stats,
    ActorFailures failures,
    Bans bans,
    UnjournaledKeys unjournaledKeys,
    JournalMirror mirror,
    IdleActorArena resting,
    HostBudgets budgets,
    CopyMemory copyMemory,
    WakePacer wakes,
    WakePacer retries,
    WakePacer sequencerWakes,
    CrowdPacer crowds,
    Output scratch,
    long leaseMs,
    HostThresholds thresholds) {
  /** A state as an object that runs on this host. */
  public LiveState instantiate(ActorType<?> type, ActorId id, byte[] state, long version) {
    return new LiveState(type, id, state, version, this::deployed, scratch, failures)
        .inEra(() -> cluster.topology().era());
  }

  public RegionClock regionClock() {
    return cluster.clock();
  }

  /** Any thread may ask, and may be told what is a little out of date. */
  public SchemaHistory deployed() {
    return cluster.topology().schemas();
  }
}
