package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.ReplicaIncarnations.Occupant;
import dev.tern.store.raft.group.guard.LastRun;
import dev.tern.store.raft.group.guard.ReplicaStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the members who confirm that a {@link RunRecord} is of this replica's predecessor. */
final class RunWitnesses {
  /**
   * What a member says of the address from which it is asked.
   *
   * @param predecessor the last number that it heard there before the asker's, or 0
   * @param record what that replica handed to it, if anything
   */
  record Testimony(long predecessor, @Nullable RunRecord record) {
    static final Testimony NONE = new Testimony(0, null);

    static Testimony read(Input in) {
      return new Testimony(in.readLong(), in.readBoolean() ? RunRecord.read(in) : null);
    }

    void write(Output out) {
      out.writeLong(predecessor).writeBoolean(record != null);
      if (record != null) {
        record.write(out);
      }
    }
  }

  private final StatusPoll poll;
  private final Map<Address, Long> predecessors = new HashMap<>();

  /** A replica that reopens has itself acknowledged more than its predecessor did. */
  private final boolean reopened;

  private @Nullable RunRecord record;

  RunWitnesses(RunRecorder recorder, StatusPoll poll) {
    this.poll = poll;
    reopened = recorder.hasBegun();
    record = recorder.read();
  }

  /** Notes what came with a member's answer to the poll. */
  void note(Address member, Testimony told) {
    predecessors.put(member, told.predecessor());
    if (told.record() instanceof RunRecord held
        && (record == null || held.number() > record.number())) {
      record = held;
    }
  }

  /** By the answers of the open round, or null if there is no record that may be used. */
  @Nullable LastRun lastRun() {
    if (reopened || !(record instanceof RunRecord last)) {
      return null;
    }
    List<Occupant> witnesses =
        poll.occupants(predecessors.keySet()).stream().filter(it -> confirms(it, last)).toList();
    if (!witnesses.containsAll(last.holders())) {
      return null;
    }
    return new LastRun(
        last.term(),
        last.log(),
        witnesses.stream().map(Occupant::address).collect(Collectors.toSet()));
  }

  private boolean confirms(Occupant member, RunRecord last) {
    return poll.answers().get(member.address()) instanceof ReplicaStatus standing
        && standing.role() != ReplicaStatus.Role.RETURNING
        && predecessors.getOrDefault(member.address(), 0L) == last.number()
        && !last.knewSuccessorOf(member);
  }

  /** The record that {@link #lastRun} goes by. */
  RunRecord record() {
    return Objects.requireNonNull(record);
  }
}
