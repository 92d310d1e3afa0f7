package dev.tern.store.raft.adapter;

import dev.tern.core.port.Address;
import dev.tern.store.raft.wire.StoreMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The store nodes that a loop asks for its region's groups: those it was given, and the latest
 * leaders that it has heard.
 */
final class RegionSeeds {
  private static final int MOST_LEARNED = 8;

  private final List<Address> nodes;
  private final int given;

  RegionSeeds(List<Address> seeds) {
    nodes = new ArrayList<>(seeds);
    given = seeds.size();
  }

  /** A view, which never shrinks. */
  List<Address> nodes() {
    return Collections.unmodifiableList(nodes);
  }

  void heard(StoreMessage.Status status) {
    if (status.from().equals(status.view().leader()) && !nodes.contains(status.from())) {
      if (nodes.size() == given + MOST_LEARNED) {
        nodes.remove(given);
      }
      nodes.add(status.from());
    }
  }
}
