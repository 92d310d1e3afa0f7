package dev.tern.store.raft.identity;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.store.raft.StoreSettings;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Asks other nodes who they are, and keeps each answer for as long as it is recent. */
final class IdentityPoll {
  private record Heard(NodeIdentity node, long askedAtMs) {}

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
        heard.put(question.whom(), new Heard(answer.node(), question.askedAtMs()));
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

  Map<Address, NodeIdentity> neighbours() {
    Map<Address, NodeIdentity> near = answers();
    near.keySet().removeIf(node -> !isNeighbour(node));
    return near;
  }

  private boolean isNeighbour(Address node) {
    return node.region().equals(self.region());
  }
}
