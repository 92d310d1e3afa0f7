package dev.tern.testkit.world;

import dev.tern.core.ActorId;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The directory, with a replica in each region's store. A change needs a majority of regions within
 * reach. A hint comes from the region's own replica, which lags, and stands still while cut off.
 */
public final class SimDirectory {
  private static final long MAX_LAG_NANOS = 500 * World.MS;

  private record Since<T>(long nanos, T value) {}

  private final World world;
  private final SimLinks links;
  private final Map<ActorId, List<Since<Location>>> locations = new HashMap<>();
  private final List<Since<Topology>> topologies = new ArrayList<>();

  /** For each replica, when it was last seen to be in touch with a majority. */
  private final Map<SimStore, Long> syncedNanos = new LinkedHashMap<>();

  private long extraLagNanos;

  public SimDirectory(World world, SimLinks links) {
    this.world = world;
    this.links = links;
    links.beforeChange(() -> List.copyOf(syncedNanos.keySet()).forEach(this::sync));
  }

  /** The latest topology, which only a simulator can know. */
  public Topology topology() {
    return asOf(topologies, Long.MAX_VALUE, Topology.EMPTY);
  }

  /** As when an operator accepts the loss of the directory's last entries. */
  public void loseTopologiesAfter(long version) {
    topologies.removeIf(it -> it.value().version() > version);
  }

  /** Has every replica lag by so much more than it would. */
  public void lagByMs(long ms) {
    extraLagNanos = ms * World.MS;
  }

  /** The directory as one loop of the process sees it, through its region's store. */
  public Directory connect(SimProcess caller, SimStore replica) {
    syncedNanos.putIfAbsent(replica, 0L);
    return new Adapter(caller, replica);
  }

  /** The one-way time in which the replica reaches a majority, or -1 if it reaches none. */
  private long majorityNanos(SimStore replica) {
    SimProcess from = replica.process();
    List<SimProcess> members =
        syncedNanos.keySet().stream().map(SimStore::process).filter(SimProcess::alive).toList();
    long[] distances =
        members.stream()
            .filter(member -> links.passesBothWays(from, member))
            .mapToLong(member -> links.distanceNanos(from, member))
            .sorted()
            .toArray();
    return distances.length > members.size() / 2 ? distances[members.size() / 2] : -1;
  }

  /** Returns the time up to which the replica knows of changes. */
  private long sync(SimStore replica) {
    if (majorityNanos(replica) >= 0) {
      syncedNanos.put(replica, world.nanos());
    }
    return Math.min(
        syncedNanos.getOrDefault(replica, 0L),
        world.nanos() - extraLagNanos - world.random().nextLong(MAX_LAG_NANOS));
  }

  private Location location(ActorId actor, long nanos) {
    return asOf(locations.getOrDefault(actor, List.of()), nanos, Location.UNKNOWN);
  }

  private Location raise(ActorId actor, Location location) {
    if (location.generation() > location(actor, Long.MAX_VALUE).generation()) {
      locations
          .computeIfAbsent(actor, _ -> new ArrayList<>())
          .add(new Since<>(world.nanos(), location));
    }
    return location(actor, Long.MAX_VALUE);
  }

  private Topology install(Topology next) {
    if (next.follows(topology())) {
      topologies.add(new Since<>(world.nanos(), next));
    }
    return topology();
  }

  private static <T> T asOf(List<Since<T>> history, long nanos, T initial) {
    for (Since<T> entry : history.reversed()) {
      if (entry.nanos() <= nanos) {
        return entry.value();
      }
    }
    return initial;
  }

  private final class Adapter implements Directory {
    private final SimStore replica;
    private final SimStoreRequests changes;
    private final SimStoreRequests hints;

    Adapter(SimProcess caller, SimStore replica) {
      this.replica = replica;
      this.changes = new SimStoreRequests(world, links, caller, replica);
      this.hints = new SimStoreRequests(world, links, caller, replica);
    }

    @Override
    public void claim(ActorId actor, int region, Consumer<Result<Location>> done) {
      change(() -> "claim " + actor, () -> raise(actor, new Location(region, 1)), done);
    }

    @Override
    public void lookUp(ActorId actor, Consumer<Result<Location>> done) {
      hints.run(
          () -> "look up " + actor, 0, () -> new Result.Ok<>(location(actor, sync(replica))), done);
    }

    @Override
    public void follow(ActorId actor, Location location) {
      change(() -> "follow " + actor, () -> raise(actor, location), _ -> {});
    }

    @Override
    public void topology(Consumer<Result<Topology>> done) {
      hints.run(
          () -> "topology",
          0,
          () -> new Result.Ok<>(asOf(topologies, sync(replica), Topology.EMPTY)),
          done);
    }

    @Override
    public void propose(Topology next, Consumer<Result<Topology>> done) {
      change(() -> "propose", () -> install(next), done);
    }

    private <T> void change(Supplier<String> what, Supplier<T> effect, Consumer<Result<T>> done) {
      long majorityNanos = majorityNanos(replica);
      if (majorityNanos < 0) {
        changes.fail("directory: no majority", what, done);
      } else {
        changes.run(what, majorityNanos, () -> new Result.Ok<>(effect.get()), done);
      }
    }
  }
}
