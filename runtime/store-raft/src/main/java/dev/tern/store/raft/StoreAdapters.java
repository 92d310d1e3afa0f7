package dev.tern.store.raft;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.core.directory.Directory;
import dev.tern.core.port.Address;
import dev.tern.core.port.CutNumber;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.NodeNetwork;
import dev.tern.core.port.Protocol;
import dev.tern.core.port.Result;
import dev.tern.core.store.Store;
import dev.tern.store.raft.adapter.GroupClient;
import dev.tern.store.raft.adapter.RaftDirectory;
import dev.tern.store.raft.adapter.RaftStore;
import dev.tern.store.raft.adapter.ShardRoutes;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.identity.FixedSettings;
import dev.tern.store.raft.identity.StampedNetwork;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.store.raft.placement.InitialMembers;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.StoreMessage;
import dev.tern.store.raft.wire.StoreMessage.ToCaller;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One loop's way to the region's store and to the directory. Use it only on that loop. */
public final class StoreAdapters {
  private final ShardRoutes groups;
  private final GroupClient directoryGroup;
  private final RaftStore store;
  private final RaftDirectory directory;

  private StoreAdapters(
      Loop loop, ShardRoutes groups, GroupClient directoryGroup, int siteTerm, CutNumber heard) {
    this.groups = groups;
    this.directoryGroup = directoryGroup;
    store = new RaftStore(loop, groups, siteTerm, heard);
    directory = new RaftDirectory(loop, directoryGroup);
  }

  /**
   * Takes over the STORE protocol of the loop's network. Nothing is sent until the first request.
   *
   * @param self where this loop is, so that the nearest replicas can be preferred
   * @param seeds store nodes of this region; one that lives is enough to find every group
   * @param siteTerm see {@link StoreSettings#siteTermOf}
   * @param directorySeeds store nodes of any region, for when this one's know nothing of the
   *     directory
   * @param identity the store of this loop's node; until it is known, no request is answered
   */
  public static StoreAdapters connect(
      Loop loop,
      NodeNetwork unstamped,
      Address self,
      List<Address> seeds,
      int groups,
      int siteTerm,
      List<Address> directorySeeds,
      Supplier<@Nullable StoreIdentity> identity) {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("list at least one store node of the region");
    }
    Network network = new StampedNetwork(unstamped, identity, _ -> {});
    List<Address> near = StoreSettings.atEndpoint(seeds);
    List<Address> all =
        StoreSettings.atEndpoint(Stream.concat(seeds.stream(), directorySeeds.stream()).toList());
    StoreAdapters adapters =
        new StoreAdapters(
            loop,
            new ShardRoutes(loop, network, self, near, groups),
            new GroupClient(loop, network, self, GroupView.DIRECTORY, all),
            siteTerm,
            unstamped.cutNumber());
    network.listen(Protocol.STORE, (from, message) -> adapters.receive(message));
    network.onDisconnect(adapters::disconnected);
    return adapters;
  }

  public Store store() {
    return store;
  }

  public Directory directory() {
    return directory;
  }

  /**
   * Says how the store was founded, which the configuration need not. So a region's first layout
   * meets its replicas before any leader has named them. Call it before any shard is asked for.
   */
  public void useFounding(FixedSettings founding) {
    groups.foundedWith(founding.groups());
    List<List<Address>> members = InitialMembers.members(founding.founders(), founding.groups());
    for (int group = 0; group < members.size(); group++) {
      groups.client(group).presumeMembers(members.get(group));
    }
  }

  /** No answer is then taken from a directory that knows fewer regions than this count. */
  public void expectRegions(IntSupplier count) {
    directory.expectRegions(count);
  }

  /** The directory's check then gets no answer once this says so. */
  public void silenceOnce(BooleanSupplier ranSecondDirectory) {
    directory.silenceOnce(ranSecondDirectory);
  }

  /** The store nodes of this region that this loop has heard of. Nothing is sent. */
  public List<Address> knownNodes() {
    return groups.knownNodes();
  }

  /** The directory's members, from its leader. A region that leaves waits until none is its own. */
  public void directoryMembers(Consumer<Result<List<Address>>> done) {
    directory.members(done);
  }

  private void receive(Input bytes) {
    if (!(StoreMessage.read(bytes) instanceof ToCaller message)) {
      throw new Malformed("this is not a store's endpoint");
    }
    if (message.group() == GroupView.DIRECTORY) {
      directoryGroup.receive(message);
    } else {
      groups.receive(message);
    }
  }

  private void disconnected(Address address) {
    groups.disconnected(address);
    directoryGroup.disconnected(address);
  }
}
