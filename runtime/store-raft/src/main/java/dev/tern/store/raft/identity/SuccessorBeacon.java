package dev.tern.store.raft.identity;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.store.raft.group.GroupSettings;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps telling the nodes that have left a group who has group 0 now. Should they start on old
 * disks, with their old configuration, nothing else names those nodes, and they would serve as a
 * second store. Use it on the loop.
 */
final class SuccessorBeacon {
  /** Some are heard within {@link GroupSettings#COLD_LISTEN_MS}, even if one must redial first. */
  private static final int EVERY_MS = GroupSettings.COLD_LISTEN_MS / 4;

  private final Loop loop;
  private final Network network;
  private final Address self;
  private final Supplier<@Nullable StoreIdentity> store;
  private final Supplier<ReplicaSummary> replicas;
  private Loop.Timer timer;

  SuccessorBeacon(
      Loop loop,
      Network network,
      Address self,
      Supplier<@Nullable StoreIdentity> store,
      Supplier<ReplicaSummary> replicas) {
    this.loop = loop;
    this.network = network;
    this.store = store;
    this.replicas = replicas;
    this.self = self;
    timer = loop.scheduleMs(0, this::tick);
  }

  void stop() {
    timer.cancel();
  }

  private void tick() {
    StoreIdentity own = store.get();
    List<Address> founders =
        own == null ? List.of() : own.founders().stream().map(FoundingDisk::node).toList();
    if (founders.contains(self)) {
      return; // The others ask it.
    }
    timer = loop.scheduleMs(EVERY_MS, this::tick);
    ReplicaSummary known = replicas.get();
    if (own != null && known.members().contains(self)) {
      IdentityMessage word = new IdentityMessage.Replaced(own.id(), known.members());
      Stream.concat(founders.stream(), known.retired().stream())
          .distinct()
          .filter(it -> !known.members().contains(it))
          .forEach(it -> network.peer(it).send(word));
    }
  }
}
