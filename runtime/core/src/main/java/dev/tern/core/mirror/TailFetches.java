package dev.tern.core.mirror;

import dev.tern.core.mirror.MirrorMessage.Fetch;
import dev.tern.core.mirror.MirrorMessage.Fetched;
import dev.tern.core.mirror.MirrorMessage.Opened;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Asks the region's hosts what they hold for the shards that have just opened here. */
final class TailFetches {
  private static final int ASK_EVERY_MS = 100;

  /** Shards open by the hundred, and heartbeats would queue behind a message for each. */
  private static final int GATHER_MS = 1;

  /**
   * A host that stays silent may be dead, and promise 5 does not wait for it. Rounds are counted,
   * and not time, so that a pause of this loop is not taken for the silence of another.
   */
  private static final int ROUNDS = 3;

  private record Open(Set<Address> silent, List<byte[]> parts, Consumer<List<byte[]>> then) {}

  private final Loop loop;
  private final Network network;
  private final Map<Opened, Open> open = new HashMap<>(0);
  private final Map<Address, List<Opened>> unsent = new LinkedHashMap<>(0);
  private int region;

  TailFetches(Loop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  void start(
      int ownRegion,
      Opened fetch,
      Set<Address> others,
      List<byte[]> heldHere,
      Consumer<List<byte[]>> then) {
    region = ownRegion;
    open.put(fetch, new Open(others, new ArrayList<>(heldHere), then));
    ask(fetch, ROUNDS);
  }

  void take(Fetched answer) {
    answer.shards().forEach(shard -> take(shard, answer));
  }

  private void take(Opened fetch, Fetched answer) {
    if (open.get(fetch) instanceof Open it && it.silent().remove(answer.sender())) {
      it.parts().addAll(answer.parts());
      if (it.silent().isEmpty()) {
        ask(fetch, 0);
      }
    }
  }

  private void ask(Opened fetch, int roundsLeft) {
    if (!(open.get(fetch) instanceof Open it)) {
      return;
    }
    if (roundsLeft == 0 || it.silent().isEmpty()) {
      open.remove(fetch);
      it.then().accept(it.parts());
      return;
    }
    if (unsent.isEmpty()) {
      loop.scheduleMs(GATHER_MS, this::send);
    }
    it.silent().forEach(host -> unsent.computeIfAbsent(host, _ -> new ArrayList<>()).add(fetch));
    loop.scheduleMs(ASK_EVERY_MS, () -> ask(fetch, roundsLeft - 1));
  }

  private void send() {
    unsent.forEach((host, shards) -> network.peer(host).send(new Fetch(region, shards)));
    unsent.clear();
  }
}
