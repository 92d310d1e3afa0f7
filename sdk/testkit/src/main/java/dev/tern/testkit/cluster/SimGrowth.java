package dev.tern.testkit.cluster;

import dev.tern.core.Limits;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Topology;
import dev.tern.core.standby.GroupListing;
import dev.tern.core.store.Shipping;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;

/**
 * Has a simulated store double its groups now and then, as that of a growing region does. The new
 * groups are listed by the shipped code, and the shards then move a few at a time.
 */
final class SimGrowth {
  private static final int MOST_GROUPS = 8;
  private static final int LONGEST_GAP_MS = 25_000;
  private static final int SHARDS_A_STEP = 64;

  private final World world;
  private final SimStore store;
  private final GroupListing listing;
  private long doubleAtMs;
  private int nextShard;

  SimGrowth(World world, SimStore store, Shipping shipping, Directory directory) {
    this.world = world;
    this.store = store;
    listing = new GroupListing(shipping, directory, store.groups());
    doubleAtMs = world.millis() + world.random().nextInt(LONGEST_GAP_MS);
  }

  void step(Topology topology, int region) {
    int running = store.logs().size();
    int listed = Math.max(store.groups(), topology.standby(region).grownTo());
    if (listed == running
        && 2 * running <= MOST_GROUPS
        && world.millis() >= doubleAtMs
        && world.takeTurnToGrow()) {
      doubleAtMs = world.millis() + world.random().nextInt(LONGEST_GAP_MS);
      store.found(2 * running);
    }
    listing.attempt(topology, region, running);
    store.open(Math.min(listed, running));
    store.move(nextShard, nextShard + SHARDS_A_STEP);
    nextShard = (nextShard + SHARDS_A_STEP) % Limits.SHARDS;
  }
}
