package dev.tern.store.raft.placement;

import static dev.tern.store.raft.placement.InitialMembers.REPLICAS;

import dev.tern.core.port.Address;
import dev.tern.store.raft.config.StoreSettings.Node;
import dev.tern.store.raft.wire.GuestId;
import dev.tern.store.raft.wire.GuestSpace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Chooses the holder's nodes on which a guest store begins. Each node works that out alone, and the
 * founding waits until they agree. The members of the holder's group 0 are always among them, and
 * come first, so that two nodes which know of different others cannot found two stores.
 *
 * @param firstGroup the members of the holder's group 0, or none if they are not known
 * @param spaces the holder's nodes that run, or none if they are not known
 */
public record GuestFounders(List<Address> firstGroup, List<GuestSpace> spaces) {
  public static final GuestFounders UNKNOWN = new GuestFounders(List.of(), List.of());

  /**
   * As many as give each one replica, if the holder has them; or none if it is too soon to tell.
   * Their addresses are the holder's.
   */
  public List<Node> of(GuestId guest, int groups) {
    List<Address> chosen = new ArrayList<>(firstGroup);
    chosen.sort(Comparator.comparing(Address::toString));
    boolean spreads = groups > 1 && chosen.size() >= REPLICAS;
    if (spreads && spaces.isEmpty()) {
      return List.of();
    }
    Map<Address, String> zones = new HashMap<>();
    spaces.forEach(it -> zones.putIfAbsent(it.node(), it.zone()));
    if (spreads) {
      addOthers(chosen, groups * REPLICAS, guest.region(), zones);
    }
    return IntStream.range(0, chosen.size())
        .mapToObj(
            i ->
                new Node(
                    guest.founderName(i + 1),
                    spreads ? zones.getOrDefault(chosen.get(i), "") : "zone-" + (i + 1),
                    chosen.get(i)))
        .toList();
  }

  /** Each region's guest begins its search at another node. */
  private void addOthers(List<Address> chosen, int wanted, int region, Map<Address, String> zones) {
    List<Address> others = new ArrayList<>();
    spaces.stream().filter(GuestSpace::hasRoom).forEach(it -> others.add(it.node()));
    others.removeAll(chosen);
    Collections.rotate(others, region * (chosen.size() - wanted));
    Map<String, Integer> inZone = new HashMap<>();
    chosen.forEach(it -> inZone.merge(zones.getOrDefault(it, ""), 1, Integer::sum));
    while (chosen.size() < wanted && !others.isEmpty()) {
      Address next =
          Collections.min(
              others, Comparator.comparingInt(it -> inZone.getOrDefault(zones.get(it), 0)));
      chosen.add(next);
      others.remove(next);
      inZone.merge(zones.getOrDefault(next, ""), 1, Integer::sum);
    }
  }
}
