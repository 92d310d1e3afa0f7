package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.RaftEnvelope.Kind;
import dev.tern.store.raft.group.ReplicaIncarnations.Occupant;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.ReplicaStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A round of asking other replicas for their standing. It keeps the latest answer of each. */
final class StatusPoll {
  private final ReplicaContext context;
  private final Map<Address, ReplicaStatus> answers = new HashMap<>();
  private final Map<Address, Occupant> occupants = new HashMap<>();
  private final Set<Address> cold = new HashSet<>();
  private long id;
  private long openedMs;

  StatusPoll(ReplicaContext context) {
    this.context = context;
  }

  /** Asks, or asks again; opens a round if none is open. */
  void ask(Collection<Address> whom) {
    ask(whom, false, LogPosition.NONE);
  }

  /** As {@link #ask}, and also whether they would vote for a log. */
  void canvass(Collection<Address> whom, LogPosition log) {
    ask(whom, true, log);
  }

  private void ask(Collection<Address> whom, boolean canvassing, LogPosition log) {
    if (!isOpen()) {
      id = context.freshId();
      openedMs = context.nowMs();
    }
    for (Address other : whom) {
      if (!other.equals(context.self())) {
        context.send(other, Kind.QUESTION, id, out -> log.write(out.writeBoolean(canvassing)));
      }
    }
  }

  /** Takes an answer if it belongs to the open round. */
  boolean take(RaftEnvelope answer) {
    if (!isOpen() || answer.id() != id) {
      return false;
    }
    answers.put(answer.sender(), ReplicaStatus.read(answer.body()));
    occupants.put(answer.sender(), answer.occupant());
    if (answer.stamp().cold()) {
      cold.add(answer.sender());
    } else {
      cold.remove(answer.sender());
    }
    return true;
  }

  /** The replicas that have answered from any of these addresses. */
  List<Occupant> occupants(Collection<Address> among) {
    return among.stream().filter(occupants::containsKey).map(occupants::get).toList();
  }

  /** Whether a member has answered that it holds all that it has ever acknowledged. */
  boolean isWarm(Address member) {
    return answers.get(member) instanceof ReplicaStatus it
        && it.role() != ReplicaStatus.Role.RETURNING
        && !cold.contains(member);
  }

  Map<Address, ReplicaStatus> answers() {
    return answers;
  }

  boolean isOpen() {
    return id != 0;
  }

  long openedMs() {
    return openedMs;
  }

  void close() {
    id = 0;
    answers.clear();
    occupants.clear();
    cold.clear();
  }
}
