package dev.tern.bench.load;

import dev.tern.bench.world.WorkloadModel;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * What scoring must remember of actors as the run goes on: their anchors, and where they are warm.
 */
final class ActorLocations {
  private static final int COLD_FOR_MS = 2000;
  private static final int REGION_BITS = 5;

  private final WorkloadModel world;

  /**
   * By player: the version of its last confirmed login, and then the login's region. 0 for none.
   */
  private final AtomicLongArray logins;

  /** By region and actor: when calls stop being cold. 0 before the first. */
  private final AtomicIntegerArray[] warmAtMs;

  ActorLocations(WorkloadModel world) {
    this.world = world;
    this.logins = new AtomicLongArray(world.players());
    this.warmAtMs = new AtomicIntegerArray[world.workload().regions().size()];
    for (int region = 0; region < warmAtMs.length; region++) {
      warmAtMs[region] = new AtomicIntegerArray(world.actors());
    }
  }

  int anchor(int actor) {
    long login = actor < world.players() ? logins.get(actor) : 0;
    return login == 0 ? world.home(actor) : (int) (login & ((1 << REGION_BITS) - 1));
  }

  void loggedIn(int player, int region, long version) {
    logins.accumulateAndGet(player, version << REGION_BITS | region, Math::max);
  }

  /** Another generator makes this login, so it is taken to succeed as scheduled. */
  void presumeLogin(int player, int region, int timeMs) {
    logins.updateAndGet(player, last -> Math.max(last >> REGION_BITS, 1) << REGION_BITS | region);
    call(player, region, timeMs);
  }

  /** Notes a call from the region, and says whether it is cold. */
  boolean call(int actor, int region, int timeMs) {
    if (world.home(actor) == region && world.isLive(actor)) {
      return false;
    }
    AtomicIntegerArray warm = warmAtMs[region];
    if (warm.get(actor) == 0) {
      warm.compareAndSet(actor, 0, timeMs + COLD_FOR_MS);
    }
    return timeMs < warm.get(actor);
  }
}
