package dev.tern.core.mirror;

import dev.tern.core.mirror.MirrorMessage.Fetch;
import dev.tern.core.mirror.MirrorMessage.Fetched;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Asks the region's hosts what they hold for the shards that have just opened here. */
final class TailFetches {
  private static final int ASK_EVERY_MS = 100;

  /**
   * A host that stays silent may be dead, and promise 5 does not wait for it. Rounds are counted,
   * and not time, so that a pause of this loop is not taken for the silence of another.
   */
  private static final int ROUNDS = 3;

  private record Open(Set<Address> silent, List<byte[]> parts, Consumer<List<byte[]>> then) {}

  private final Loop loop;
  private final Network network;
  private final Map<Fetch, Open> open = new HashMap<>(0);

  TailFetches(Loop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  void start(Fetch fetch, Set<Address> others, List<byte[]> heldHere, Consumer<List<byte[]>> then) {
    open.put(fetch, new Open(others, new ArrayList<>(heldHere), then));
    ask(fetch, ROUNDS);
  }

  void take(Fetched answer) {
    Fetch fetch = new Fetch(answer.region(), answer.shard(), answer.epoch());
    if (open.get(fetch) instanceof Open it && it.silent().remove(answer.sender())) {
      it.parts().addAll(answer.parts());
      if (it.silent().isEmpty()) {
        ask(fetch, 0);
      }
    }
  }

  private void ask(Fetch fetch, int roundsLeft) {
    if (!(open.get(fetch) instanceof Open it)) {
      return;
    }
    if (roundsLeft == 0 || it.silent().isEmpty()) {
      open.remove(fetch);
      it.then().accept(it.parts());
      return;
    }
    it.silent().forEach(host -> network.peer(host).send(fetch));
    loop.scheduleMs(ASK_EVERY_MS, () -> ask(fetch, roundsLeft - 1));
  }
}
