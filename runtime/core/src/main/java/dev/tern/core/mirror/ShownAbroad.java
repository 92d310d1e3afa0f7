package dev.tern.core.mirror;

import dev.tern.core.ActorId;
import dev.tern.core.budget.HostBudgets;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.mirror.MirrorMessage.Fetched;
import dev.tern.core.mirror.MirrorMessage.Versions;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Peer;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Has the host of an actor's sequencer remember which version another region has shown unsaved.
 * That outlasts the region's power cut, and the host needs no store to say it.
 */
final class ShownAbroad {
  /** The versions of all other regions take about as much as a host's own. */
  private static final int MEMORY_PARTS = 4;

  private static final int MOST_IN_A_MESSAGE = 4096;

  private final Loop loop;
  private final Cluster cluster;
  private final HostBudgets budgets;
  private final Map<Peer, Versions> unsent = new LinkedHashMap<>(0);
  private final Int2ObjectOpenHashMap<ShownStates> byRegion = new Int2ObjectOpenHashMap<>(0);

  ShownAbroad(Loop loop, Cluster cluster, HostBudgets budgets) {
    this.loop = loop;
    this.cluster = cluster;
    this.budgets = budgets;
  }

  void shown(ShownState state) {
    tell(state.sequencer().region(), state.actor(), it -> it.shown().add(state.withoutState()));
  }

  void saved(ShownState state) {
    tell(state.sequencer().region(), state.actor(), it -> it.saved().add(state.withoutState()));
  }

  /** An answer comes only if that region has a version. */
  void ask(int region, ActorId actor) {
    tell(region, actor, it -> it.wanted().add(actor));
  }

  void receive(Peer from, Versions news) {
    ShownStates kept =
        byRegion.computeIfAbsent(
            news.region(),
            _ -> new ShownStates(budgets.shownStates(), budgets.memoryBytes() / MEMORY_PARTS));
    news.shown().forEach(it -> kept.keep(it.withoutState()));
    news.saved().forEach(kept::saved);
    List<ShownState> found = news.wanted().stream().map(kept::of).filter(Objects::nonNull).toList();
    if (!found.isEmpty()) {
      from.send(new Fetched(news.region(), List.of(), cluster.address(), List.of(), found));
    }
  }

  private void tell(int region, ActorId actor, Consumer<Versions> add) {
    if (region == 0
        || region == cluster.region()
        || cluster.silenceMs(region, actor.shard()) >= Cluster.OUTAGE_MS
        || !(cluster.owner(region, actor.shard()) instanceof Peer host)) {
      return;
    }
    if (unsent.isEmpty()) {
      loop.execute(this::send);
    }
    Versions message =
        unsent.computeIfAbsent(
            host,
            _ ->
                new Versions(
                    cluster.region(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
    add.accept(message);
    if (message.shown().size() + message.saved().size() + message.wanted().size()
        == MOST_IN_A_MESSAGE) {
      host.send(unsent.remove(host));
    }
  }

  private void send() {
    unsent.forEach(Peer::send);
    unsent.clear();
  }
}
