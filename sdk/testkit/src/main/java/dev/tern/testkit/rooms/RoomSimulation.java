package dev.tern.testkit.rooms;

import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.rooms.RoomAudit.Reach;
import dev.tern.testkit.rooms.RoomChronicle.Happening;
import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One seed: players come and go in rooms that tick, trade, move and pay out, while one fault
 * follows another. Many faults outlast a lease of presence. Half of the players come through
 * gateways, which die, and some of those fall silent. A build may be deployed, and a region leave.
 */
public final class RoomSimulation {
  private static final List<String> REGIONS = List.of("virginia", "frankfurt", "sydney");
  private static final List<String> PLAYERS = List.of("ana", "bo", "cy");

  /** He watches each room from its first region, from start to end. */
  private static final String HOST = "di";

  private static final int LONGEST_FAULT_MS = 25_000;
  private static final long PATIENCE_MS = 60_000;

  /** Enough for every watcher to be heard from again. */
  private static final int LEAST_CALM_MS = 10_000;

  private final World world;
  private final SimCluster cluster;
  private final List<PlayedRoom> rooms = new ArrayList<>();
  private final List<RoomAudit.Trouble> troubles = new ArrayList<>();
  private final List<RoomGateway> gateways = new ArrayList<>();

  /** Players are in these. Any other region only has rooms, and will leave. */
  private final List<SimRegion> lasting;

  private final long wallOffsetMs;
  private long payoutMs;
  private boolean playing = true;

  private RoomSimulation(World world) {
    this.world = world;
    Catalog catalog = GuestWorkload.beside(List.of());
    cluster = new SimCluster(world, catalog, Wiring.DIRECT);
    for (String name : REGIONS.subList(0, world.random().nextInt(2, 4))) {
      cluster
          .start(new RegionShape(name, world.chance(0.6) ? 1 : 3, 1, 1, 64 << 20))
          .connect(CallerSettings.defaults());
    }
    lasting = cluster.regions().subList(0, world.chance(0.3) ? 2 : cluster.regions().size());
    lasting.forEach(it -> gateways.add(new RoomGateway(it)));
    wallOffsetMs =
        cluster.regions().getFirst().clients().getFirst().process().newLoop().wallMs()
            - world.millis();
  }

  public static SeedReport run(long seed, @Nullable Consumer<String> trace) {
    World world = new World(seed);
    world.traceTo(trace);
    Throwable failure = null;
    try {
      new RoomSimulation(world).play();
    } catch (RuntimeException | AssertionError e) {
      failure = e;
    }
    return new SeedReport(
        seed, failure, world.digest(), world.millis(), world.turns(), world.counters());
  }

  private void play() {
    require(cluster.awaitReady(PATIENCE_MS), "the cluster did not start");
    world.runForMs(3000);
    for (int i = 0; i < 5; i++) {
      openRoom("room " + i, i < 2);
    }
    payoutMs = (nowMs() / 1000 + world.random().nextInt(3, 30)) * 1000;
    keepPlaying();
    world.runForMs(world.random().nextInt(10_000));
    for (int i = world.random().nextInt(1, 3); i > 0; i--) {
      if (world.chance(0.15)) {
        deploy();
      } else {
        fault();
      }
      world.runForMs(world.random().nextInt(LEAST_CALM_MS, 2 * LEAST_CALM_MS));
    }
    if (lasting.size() < cluster.regions().size()) {
      evacuate(cluster.regions().getLast());
    }
    playing = false;
    world.runForMs(20_000);
    rooms.forEach(this::audit);
    require(cluster.count(HostStats.Event.SHARD_CRASHED) == 0, "a shard crashed");
  }

  private void openRoom(String key, boolean isMulti) {
    PlayedRoom room = new PlayedRoom(key, any(cluster.regions()), isMulti);
    room.moves = !isMulti && world.chance(0.3);
    room.ticks = world.chance(0.3);
    room.changesItsHour = world.chance(0.5);
    await(room.create());
    room.isEvacuated = !lasting.contains(room.home);
    room.home = room.isEvacuated ? lasting.getFirst() : room.home;
    room.attend(room.home, HOST, nowMs());
    room.follow(any(lasting));
    rooms.add(room);
  }

  private void keepPlaying() {
    if (playing) {
      step(any(rooms), any(lasting));
      world.after(world.random().nextLong(400 * World.MS), this::keepPlaying);
    }
  }

  private void step(PlayedRoom room, SimRegion from) {
    double draw = world.random().nextDouble();
    if (draw < 0.005) {
      replaceGateway();
    } else if (draw < 0.01) {
      any(gateways).pause(world.random().nextInt(1000));
    } else if (draw < 0.08) {
      attendThrough(any(gateways), room, any(PLAYERS));
    } else if (draw < 0.15) {
      PlayedRoom.Visit visit = room.attend(from, any(PLAYERS), nowMs());
      world.after(world.random().nextLong(40_000 * World.MS), () -> leave(visit));
    } else if (draw < 0.17) {
      room.follow(from);
    } else if (draw < 0.5) {
      room.setPayout(from, payoutMs + (room.changesItsHour && world.chance(0.4) ? 3_600_000 : 0));
    } else if (draw < 0.7 && room.moves) {
      room.moveTo(from);
    } else if (draw > 0.9) {
      trade();
    }
  }

  private void leave(PlayedRoom.Visit visit) {
    if (playing && !visit.hasEnded()) {
      visit.endedMs = nowMs();
      visit.close.run();
    }
  }

  private void attendThrough(RoomGateway gateway, PlayedRoom room, String player) {
    PlayedRoom.Visit visit = gateway.attend(room, player, nowMs());
    Runnable end = world.chance(0.5) ? () -> leave(visit) : () -> fallSilent(visit);
    world.after(world.random().nextLong(40_000 * World.MS), end);
  }

  private void fallSilent(PlayedRoom.Visit visit) {
    if (playing && !visit.hasEnded()) {
      world.count("rooms: a player fell silent");
      visit.endedMs = nowMs();
      visit.fellSilent = true;
    }
  }

  /** Most of its players are soon back at another. */
  private void replaceGateway() {
    RoomGateway dead = any(gateways);
    gateways.set(gateways.indexOf(dead), new RoomGateway(dead.region));
    world.count("rooms: a gateway died");
    dead.kill()
        .forEach(
            (visit, room) -> {
              if (!visit.hasEnded() && world.chance(0.7)) {
                world.after(
                    world.random().nextLong(5000 * World.MS),
                    () -> attendThrough(any(gateways), room, visit.player));
              }
              visit.endedMs = Math.min(visit.endedMs, nowMs());
            });
  }

  /** The new build has another schema, so each lease gets another name. */
  private void deploy() {
    cluster.deploy(GuestWorkload.beside(List.of(SingleProbeType.INSTANCE)));
    world.count("rooms: a deploy");
    for (SimNode node : cluster.nodes()) {
      long fromMs = nowMs();
      node.stop();
      world.runUntil(() -> !node.process().alive(), 5000);
      node.crash();
      node.start();
      require(cluster.awaitReady(PATIENCE_MS), node.name() + " did not take a build");
      Reach reach = node.region().nodes().size() > 1 ? Reach.ONE_NODE : Reach.ALL_NODES;
      troubles.add(new RoomAudit.Trouble(node.region(), reach, fromMs, nowMs()));
    }
  }

  private void evacuate(SimRegion leaver) {
    world.count("rooms: a region left");
    for (long untilMs = world.millis() + 5 * PATIENCE_MS; !leaver.is(Standing.LEFT); ) {
      require(world.millis() < untilMs, leaver.name() + " did not leave");
      any(leaver.nodes()).requestLeave(lasting.getFirst().name());
      world.runForMs(1000);
    }
    leaver.destroy();
    world.runForMs(LEAST_CALM_MS);
  }

  private void trade() {
    List<PlayedRoom> single = rooms.stream().filter(it -> !it.isMulti).toList();
    any(single).tradeWith(any(single));
  }

  private void fault() {
    // So that the fault may fall between a vote and its decision.
    for (int i = 0; i < 4; i++) {
      trade();
      world.runForMs(world.random().nextInt(80));
    }
    long fromMs = nowMs();
    long lengthMs = world.random().nextInt(LONGEST_FAULT_MS);
    SimRegion region = any(cluster.regions());
    List<SimNode> nodes = world.chance(0.5) ? region.nodes() : List.of(any(region.nodes()));
    Reach reach = nodes.size() < region.nodes().size() ? Reach.ONE_NODE : Reach.ALL_NODES;
    SimLinks.Cut cut =
        (from, to) -> from.region().equals(region.name()) != to.region().equals(region.name());
    switch (world.random().nextInt(6)) {
      case 0 -> nodes.forEach(SimNode::crash);
      case 1 -> nodes.forEach(SimNode::losePower);
      case 2 -> nodes.forEach(it -> it.process().pause(lengthMs));
      case 3 -> {
        reach = Reach.ALL_NODES;
        region.store().process().pause(lengthMs);
      }
      default -> {
        reach = Reach.OTHER_REGIONS;
        cluster.links().add(cut);
      }
    }
    world.count("rooms: a fault of " + reach);
    world.runForMs(lengthMs);
    cluster.links().remove(cut);
    nodes.forEach(SimNode::start);
    require(cluster.awaitReady(PATIENCE_MS), region.name() + " did not get over a fault");
    troubles.add(new RoomAudit.Trouble(region, reach, fromMs, nowMs()));
    world.trace(() -> "PHASE the end of " + troubles.getLast() + " in " + region.name());
  }

  private void audit(PlayedRoom room) {
    long endMs = nowMs();
    List<Happening> log = await(room.read()).events();
    log.forEach(it -> world.count("rooms: " + it.occasion()));
    RoomAudit audit = new RoomAudit(room, log, troubles, endMs);
    PLAYERS.forEach(audit::checkPresenceOf);
    audit.checkPresenceOf(HOST);
    audit.checkFollowers();
    audit.checkTicks();
    audit.checkPayout(payoutMs);
  }

  private <T> T await(CompletableFuture<T> future) {
    require(world.runUntil(future::isDone, PATIENCE_MS), "a call had no answer");
    return future.join();
  }

  private long nowMs() {
    return world.millis() + wallOffsetMs;
  }

  private <T> T any(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new Violation("Progress", otherwise);
    }
  }
}
