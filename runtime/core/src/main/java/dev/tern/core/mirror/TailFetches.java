package dev.tern.core.mirror;

import dev.tern.core.mirror.MirrorMessage.Fetch;
import dev.tern.core.mirror.MirrorMessage.Fetched;
import dev.tern.core.mirror.MirrorMessage.Opened;
import dev.tern.core.mirror.MirrorMessage.Part;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Asks the region's hosts what they hold for the shards that have just opened here. A silent one
 * may only be paused. Unless it is known to be dead, it is asked the longer, the likelier it is to
 * hold what no other does.
 */
final class TailFetches {
  private static final int ASK_EVERY_MS = 100;

  /** Shards open by the hundred, and heartbeats would queue behind a message for each. */
  private static final int GATHER_MS = 1;

  /**
   * A host that has lost its power is silent for good, so the wait has an end. Rounds are counted,
   * and not time, so that a pause of this loop is not taken for the silence of another.
   */
  private static final int MOST_ROUNDS = 100;

  /** For a dead host's neighbour, if the other has answered. That was sent the same parts. */
  private static final int SECOND_NEIGHBOUR_ROUNDS = 18;

  private static final int LEAST_ROUNDS = 3;

  /** One may be a mere reset. A second means that dialling again was declined. */
  private static final int DISCONNECTS_OF_THE_DEAD = 2;

  private record Open(
      Set<Address> silent, List<Part> parts, BiConsumer<List<Part>, Boolean> then) {}

  private final Loop loop;
  private final Network network;
  private final TailHolders holders;
  private final Map<Opened, Open> open = new HashMap<>(0);
  private final Map<Address, List<Opened>> unsent = new LinkedHashMap<>(0);

  /** Of each host that is being asked, since it last answered. */
  private final Map<Address, Integer> disconnects = new HashMap<>(0);

  private int region;

  TailFetches(Loop loop, Network network, TailHolders holders) {
    this.loop = loop;
    this.network = network;
    this.holders = holders;
    network.onDisconnect(host -> disconnects.computeIfPresent(host, (_, count) -> count + 1));
  }

  /** {@code then} gets the parts, and whether a host that may be alive has not answered. */
  void start(
      int ownRegion,
      Opened fetch,
      Set<Address> others,
      List<Part> heldHere,
      BiConsumer<List<Part>, Boolean> then) {
    region = ownRegion;
    open.put(fetch, new Open(others, new ArrayList<>(heldHere), then));
    others.forEach(host -> disconnects.putIfAbsent(host, 0));
    ask(fetch, 0);
  }

  void take(Fetched answer) {
    disconnects.replace(answer.sender(), 0);
    answer.shards().forEach(shard -> take(shard, answer));
  }

  private void take(Opened fetch, Fetched answer) {
    if (open.get(fetch) instanceof Open it && it.silent().remove(answer.sender())) {
      it.parts().addAll(answer.parts());
      if (it.silent().isEmpty()) {
        end(fetch, it);
      }
    }
  }

  private void ask(Opened fetch, int round) {
    if (!(open.get(fetch) instanceof Open it)) {
      return;
    }
    if (it.silent().isEmpty() || (round >= LEAST_ROUNDS && round >= roundsFor(it.silent()))) {
      end(fetch, it);
      return;
    }
    if (unsent.isEmpty()) {
      loop.scheduleMs(GATHER_MS, this::send);
    }
    it.silent().forEach(host -> unsent.computeIfAbsent(host, _ -> new ArrayList<>()).add(fetch));
    loop.scheduleMs(ASK_EVERY_MS, () -> ask(fetch, round + 1));
  }

  private int roundsFor(Set<Address> silent) {
    List<Address> living = silent.stream().filter(this::mayBeAlive).toList();
    if (!living.isEmpty() && holders.includeAllNeighboursOfAny(silent)) {
      return MOST_ROUNDS;
    }
    return living.stream().anyMatch(holders::isNeighbourOfDropped) ? SECOND_NEIGHBOUR_ROUNDS : 0;
  }

  private boolean mayBeAlive(Address host) {
    return disconnects.getOrDefault(host, 0) < DISCONNECTS_OF_THE_DEAD;
  }

  private void end(Opened fetch, Open it) {
    boolean anyUnheard = it.silent().stream().anyMatch(this::mayBeAlive);
    open.remove(fetch);
    if (open.isEmpty()) {
      disconnects.clear();
    }
    it.then().accept(it.parts(), anyUnheard);
  }

  private void send() {
    unsent.forEach((host, shards) -> network.peer(host).send(new Fetch(region, shards)));
    unsent.clear();
  }
}
