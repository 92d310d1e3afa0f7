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

/**
 * Finds the members who confirm that a {@link RunRecord} is of the last run that was admitted here.
 */
final class RunWitnesses {
  /**
   * What a member says of the address from which it is asked.
   *
   * @param predecessors the numbers that it heard there before the asker's, newest first
   * @param record what one of those handed to it, if anything
   */
  record Testimony(List<Long> predecessors, @Nullable RunRecord record) {
    static final Testimony NONE = new Testimony(List.of(), null);

    static Testimony read(Input in) {
      return new Testimony(
          in.readList(Input::readLong), in.readBoolean() ? RunRecord.read(in) : null);
    }

    void write(Output out) {
      out.writeList(predecessors, ReplicaIncarnations::writeNumber).writeBoolean(record != null);
      if (record != null) {
        record.write(out);
      }
    }
  }

  private final StatusPoll poll;
  private final Map<Address, Long> predecessors = new HashMap<>();

  private final ReplicaIncarnations occupants;
  private final List<Long> unadmitted;

  /** Whether the record is this very replica's, from before it had to reopen its disk. */
  private final boolean reopened;

  private @Nullable RunRecord record;

  RunWitnesses(RunRecorder recorder, ReplicaIncarnations occupants, StatusPoll poll) {
    this.occupants = occupants;
    this.poll = poll;
    reopened = recorder.hasBegun();
    unadmitted = recorder.unadmitted();
    record = recorder.read();
  }

  /** Notes what came with a member's answer to the poll. */
  void note(Address member, Testimony told) {
    predecessors.put(
        member,
        told.predecessors().stream().filter(it -> !unadmitted.contains(it)).findFirst().orElse(0L));
    if (told.record() instanceof RunRecord held
        && (record == null || held.number() > record.number())) {
      record = held;
    }
  }

  /** By the answers of the open round, or null if there is no record that may be used. */
  @Nullable LastRun lastRun() {
    if (!(record instanceof RunRecord last) || (reopened && last.number() != occupants.own())) {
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

  /** A member that knew of a run after a reopened one would have made that take a new number. */
  private boolean confirms(Occupant member, RunRecord last) {
    return poll.answers().get(member.address()) instanceof ReplicaStatus standing
        && !standing.emptied()
        && (reopened || predecessors.getOrDefault(member.address(), 0L) == last.number())
        && !last.knewSuccessorOf(member);
  }

  /** The record that {@link #lastRun} goes by. */
  RunRecord record() {
    return Objects.requireNonNull(record);
  }
}
