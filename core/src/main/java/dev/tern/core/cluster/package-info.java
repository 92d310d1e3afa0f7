/**
 * Membership: which host should own each shard, here and in other regions. It may be wrong, doubled
 * or absent, and the store's epochs still keep every confirmed answer right. A tentative answer
 * passes no fence, so it needs a lease ({@code Touch}) and no {@code Rivals}.
 *
 * <p>Start at {@link dev.tern.core.cluster.Membership}. Every host has an {@code Attendance}
 * (heartbeats and the {@code Election}), {@code Holdings} (what its tenant must do) and {@code
 * Abroad} (pings to other regions). In a large region heartbeats pass through a {@code Deputy}. One
 * host is also the {@code Coordinator}, with a {@code Roll} of live hosts, a {@code Balancer} and a
 * {@code Registrar} for the topology. The only thing written is its {@code Charter}, in the system
 * shard, and no assignment is announced before it is there.
 *
 * <p>{@code Coordinator} checks that the numbers of its assignments never fall.
 */
@NullMarked
package dev.tern.core.cluster;

import org.jspecify.annotations.NullMarked;
