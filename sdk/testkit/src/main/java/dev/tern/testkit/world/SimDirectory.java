package dev.tern.testkit.world;

import dev.tern.core.ActorId;
import dev.tern.core.directory.CheckAnswer;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.ClaimPosition;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.DirectoryCheck;
import dev.tern.core.directory.DirectoryState;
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
  private static final long CHECK_LAG_NANOS = 100 * World.MS;

  private record Since<T>(long nanos, T value) {}

  private final World world;
  private final SimLinks links;
  private final Map<ActorId, List<Since<Location>>> locations = new HashMap<>();
  private final List<Since<Topology>> topologies = new ArrayList<>();
  private final List<Since<DirectoryCheck>> checks = new ArrayList<>();
  private final DirectoryState state = new DirectoryState(new LatestRows());

  /** For each replica, when it was last seen to be in touch with a majority. */
  private final Map<SimStore, Long> syncedNanos = new LinkedHashMap<>();

  private long extraLagNanos;
  private boolean forgetful;

  public SimDirectory(World world, SimLinks links) {
    this.world = world;
    this.links = links;
    links.beforeChange(() -> List.copyOf(syncedNanos.keySet()).forEach(this::sync));
    coldStart();
  }

  /** The latest topology, which only a simulator can know. */
  public Topology topology() {
    return asOf(topologies, Long.MAX_VALUE, Topology.EMPTY);
  }

  /** Proposes a topology at once, from nowhere. */
  public void install(Topology next) {
    state.propose(next);
  }

  /** The latest state of the check, likewise. */
  public DirectoryCheck check() {
    return asOf(checks, Long.MAX_VALUE, DirectoryCheck.NONE);
  }

  public long topologyChangedNanos() {
    return topologies.isEmpty() ? 0 : topologies.getLast().nanos();
  }

  /** Most members restart, with all that they had. */
  public void coldStart() {
    state.coldStart(world.nextId(), false);
  }

  /** Most members restart on bad disks, and the log loses all that came after a time. */
  public void goBackTo(long nanos) {
    forgetAfter(nanos);
    coldStart();
  }

  /** Every member loses its disk, and the directory begins again from nothing. */
  public void loseAll() {
    forgetAfter(-1);
    state.coldStart(world.nextId(), true);
  }

  private void forgetAfter(long nanos) {
    locations.values().forEach(history -> history.removeIf(it -> it.nanos() > nanos));
    topologies.removeIf(it -> it.nanos() > nanos);
    checks.removeIf(it -> it.nanos() > nanos);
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
    List<SimProcess> members = members();
    long[] distances =
        members.stream()
            .filter(member -> links.passesBothWays(from, member))
            .mapToLong(member -> links.distanceNanos(from, member))
            .sorted()
            .toArray();
    return distances.length > members.size() / 2 ? distances[members.size() / 2] : -1;
  }

  /** Unlike {@link #majorityNanos}, it draws no distance. */
  private boolean reachesMajority(SimStore replica) {
    List<SimProcess> members = members();
    return members.stream().filter(it -> links.passesBothWays(replica.process(), it)).count()
        > members.size() / 2;
  }

  private List<SimProcess> members() {
    return syncedNanos.keySet().stream().map(SimStore::process).filter(SimProcess::alive).toList();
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

  private static <T> T asOf(List<Since<T>> history, long nanos, T initial) {
    for (Since<T> entry : history.reversed()) {
      if (entry.nanos() <= nanos) {
        return entry.value();
      }
    }
    return initial;
  }

  private final class LatestRows implements DirectoryState.Rows {
    @Override
    public Location location(ActorId actor) {
      return SimDirectory.this.location(actor, Long.MAX_VALUE);
    }

    @Override
    public Topology topology() {
      return SimDirectory.this.topology();
    }

    @Override
    public DirectoryCheck check() {
      return SimDirectory.this.check();
    }

    @Override
    public void put(ActorId actor, Location location) {
      locations
          .computeIfAbsent(actor, _ -> new ArrayList<>())
          .add(new Since<>(world.nanos(), location));
    }

    @Override
    public boolean isForgetful() {
      return forgetful;
    }

    @Override
    public void markForgetful() {
      forgetful = true;
    }

    @Override
    public void put(Topology topology) {
      topologies.add(new Since<>(world.nanos(), topology));
    }

    @Override
    public void put(DirectoryCheck check) {
      if (!checks.isEmpty() && checks.getLast().nanos() == world.nanos()) {
        checks.removeLast();
      }
      checks.add(new Since<>(world.nanos(), check));
    }
  }

  private final class Adapter implements Directory {
    private final SimProcess caller;
    private final SimStore replica;
    private final SimStoreRequests changes;
    private final SimStoreRequests hints;

    Adapter(SimProcess caller, SimStore replica) {
      this.caller = caller;
      this.replica = replica;
      this.changes = new SimStoreRequests(world, links, caller, replica);
      this.hints = new SimStoreRequests(world, links, caller, replica);
    }

    @Override
    public void claim(ActorId actor, int region, Consumer<Result<Claim>> done) {
      change(() -> "claim " + actor, () -> state.claim(actor, region).asResult(), done);
    }

    @Override
    public void peek(ActorId actor, int region, Consumer<Result<Claim>> done) {
      world.count("peek at the directory");
      change(() -> "peek " + actor, () -> state.peek(actor, region).asResult(), done);
    }

    @Override
    public void lacks(ActorId actor, ClaimPosition through, Consumer<Result<Boolean>> done) {
      hints.run(
          () -> "lacks " + actor,
          0,
          () -> {
            long nanos = sync(replica);
            return new Result.Ok<>(
                asOf(checks, nanos, DirectoryCheck.NONE)
                    .provesAbsent(
                        location(actor, nanos), through, asOf(topologies, nanos, Topology.EMPTY)));
          },
          done);
    }

    @Override
    public void lookUp(ActorId actor, Consumer<Result<Location>> done) {
      hints.run(
          () -> "look up " + actor, 0, () -> new Result.Ok<>(location(actor, sync(replica))), done);
    }

    @Override
    public void follow(ActorId actor, Location location) {
      change(() -> "follow " + actor, () -> new Result.Ok<>(state.raise(actor, location)), _ -> {});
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
      change(() -> "propose", () -> state.propose(next).asResult(), done);
    }

    /** Every host polls this, so it draws nothing at random, and leaves no trace. */
    @Override
    public void check(Consumer<Result<DirectoryCheck>> done) {
      long knownNanos =
          reachesMajority(replica)
              ? world.nanos() - CHECK_LAG_NANOS
              : syncedNanos.getOrDefault(replica, 0L);
      Result<DirectoryCheck> result =
          replica.reachableFrom(caller)
              ? new Result.Ok<>(asOf(checks, knownNanos, DirectoryCheck.NONE))
              : new Result.Failed<>("the replica is out of reach");
      caller.at(world.nanos() + World.MS, () -> done.accept(result));
    }

    @Override
    public void answer(CheckAnswer answer, Consumer<Result<ClaimPosition>> done) {
      change(() -> "answer " + answer, () -> new Result.Ok<>(state.take(answer)), done);
    }

    private <T> void change(
        Supplier<String> what, Supplier<Result<T>> effect, Consumer<Result<T>> done) {
      long majorityNanos = majorityNanos(replica);
      if (majorityNanos < 0) {
        changes.fail("directory: no majority", what, done);
      } else {
        changes.run(what, majorityNanos, effect, done);
      }
    }
  }
}
