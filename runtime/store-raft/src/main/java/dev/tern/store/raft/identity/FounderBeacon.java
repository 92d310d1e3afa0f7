package dev.tern.store.raft.identity;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.GroupSettings;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Keeps telling the founders that have left group 0 who replaced them. Should they start on old
 * disks, with their old configuration, nothing else names those nodes, and they would serve as a
 * second store. Use it on the loop.
 */
final class FounderBeacon {
  /** Some are heard within {@link GroupSettings#COLD_LISTEN_MS}, even if one must redial first. */
  private static final int EVERY_MS = GroupSettings.COLD_LISTEN_MS / 4;

  private final Loop loop;
  private final Network network;
  private final Address self;
  private final List<Address> founders;
  private final Supplier<Optional<IdentityMessage.Replaced>> news;
  private Loop.Timer timer;

  /** {@code news} is empty while the node has no store. */
  FounderBeacon(
      Loop loop,
      Network network,
      StoreSettings settings,
      Supplier<Optional<IdentityMessage.Replaced>> news) {
    this.loop = loop;
    this.network = network;
    this.news = news;
    self = settings.self().address();
    founders = settings.founders().stream().map(StoreSettings.Node::address).toList();
    timer = loop.scheduleMs(0, this::tick);
  }

  void stop() {
    timer.cancel();
  }

  private void tick() {
    if (founders.contains(self)) {
      return; // The others ask it.
    }
    timer = loop.scheduleMs(EVERY_MS, this::tick);
    news.get().filter(it -> it.members().contains(self)).ifPresent(this::tellFounders);
  }

  private void tellFounders(IdentityMessage.Replaced word) {
    founders.stream()
        .filter(it -> !word.members().contains(it))
        .forEach(it -> network.peer(it).send(word));
  }
}
