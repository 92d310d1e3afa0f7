package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.ReplicaIncarnations.Occupant;
import dev.tern.store.raft.group.guard.LogPosition;
import java.util.List;

/**
 * How far a replica had gone when it closed. journal/last-run.md says why that lets the next one do
 * without a silent member.
 *
 * @param number the replica's own; see {@link ReplicaIncarnations}
 * @param term no lower than any in which it has voted
 * @param log no lower than any entry that it has acknowledged
 * @param cold see {@link ColdStart}
 * @param known the newest replica that it had heard of at each other address
 * @param origin see {@link ReplicaIncarnations#origin}
 * @param holders those to whom it handed this record, or none if it left it in memory
 */
record RunRecord(
    long number,
    long term,
    LogPosition log,
    boolean cold,
    List<Occupant> known,
    List<Long> origin,
    List<Occupant> holders) {
  RunRecord handedTo(List<Occupant> members) {
    return new RunRecord(number, term, log, cold, known, origin, members);
  }

  boolean knewSuccessorOf(Occupant other) {
    return known.stream().anyMatch(other::precedes);
  }

  static RunRecord read(Input in) {
    return new RunRecord(
        in.readLong(),
        in.readVarLong(),
        LogPosition.read(in),
        in.readBoolean(),
        in.readList(Occupant::read),
        in.readList(Input::readLong),
        in.readList(Occupant::read));
  }

  void write(Output out) {
    log.write(out.writeLong(number).writeVarLong(term));
    out.writeBoolean(cold)
        .writeList(known, Occupant::write)
        .writeList(origin, ReplicaIncarnations::writeNumber)
        .writeList(holders, Occupant::write);
  }
}
