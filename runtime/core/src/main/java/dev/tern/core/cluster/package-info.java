/**
 * Membership: which host should own each shard, here and in other regions. It may be wrong, doubled
 * or absent, and the store's epochs still keep every confirmed answer right. A tentative answer
 * passes no fence, so it needs a lease ({@code IsolationDetector}) and no {@code
 * StaleLeaseHolders}.
 *
 * <p>Start at {@link dev.tern.core.cluster.Membership}. Every host has an {@code MembershipAgent}
 * (heartbeats and the {@code CoordinatorElection}), {@code AssignmentApplier} (what its tenant must
 * do) and {@code RemoteRegions} (pings to other regions). In a large region heartbeats pass through
 * a {@code HeartbeatRelay}. One host is also the {@code Coordinator}, with a {@code
 * FailureDetector} of live hosts, a {@code Balancer} and a {@code TopologyUpdater} for the
 * topology. The only thing written is its {@code CoordinatorRecord}, in the system shard, and no
 * assignment is announced before it is there.
 *
 * <p>{@code Coordinator} checks that the numbers of its assignments never fall.
 *
 * <p>The same messages tell the time, of which each host makes its {@code RegionClock} and {@code
 * CallClock}. Membership itself goes by no wall clock.
 */
@NullMarked
package dev.tern.core.cluster;

import org.jspecify.annotations.NullMarked;
