package dev.tern.bench.load;

import dev.tern.bench.actors.Chain;
import dev.tern.bench.check.CheckedActors;
import dev.tern.bench.world.WorkloadModel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The world's actors as the cluster knows them: their keys, and their state when the run starts.
 */
public final class ActorKeys implements CheckedActors {
  private final WorkloadModel world;

  /** By region: the part of a minted key that names its birthplace. */
  private final Map<Integer, String> stems = new ConcurrentHashMap<>();

  public ActorKeys(WorkloadModel world) {
    this.world = world;
  }

  /** The id of the write that loads an actor. The ids of all other writes are positive. */
  static long loadId(int actor) {
    return -1L - actor;
  }

  /**
   * Learns how a region mints keys. The random part of the key is replaced by the match's number,
   * so that generators on different machines call the same match by the same name.
   */
  public void learn(int region, String mintedKey) {
    stems.putIfAbsent(region, mintedKey.substring(0, mintedKey.lastIndexOf('~') + 1));
  }

  public Map<Integer, String> stems() {
    return stems;
  }

  /** False for a match whose host has not been reached yet. */
  boolean hasKey(int actor) {
    return actor < world.storedActors() || stems.containsKey(world.home(actor));
  }

  @Override
  public String name(int actor) {
    return actor < world.storedActors()
        ? world.name(actor)
        : stems.getOrDefault(world.home(actor), "") + world.name(actor);
  }

  @Override
  public int count() {
    return world.actors();
  }

  @Override
  public boolean multiInstance(int actor) {
    return world.kind(actor).multiInstance();
  }

  @Override
  public long firstVersion(int actor) {
    return actor < world.storedActors() ? 1 : 0;
  }

  @Override
  public long firstChain(int actor) {
    return actor < world.storedActors() ? Chain.after(0, loadId(actor)) : 0;
  }
}
