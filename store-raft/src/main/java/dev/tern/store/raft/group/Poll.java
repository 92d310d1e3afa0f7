package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.Envelope.Kind;
import dev.tern.store.raft.group.Occupants.Occupant;
import dev.tern.store.raft.group.guard.Position;
import dev.tern.store.raft.group.guard.Standing;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A round of asking other replicas for their standing. It keeps the latest answer of each. */
final class Poll {
  private final Wire wire;
  private final Map<Address, Standing> answers = new HashMap<>();
  private final Map<Address, Occupant> occupants = new HashMap<>();
  private long id;
  private long openedMs;

  Poll(Wire wire) {
    this.wire = wire;
  }

  /** Asks, or asks again; opens a round if none is open. */
  void ask(Collection<Address> whom) {
    ask(whom, false, Position.NONE);
  }

  /** As {@link #ask}, and also whether they would vote for a log. */
  void canvass(Collection<Address> whom, Position log) {
    ask(whom, true, log);
  }

  private void ask(Collection<Address> whom, boolean canvassing, Position log) {
    if (!isOpen()) {
      id = wire.freshId();
      openedMs = wire.nowMs();
    }
    for (Address other : whom) {
      if (!other.equals(wire.self())) {
        wire.send(other, Kind.QUESTION, id, out -> log.write(out.writeBoolean(canvassing)));
      }
    }
  }

  /** Takes an answer if it belongs to the open round. */
  boolean take(Envelope answer) {
    if (!isOpen() || answer.id() != id) {
      return false;
    }
    answers.put(answer.sender(), Standing.read(answer.body()));
    occupants.put(answer.sender(), answer.occupant());
    return true;
  }

  /** The replicas that have answered from any of these addresses. */
  List<Occupant> occupants(Collection<Address> among) {
    return among.stream().filter(occupants::containsKey).map(occupants::get).toList();
  }

  Map<Address, Standing> answers() {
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
  }
}
