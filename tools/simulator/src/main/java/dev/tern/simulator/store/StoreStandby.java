package dev.tern.simulator.store;

import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.core.standby.StandbyLink;
import dev.tern.core.standby.StandbyTakeover;
import dev.tern.core.store.Commit;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.ShippingProgress;
import dev.tern.store.raft.StoreAdapters;
import dev.tern.store.raft.standby.HolderClient;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the region under test a standby, and perhaps a spare, on the shipped code. It plays the
 * part of the hosts, which are not simulated here, and of the operator who promotes it.
 */
final class StoreStandby {
  private static final int POLL_MS = 150;

  /** All that the clients had seen by a time. */
  private record Seen(long nanos, LogVector vector) {}

  final SimHolder standby;
  final @Nullable SimHolder spare;
  private final StoreCluster cluster;
  private final World world;
  private final StoreOperator operator;
  private final ArrayDeque<Seen> unstored = new ArrayDeque<>();
  private final Map<Integer, ShippingProgress> heard = new HashMap<>();
  private Topology topology = Topology.EMPTY;
  private LogVector stored = LogVector.NONE;
  private long storedAsOfNanos;
  private boolean destroyed;
  private @Nullable HolderClient client;

  StoreStandby(StoreCluster cluster, StoreOperator operator) {
    this(
        cluster,
        operator,
        cluster.world.chance(0.3) ? StoreCluster.REPLICAS : 1,
        () -> cluster.world.chance(0.4));
  }

  StoreStandby(StoreCluster cluster, StoreOperator operator, int nodes, BooleanSupplier hasSpare) {
    this.cluster = cluster;
    this.operator = operator;
    world = cluster.world;
    standby = new SimHolder(cluster, "us", nodes);
    spare = hasSpare.getAsBoolean() ? new SimHolder(cluster, "as", 1) : null;
  }

  List<StoreMachine> machines() {
    return holders().flatMap(it -> it.machines.stream()).toList();
  }

  private Stream<SimHolder> holders() {
    return Stream.concat(Stream.of(standby), Stream.ofNullable(spare));
  }

  /** Returns once it is ready. */
  void turnOn() {
    holders().forEach(it -> it.found(operator));
    holders().forEach(holder -> amend(holder::entryIn));
    int spareId = spare == null ? 0 : spare.entryIn(topology).id();
    amendPlan(
        it ->
            it.region() != 0
                ? it
                : it.renewed(standby.entryIn(topology).id(), spareId, cluster.shape.groups()));
    poll();
    if (spare != null) {
      awaitAll("the spare did not answer", ShippingProgress::spareAnswers);
      amendPlan(it -> it.hasSpare() ? it : it.withSpareRunning());
    }
    awaitAll("the standby was not filled", it -> it.state() == ShippingProgress.State.TO_STANDBY);
    // What a keeper begins a term with, and then takes for its floor.
    for (int round = 0; round < 2; round++) {
      for (int group = 0; group < plan().allGroups(); group++) {
        commitIn(group);
      }
    }
    long begunNanos = world.nanos();
    operator.require(
        "the standby did not store the term's start",
        () -> {},
        () -> storedAsOfNanos >= begunNanos);
    amendPlan(it -> it.in(Standby.Phase.READY));
  }

  private void commitIn(int group) {
    boolean[] done = {false};
    Consumer<StoreAdapters> attempt =
        adapters -> {
          Shipping shipping = Objects.requireNonNull(adapters.store().shipping());
          shipping.see(cluster.seen.merge(plan().start()));
          adapters
              .store()
              .commit(
                  group,
                  Commit.empty(),
                  result -> {
                    done[0] |= result instanceof Result.Ok;
                    cluster.seen = cluster.seen.merge(shipping.seen());
                  });
        };
    operator.require(
        "a term was not begun",
        () -> cluster.any(cluster.machines).askAdapters(attempt),
        () -> done[0]);
  }

  private void awaitAll(String otherwise, Predicate<ShippingProgress> test) {
    operator.require(
        otherwise,
        () -> {},
        () ->
            IntStream.range(0, plan().allGroups())
                .allMatch(
                    group ->
                        heard.get(group) instanceof ShippingProgress it
                            && it.revision() == plan().revision()
                            && test.test(it)));
  }

  /** As a host's gate does, it asks each group that the clients have needed. */
  private void poll() {
    if (destroyed) {
      return;
    }
    world.after(POLL_MS * World.MS, this::poll);
    unstored.add(new Seen(world.nanos(), cluster.seen));
    cluster.any(cluster.foreign).askAdapters(it -> it.directory().topology(this::learn));
    cluster
        .any(cluster.machines)
        .askAdapters(
            adapters -> {
              for (int group = 0;
                  group < Math.max(plan().allGroups(), cluster.seen.size());
                  group++) {
                int asked = group;
                Objects.requireNonNull(adapters.store().shipping())
                    .progress(group, stored, it -> heard(asked, it));
              }
            });
  }

  private void heard(int group, Result<ShippingProgress> result) {
    if (result instanceof Result.Ok<ShippingProgress>(ShippingProgress it)) {
      heard.put(group, it);
      stored = stored.merge(it.stored());
      while (!unstored.isEmpty() && stored.covers(unstored.element().vector())) {
        storedAsOfNanos = unstored.remove().nanos();
      }
    }
  }

  /** Destroys the region, whose place the standby takes. It must have all that was stored. */
  void promote() {
    destroyRegion(true);
    if (world.chance(0.2)) {
      world.count("growth: the standby's disks were backed up");
      DisksLeft.requireWritesBy(cluster, standby.machines, spare == null ? storedAsOfNanos : 0);
    }
    beginPromotion();
    takeOver();
    serve();
    world.count("growth: the standby was promoted");
  }

  void destroyRegion(boolean powerLost) {
    destroyed = true;
    cluster.machines.forEach(it -> it.halt(powerLost));
    List<StoreMachine> dead = List.copyOf(cluster.machines);
    cluster.machines.clear();
    long destroyedNanos = world.nanos();
    cluster.history.accept(
        new StoreHistory.AcceptedLoss(storedAsOfNanos, destroyedNanos, destroyedNanos + 1));
    dead.forEach(operator::declareGone);
  }

  /** The standby or the spare has all that was confirmed before this, and others may have heard. */
  long storedAsOfNanos() {
    return storedAsOfNanos;
  }

  void beginPromotion() {
    amendPlan(it -> it.in(Standby.Phase.PROMOTING));
  }

  /** The way of an operator's command to the holders. */
  StandbyLink link() {
    if (client == null) {
      SimProcess process =
          new SimProcess(world, standby.region, "operator", SimProcess.Role.CLIENT);
      client =
          HolderClient.on(
              process.newLoop(),
              cluster.internet.bind(process, new Address(standby.region, "operator", 1, 0)),
              2_500);
    }
    return client.link(() -> topology, own(topology).id());
  }

  void takeOver() {

    boolean[] busy = {false};
    boolean[] promoted = {false};
    operator.require(
        "the standby did not take over",
        () -> {
          if (!busy[0]) {
            busy[0] = true;
            new StandbyTakeover(
                    plan(),
                    link(),
                    result -> {
                      busy[0] = false;
                      promoted[0] |= result instanceof Result.Ok;
                      if (result instanceof Result.Failed<LogVector> it && it.forGood()) {
                        throw new Violation("StandbyCanBePromoted", it.reason());
                      }
                    })
                .run();
          }
        },
        () -> promoted[0]);
  }

  void serve() {
    amendPlan(it -> it.siteTerm() == 0 ? it.promoted() : it);
    cluster.seen = LogVector.NONE;
    cluster.machines.addAll(standby.machines);
    standby.machines.forEach(StoreMachine::startClients);
  }

  Topology topology() {
    return topology;
  }

  Standby plan() {
    return own(topology).standby();
  }

  static Topology.Region own(Topology topology) {
    return SimStandbyLoop.entryOf(topology, StoreCluster.REGION);
  }

  private void amendPlan(UnaryOperator<Standby> change) {
    amend(it -> own(it).with(change.apply(own(it).standby())));
  }

  /** Proposes the entry until that changes nothing. */
  private void amend(Function<Topology, Topology.Region> entry) {
    BooleanSupplier stands =
        () -> topology.version() > 0 && topology.regions().contains(entry.apply(topology));
    operator.require(
        "the directory did not take a topology",
        () ->
            cluster
                .any(cluster.foreign)
                .askAdapters(
                    it -> {
                      if (topology.version() == 0) {
                        it.directory().propose(topology, this::learn);
                      } else if (!stands.getAsBoolean()) {
                        it.directory().propose(topology.with(entry.apply(topology)), this::learn);
                      }
                    }),
        stands);
  }

  private void learn(Result<Topology> result) {
    if (result instanceof Result.Ok<Topology>(Topology it) && it.version() > topology.version()) {
      topology = it;
    }
  }
}
