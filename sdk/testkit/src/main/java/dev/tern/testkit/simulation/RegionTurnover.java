package dev.tern.testkit.simulation;

import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has regions leave, one at a time, and most of them join again under the same name at the same
 * addresses. Their clients run on meanwhile.
 */
final class RegionTurnover {
  private static final long POLL_MS = 100;

  /** The longest that a region runs on once it has left. */
  private static final long RUN_ON_MS = 3000;

  private final World world;
  private final SimCluster cluster;
  private final Consumer<SimRegion> onJoin;
  private final Consumer<String> onGone;
  private final Map<String, SimRegion> latest = new LinkedHashMap<>();

  /** For each region that has left: its heir, and then its namesake if it has one. */
  private final IdentityHashMap<SimRegion, List<SimRegion>> successors = new IdentityHashMap<>();

  private final Set<String> goneForGood = new HashSet<>();
  private boolean busy;
  private boolean returning;

  /** {@code onGone} is given a name that will never be used again. */
  RegionTurnover(SimCluster cluster, Consumer<SimRegion> onJoin, Consumer<String> onGone) {
    this.onGone = onGone;
    this.world = cluster.world();
    this.cluster = cluster;
    this.onJoin = onJoin;
  }

  void add(SimRegion region) {
    latest.put(region.name(), region);
    onJoin.accept(region);
  }

  /** Whether a region is leaving, or has yet to be started again. */
  boolean busy() {
    return busy;
  }

  /** Whether a region has left, and is about to be started again. */
  boolean returning() {
    return returning;
  }

  /** The last region to have been started under a name. */
  SimRegion latest(String name) {
    return Objects.requireNonNull(latest.get(name));
  }

  /** The heir of a name that will never be used again, or null. */
  @Nullable SimRegion finalHeir(String name) {
    return goneForGood.contains(name) ? successorsOf(latest(name)).getFirst() : null;
  }

  /** Whether one region is the other, or has its idempotency keys through heirs and namesakes. */
  boolean hasKeysOf(SimRegion region, SimRegion other) {
    return region == other || successorsOf(other).stream().anyMatch(it -> hasKeysOf(region, it));
  }

  /** Starts a leave, unless one is under way or there is nobody to leave to. */
  void begin() {
    List<SimRegion> active = new ArrayList<>(cluster.regions());
    active.removeIf(it -> !it.is(Standing.ACTIVE));
    if (!busy && active.size() >= 2) {
      busy = true;
      SimRegion leaver = active.remove(world.random().nextInt(active.size()));
      SimRegion heir = active.get(world.random().nextInt(active.size()));
      world.trace(() -> "FAULT " + leaver.name() + " leaves to " + heir.name());
      leave(leaver, heir, active.size() == 1 || world.chance(0.7));
    }
  }

  Topology topology() {
    return cluster.directory().topology();
  }

  private List<SimRegion> successorsOf(SimRegion region) {
    return successors.getOrDefault(region, List.of());
  }

  private void leave(SimRegion leaver, SimRegion heir, boolean rejoins) {
    if (!leaver.is(Standing.LEFT)) {
      if (leaver.is(Standing.ACTIVE)) {
        leaver.nodes().get(world.random().nextInt(leaver.nodes().size())).requestLeave(heir.name());
      }
      world.after(POLL_MS * World.MS, () -> leave(leaver, heir, rejoins));
      return;
    }
    successors.put(leaver, List.of(heir));
    world.after(world.random().nextLong(RUN_ON_MS) * World.MS, () -> delete(leaver, heir, rejoins));
  }

  private void delete(SimRegion leaver, SimRegion heir, boolean rejoins) {
    world.trace(() -> "FAULT " + leaver.name() + " is deleted");
    if (world.random().nextBoolean()) {
      leaver.nodes().forEach(SimNode::crash);
    }
    leaver.destroyServers();
    if (rejoins) {
      returning = true;
      long awayMs = (long) Math.pow(10, world.random().nextDouble(1, 3.6));
      world.after(awayMs * World.MS, () -> rejoin(leaver, heir));
    } else {
      goneForGood.add(leaver.name());
      onGone.accept(leaver.name());
      busy = false;
    }
  }

  private void rejoin(SimRegion left, SimRegion heir) {
    world.count("region left and joined again");
    world.trace(() -> "FAULT " + left.name() + " joins again");
    SimRegion namesake = cluster.start(left.shape());
    successors.put(left, List.of(heir, namesake));
    add(namesake);
    returning = false;
    busy = false;
  }
}
