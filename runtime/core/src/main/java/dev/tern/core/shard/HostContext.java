package dev.tern.core.shard;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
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
 * @param keyFilters bounds the filters of stored keys, which take their room from the idle actors
 * @param copyMemory bounds the copies that cannot rest, which take their room from them too
 * @param work is all the budgets below, and those of calls and watches. What they take beyond its
 *     limit they take from the idle actors, so that the host as a whole keeps to its memory.
 * @param lingering bounds the large actors that stay decoded between calls
 * @param updating bounds the large actors whose updates await the store; beyond it more are refused
 * @param queued bounds the tentative updates held in memory; beyond it they spill to the journal
 * @param inboxes bounds the batches that sequencers have yet to save; beyond it more are dropped
 * @param unconfirmed bounds the writes that wait for the store; beyond it updates are refused
 * @param tracking bounds the tracks that wait, and the verdicts on their way to clients; beyond it
 *     tracks are dropped
 * @param taskMarks bounds the tasks that are unfinished; beyond it new ones are refused
 * @param ticking bounds the actors that ticks and timers keep awake; beyond it they get alarms
 * @param waiting bounds the actors that letters and trades keep awake; beyond it they rest
 * @param retrying is the part of that into which {@code retries} wakes them again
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
    ByteBudget keyFilters,
    CopyMemory copyMemory,
    ByteBudget work,
    ByteBudget lingering,
    ByteBudget updating,
    ByteBudget queued,
    ByteBudget inboxes,
    ByteBudget unconfirmed,
    ByteBudget tracking,
    ByteBudget taskMarks,
    ByteBudget ticking,
    WakePacer wakes,
    ByteBudget waiting,
    ByteBudget retrying,
    WakePacer retries,
    Output scratch,
    long leaseMs,
    HostThresholds thresholds) {
  /** A state as an object that runs on this host. */
  public LiveState instantiate(ActorType<?> type, ActorId id, byte[] state, long version) {
    return new LiveState(type, id, state, version, this::deployed, scratch, failures);
  }

  public RegionClock regionClock() {
    return cluster.clock();
  }

  /** Any thread may ask, and may be told what is a little out of date. */
  public SchemaHistory deployed() {
    return cluster.topology().schemas();
  }
}
