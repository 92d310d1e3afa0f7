package dev.tern.store.raft.adapter;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.StoreMessage.Hosting;
import dev.tern.store.raft.wire.StoreMessage.Status;
import dev.tern.store.raft.wire.StoreMessage.Where;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a group's replicas and its leader, starting from seeds. A node is taken for the leader only
 * on its own word; what others say merely adds to those who are asked.
 */
final class LeaderFinder {
  private static final int MAX_CONTACTS = 32;
  private static final int SEEDS_A_ROUND = 3;
  private static final long REFRESH_MS = 1000;
  private static final long SEARCH_IN_REGION_MS = 40;
  private static final long SEARCH_FAR_MS = 250;

  /** No election takes this long, so the search slows down. */
  private static final long EAGER_FOR_MS = 3000;

  private final Loop loop;
  private final Network network;
  private final Address self;
  private final int group;
  private final List<Address> seeds;
  private final Consumer<ReplicaLiveness> onDeposed;
  private final SequencedMap<Address, ReplicaLiveness> contacts = new LinkedHashMap<>();

  private @Nullable ReplicaLiveness leader;
  private long term;
  private List<Address> members = List.of();
  private boolean mayBeOutgrown;
  private boolean spansRegions;
  private boolean hostedHere;
  private int nextSeed;
  private long leaderlessSinceMs;
  private long askedInRegionAtMs;
  private long askedAllAtMs;

  LeaderFinder(
      Loop loop,
      Network network,
      Address self,
      int group,
      List<Address> seeds,
      Consumer<ReplicaLiveness> onDeposed) {
    this.loop = loop;
    this.network = network;
    this.self = self;
    this.group = group;
    this.seeds = seeds;
    this.onDeposed = onDeposed;
    nextSeed = Math.max(0, seeds.indexOf(self.withEndpoint(seeds.getFirst().endpoint())));
    leaderlessSinceMs = loop.millis();
    askedAllAtMs = leaderlessSinceMs - REFRESH_MS;
  }

  @Nullable ReplicaLiveness leader() {
    return leader;
  }

  /** As the last leader named them, or as they were founded. */
  List<Address> members() {
    return members;
  }

  void presumeMembers(List<Address> founders) {
    members = members.isEmpty() ? founders : members;
  }

  /** Says whether this node hosts most of the group's shards. */
  void hostedHere(boolean mostly) {
    hostedHere = mostly;
  }

  /** Whether the leader's group may be on old disks, all in one region that is not this one. */
  boolean mayBeOutgrown() {
    return mayBeOutgrown;
  }

  /** Whether the leader's group has members in several regions, as no second directory has. */
  boolean spansRegions() {
    return spansRegions;
  }

  @Nullable ReplicaLiveness contact(Address address) {
    return contacts.get(address);
  }

  Collection<ReplicaLiveness> contacts() {
    return contacts.values();
  }

  /** The best replica to read from, if any serves. */
  @Nullable ReplicaLiveness nearest() {
    long now = loop.millis();
    ReplicaLiveness best = null;
    for (ReplicaLiveness contact : contacts.values()) {
      if (contact.serves() && (best == null || contact.rank(now) < best.rank(now))) {
        best = contact;
      }
    }
    return best;
  }

  /** Keeps what is known from growing old. Called whenever the group is used. */
  void refresh() {
    if (loop.millis() - askedAllAtMs >= REFRESH_MS) {
      askAll();
    }
  }

  /** Asks around, but no more often than is useful. Called while a request has nowhere to go. */
  void search() {
    long now = loop.millis();
    if (now - askedAllAtMs >= SEARCH_FAR_MS) {
      askAll();
    } else if (now - askedInRegionAtMs >= SEARCH_IN_REGION_MS
        && (leader != null || now - leaderlessSinceMs < EAGER_FOR_MS)) {
      askedInRegionAtMs = now;
      contacts.values().stream()
          .filter(ReplicaLiveness::inRegion)
          .forEach(near -> near.probe(group, now));
    }
  }

  private void askAll() {
    long now = loop.millis();
    askedAllAtMs = now;
    askedInRegionAtMs = now;
    for (ReplicaLiveness contact : contacts.values()) {
      contact.probe(group, now);
      if (hostedHere && contact.inProcess() && members.size() > 1) {
        contact.peer().send(new Hosting(group));
      }
    }
    if (leader == null || leader.suspect(now)) {
      for (int i = Math.min(SEEDS_A_ROUND, seeds.size()); i > 0; i--) {
        Address seed = seeds.get(nextSeed);
        nextSeed = (nextSeed + 1) % seeds.size();
        if (!contacts.containsKey(seed)) {
          network.peer(seed).send(new Where(group, now));
        }
      }
    }
  }

  void heard(Status status) {
    GroupView view = status.view();
    boolean leads = status.from().equals(view.leader());
    ReplicaLiveness sender =
        status.serves() || leads ? add(status.from()) : contacts.get(status.from());
    if (sender != null) {
      sender.heard(status, loop.millis());
      // A deposed leader that has not noticed has a lower term than the one known.
      if (leads && (leader == null || sender == leader || view.term() > term)) {
        follow(sender, view);
        mayBeOutgrown = !status.staysHome() && !sender.inRegion() && view.isInOneRegion();
        spansRegions = !view.isInOneRegion();
      } else if (sender == leader) {
        depose(sender);
      }
    }
    if (leader == null || sender == leader || view.term() > term) {
      view.members().forEach(this::meet);
      if (view.leader() != null) {
        meet(view.leader());
      }
    }
  }

  /** Stops taking the contact for the leader, if it was. */
  void depose(ReplicaLiveness contact) {
    if (contact == leader) {
      leader = null;
      leaderlessSinceMs = loop.millis();
      onDeposed.accept(contact);
    }
  }

  private void follow(ReplicaLiveness claimant, GroupView view) {
    if (leader != null && leader != claimant) {
      depose(leader);
    }
    leader = claimant;
    term = view.term();
    members = view.members();
    contacts
        .values()
        .removeIf(
            known ->
                known != claimant && known.idle() && !view.members().contains(known.address()));
  }

  private void meet(Address address) {
    if (!contacts.containsKey(address)) {
      add(address).probe(group, loop.millis());
    }
  }

  private ReplicaLiveness add(Address address) {
    if (contacts.size() >= MAX_CONTACTS && !contacts.containsKey(address)) {
      contacts.entrySet().stream()
          .filter(known -> known.getValue().idle() && known.getValue() != leader)
          .map(Map.Entry::getKey)
          .findFirst()
          .ifPresent(contacts::remove);
    }
    return contacts.computeIfAbsent(
        address, key -> new ReplicaLiveness(key, network.peer(key), self));
  }
}
