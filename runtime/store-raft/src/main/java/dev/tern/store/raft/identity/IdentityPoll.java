package dev.tern.store.raft.identity;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.wire.GroupView;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Asks other nodes who they are, and keeps each answer for as long as it is recent. */
final class IdentityPoll {
  private record Heard(NodeIdentity node, Address address, long askedAtMs) {}

  private static final long RECENT_MS = 3000;
  private static final int MAX_CONTACTS = 256;

  private final Loop loop;
  private final Network network;
  private final Address self;
  private final long run;
  private final Set<Address> contacts = new LinkedHashSet<>();
  private final Map<Address, Heard> heard = new LinkedHashMap<>();

  IdentityPoll(Loop loop, Network network, StoreSettings settings) {
    this.loop = loop;
    this.network = network;
    self = settings.self().address();
    run = loop.random().nextLong();
    settings.founders().forEach(founder -> contacts.add(founder.address()));
    contacts.addAll(settings.seeds());
    contacts.addAll(settings.directoryFounders());
  }

  /** A group may wait for each of these, so none is left out. */
  void meetListed(List<Address> nodes) {
    contacts.addAll(nodes);
  }

  /** Adds nodes to ask, since those in the configuration may have been replaced. */
  void meet(List<Address> nodes) {
    if (contacts.size() < MAX_CONTACTS) {
      contacts.addAll(nodes);
    }
  }

  void ask(boolean otherRegionsToo) {
    for (Address node : contacts) {
      if (!node.equals(self) && (otherRegionsToo || isNeighbour(node))) {
        network.peer(node).send(new IdentityMessage.Who(run, loop.millis(), node));
      }
    }
  }

  /** Asks a node whose address is not known, only to learn whom else to ask. */
  void askForMembers(Peer stranger) {
    stranger.send(new IdentityMessage.Who(run, loop.millis(), self));
  }

  void take(IdentityMessage.IAm answer) {
    IdentityMessage.Who question = answer.question();
    Heard last = heard.get(question.whom());
    if (question.run() == run && (last == null || question.askedAtMs() >= last.askedAtMs())) {
      if (!question.whom().equals(self)) {
        heard.put(
            question.whom(), new Heard(answer.node(), answer.address(), question.askedAtMs()));
      }
      meet(answer.node().replicas().members());
    }
  }

  Map<Address, NodeIdentity> answers() {
    Map<Address, NodeIdentity> recent = new LinkedHashMap<>();
    heard.forEach(
        (node, answer) -> {
          if (loop.millis() - answer.askedAtMs() < RECENT_MS) {
            recent.put(node, answer.node());
          }
        });
    return recent;
  }

  /** What the nodes of a store have said of their replicas, however long ago. */
  Stream<ReplicaSummary> everToldBy(StoreIdentity store) {
    return heard.values().stream()
        .map(Heard::node)
        .filter(it -> store.equals(it.store()))
        .map(NodeIdentity::replicas);
  }

  Map<Address, NodeIdentity> neighbours() {
    Map<Address, NodeIdentity> near = answers();
    near.keySet().removeIf(node -> !isNeighbour(node));
    return near;
  }

  /** The suspects that have not just denied having a group, and its members in newer layouts. */
  List<Address> possibleHolders(int group, Stream<Address> suspects, LogPosition since) {
    return possibleHolders(neighbours(), group, suspects, since);
  }

  /** The same of the directory, by the answers of every region. */
  List<Address> possibleHoldersAbroad(Stream<Address> suspects, LogPosition since) {
    return possibleHolders(answers(), GroupView.DIRECTORY, suspects, since);
  }

  private List<Address> possibleHolders(
      Map<Address, NodeIdentity> told, int group, Stream<Address> suspects, LogPosition since) {
    Stream<Address> undenied =
        suspects.filter(
            other ->
                !(told.get(other) instanceof NodeIdentity node)
                    || node.replicas().groups().contains(group));
    Stream<Address> reported =
        told.values().stream()
            .map(node -> node.replicas().membersSince(group, since))
            .filter(members -> members.size() > 1)
            .flatMap(List::stream);
    return others(Stream.concat(undenied.map(this::spelling), reported));
  }

  List<Address> holders(int group) {
    return others(
        neighbours().entrySet().stream()
            .filter(it -> it.getValue().replicas().groups().contains(group))
            .map(it -> spelling(it.getKey())));
  }

  /** A node's own spelling of an address at which it has answered. */
  private Address spelling(Address contact) {
    return heard.get(contact) instanceof Heard last ? last.address() : contact;
  }

  private List<Address> others(Stream<Address> nodes) {
    return nodes.filter(node -> !node.equals(self)).distinct().toList();
  }

  private boolean isNeighbour(Address node) {
    return node.region().equals(self.region());
  }
}
