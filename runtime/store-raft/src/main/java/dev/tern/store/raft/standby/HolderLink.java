package dev.tern.store.raft.standby;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Result;
import dev.tern.core.standby.StandbyLink;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.standby.WayToHolder;
import dev.tern.core.store.DiskRoom;
import dev.tern.core.store.StoredNotice;
import dev.tern.store.raft.adapter.GroupClient;
import dev.tern.store.raft.machine.FillState;
import dev.tern.store.raft.machine.FillStep;
import dev.tern.store.raft.machine.StandbyEntries;
import dev.tern.store.raft.wire.GuestId;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The way to a region's standby and spare, under one plan.
 *
 * @param topology the latest, for the holders' seeds
 */
public record HolderLink(HolderClient client, Supplier<Topology> topology, int region, Standby plan)
    implements StandbyLink {
  @Override
  public void request(
      int holder, int group, StandbyRequest request, Consumer<Result<StandbyReply>> done) {
    send(holder, group, out -> StandbyEntries.write(request, out), StandbyReply::read, done);
  }

  @Override
  public DiskRoom roomAt(int holder, int group) {
    return client.roomAt(GuestId.at(holder, region, plan), holder, group);
  }

  @Override
  public void passOn(int holder, int group, List<StoredNotice> notices) {
    client.tell(
        holder, new HolderMessage.Notices(GuestId.at(holder, region, plan), group, notices));
  }

  /** Why the leader of a group of the standby could not run the region's actors, or nothing. */
  public void askObjection(int group, Consumer<Result<String>> done) {
    // The first request finds the leader.
    request(
        plan.region(),
        group,
        new StandbyRequest.Ask(),
        found -> {
          if (found instanceof Result.Failed<StandbyReply>(String reason, boolean forGood)) {
            done.accept(new Result.Failed<>(reason, forGood));
            return;
          }
          client.askObjection(
              GuestId.at(plan.region(), region, plan),
              Objects.requireNonNull(topology.get().region(plan.region())),
              group,
              result -> done.accept(GroupClient.decode(result, Input::readString)));
        });
  }

  void fill(int holder, int group, FillStep step, Consumer<Result<FillState>> done) {
    send(holder, group, out -> StandbyEntries.write(step, out), FillState::read, done);
  }

  private <T> void send(
      int holder,
      int group,
      Consumer<Output> entry,
      Function<Input, T> reader,
      Consumer<Result<T>> done) {
    GuestId guest = GuestId.at(holder, region, plan);
    WayToHolder way = client.wayTo(holder);
    Topology latest = topology.get();
    Topology.Region first =
        Objects.requireNonNull(latest.region(way.firstStop(latest, plan, holder)));
    Consumer<Result<Input>> answered =
        way.noting(result -> done.accept(GroupClient.decode(result, reader)));
    if (first.id() == holder) {
      client.send(guest, first, group, entry, answered);
    } else {
      client.sendThrough(first, guest, holder, group, entry, answered);
    }
  }
}
