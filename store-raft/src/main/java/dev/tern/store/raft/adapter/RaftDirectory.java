package dev.tern.store.raft.adapter;

import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.store.raft.machine.DirectoryRequests;
import dev.tern.store.raft.wire.StoreMessage.Action;
import java.util.List;
import java.util.function.Consumer;

/** The {@link Directory} port, over the group that is replicated across regions. */
public final class RaftDirectory implements Directory {
  /** Little beside a trip between regions, and it bounds how many entries a loop proposes. */
  private static final long LINGER_MS = 2;

  private final GroupClient group;
  private final PackedEntry changes;

  public RaftDirectory(Loop loop, GroupClient group) {
    this.group = group;
    changes = new PackedEntry(loop, group, LINGER_MS, Output::new);
  }

  @Override
  public void claim(ActorId actor, int region, Consumer<Result<Location>> done) {
    changes.add(entry -> DirectoryRequests.addClaim(entry, actor, region), Location::read, done);
  }

  @Override
  public void lookUp(ActorId actor, Consumer<Result<Location>> done) {
    group.ask(
        DirectoryRequests.lookUp(actor), ReplicaQuestions.READ_WEIGHT, false, Location::read, done);
  }

  @Override
  public void follow(ActorId actor, Location location) {
    changes.add(entry -> DirectoryRequests.addFollow(entry, actor, location));
  }

  @Override
  public void topology(Consumer<Result<Topology>> done) {
    group.ask(
        DirectoryRequests.topology(), ReplicaQuestions.READ_WEIGHT, false, Topology::read, done);
  }

  @Override
  public void propose(Topology next, Consumer<Result<Topology>> done) {
    changes.add(entry -> DirectoryRequests.addTopology(entry, next), Topology::read, done);
  }

  /** The members, from the leader. It fails while they are being changed. */
  public void members(Consumer<Result<List<Address>>> done) {
    group.request(Action.LIST_MEMBERS, new byte[0], in -> in.readList(Address::read), done);
  }
}
