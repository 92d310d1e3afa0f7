package dev.tern.testkit.world;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Result;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.standby.StandbyLink;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.standby.StoredNotices;
import dev.tern.core.standby.WayToHolder;
import dev.tern.core.store.DiskRoom;
import dev.tern.core.store.StoredNotice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One process's way to a region's guest stores, with all the mishaps of any request to a store. */
public final class SimStandbyLink implements StandbyLink {
  private final World world;
  private final SimLinks links;
  private final SimProcess caller;
  private final IntFunction<@Nullable SimGuestStore> guests;
  private final Standby plan;
  private final Supplier<Topology> topology;
  private final Map<Integer, WayToHolder> ways;
  private final Map<List<Integer>, SimStoreRequests> requests = new HashMap<>();
  private final Map<Integer, DiskRoom> rooms = new HashMap<>();

  /**
   * {@code guests} gives the guest store that a holder keeps, if it keeps one. The {@code ways} are
   * the process's, by holder.
   */
  public SimStandbyLink(
      World world,
      SimLinks links,
      SimProcess caller,
      Standby plan,
      Supplier<Topology> topology,
      Map<Integer, WayToHolder> ways,
      IntFunction<@Nullable SimGuestStore> guests) {
    this.plan = plan;
    this.ways = ways;
    this.topology = topology;
    this.world = world;
    this.links = links;
    this.caller = caller;
    this.guests = guests;
  }

  @Override
  public void request(
      int holder, int group, StandbyRequest request, Consumer<Result<StandbyReply>> done) {
    byte[] sent = request.write(new Output()).toBytes();
    long nowNanos = world.nanos();
    long atNanos =
        guests.apply(holder) instanceof SimGuestStore it
            ? it.passedAtNanos(sent.length, nowNanos)
            : nowNanos;
    if (atNanos > nowNanos) {
      caller.at(atNanos, () -> deliver(holder, group, request, sent, done));
    } else {
      deliver(holder, group, request, sent, done);
    }
  }

  private void deliver(
      int holder,
      int group,
      StandbyRequest request,
      byte[] sent,
      Consumer<Result<StandbyReply>> done) {
    run(
        holder,
        request.canWaitForRoom(),
        () -> "to group " + group + " at " + holder + ": " + request,
        guest -> {
          StandbyReply reply = guest.group(group).apply(StandbyRequest.read(new Input(sent)));
          count(request, reply.header());
          return StandbyReply.read(new Input(reply.write(new Output()).toBytes()));
        },
        done);
  }

  @Override
  public void passOn(int holder, int group, List<StoredNotice> notices) {
    run(
        holder,
        false,
        () -> "to group " + group + " at " + holder + ": " + notices,
        guest -> {
          StandbyHeader header = guest.group(group).apply(new StandbyRequest.Ask()).header();
          world.count("standby: it was asked to tell a receiver");
          guest
              .host
              .process()
              .at(
                  world.nanos() + guest.host.writeNanos(),
                  () ->
                      notices.forEach(it -> StoredNotices.give(it, group, header, guest.network)));
          return header;
        },
        _ -> {});
  }

  @Override
  public DiskRoom roomAt(int holder, int group) {
    return rooms.getOrDefault(holder, DiskRoom.AMPLE);
  }

  <T> void run(
      int holder,
      boolean canWaitForRoom,
      Supplier<String> what,
      Function<SimGuestStore, T> effect,
      Consumer<Result<T>> done) {
    WayToHolder way = ways.computeIfAbsent(holder, _ -> new WayToHolder(world::millis));
    int stop = way.firstStop(topology.get(), plan, holder);
    if (!(guests.apply(holder) instanceof SimGuestStore guest)
        || !(guests.apply(stop) instanceof SimGuestStore first)) {
      caller.at(world.nanos() + World.MS, () -> done.accept(new Result.Failed<>("no guest store")));
      return;
    }
    requests
        .computeIfAbsent(
            List.of(stop, holder),
            _ -> new SimStoreRequests(world, links, caller, first.host, guest.host))
        .run(
            what,
            guest.host.writeNanos(),
            () -> {
              rooms.put(holder, guest.host.room());
              return canWaitForRoom && guest.host.room() == DiskRoom.SHORT
                  ? new Result.Failed<T>("it has no room on its disk for a guest")
                  : new Result.Ok<>(effect.apply(guest));
            },
            way.noting(done));
  }

  private void count(StandbyRequest request, StandbyHeader after) {
    if (request instanceof StandbyRequest.Keep it && !it.span().entries().isEmpty()) {
      world.count("standby: the spare took entries");
    } else if (request instanceof StandbyRequest.AddTail) {
      world.count("standby: a promotion needed the spare's tail");
    } else if (after.role() == StandbyHeader.Role.PROMOTED
        && after.settled() < after.through().position()) {
      world.count("standby: the cut dropped entries whose needs were lost");
    }
  }
}
