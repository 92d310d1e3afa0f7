package dev.tern.store.raft.group.guard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import java.util.Collection;
import java.util.List;

/**
 * What a replica says of itself when asked.
 *
 * @param log where its log ends; a leader counts entries that it has not fsynced yet
 * @param lost where its log ended before damage was cut out, until it has caught up again
 * @param emptied whether its disk was found empty or shown to be old, and it has not caught up
 *     since. A founder's first disk is not: it has forgotten nothing.
 * @param gone the members that an operator has told this replica not to wait for
 * @param syncMs how long its fsyncs take just now
 * @param supports whether it would vote for the one who asked
 * @param committed an entry that it knows to be committed, even if damage has taken it from its log
 * @param sightings what it has seen each member hold, itself included
 * @param listed the nodes in its {@code store.seeds} that may hold the group, while it is returning
 * @param joinedAt where the group's log ended when it came as a newcomer, until it has caught up
 */
public record ReplicaStatus(
    Role role,
    long term,
    LogPosition log,
    LogPosition lost,
    boolean emptied,
    GroupMembers roster,
    List<Address> gone,
    long syncMs,
    boolean supports,
    LogPosition committed,
    List<PeerCommit> sightings,
    List<Address> listed,
    LogPosition joinedAt) {
  /** Ordinals are on the wire. */
  public enum Role {
    /** Restarted and not caught up: its term and its log may be older than they once were. */
    RETURNING,
    VOTING,
    LEADING
  }

  public ReplicaStatus(
      Role role,
      long term,
      LogPosition log,
      LogPosition lost,
      boolean emptied,
      GroupMembers roster,
      List<Address> gone,
      long syncMs,
      boolean supports,
      LogPosition committed,
      List<PeerCommit> sightings) {
    this(
        role,
        term,
        log,
        lost,
        emptied,
        roster,
        gone,
        syncMs,
        supports,
        committed,
        sightings,
        List.of(),
        LogPosition.NONE);
  }

  public ReplicaStatus listing(List<Address> nodes) {
    return with(emptied, nodes, joinedAt);
  }

  public ReplicaStatus joining(LogPosition at) {
    return with(emptied, listed, at);
  }

  /** Of an empty replica, whose node has seen these members in a plan. */
  public ReplicaStatus goingBy(PlannedMembers plan) {
    return new ReplicaStatus(
        role,
        term,
        log,
        lost,
        emptied,
        plan.roster(),
        gone,
        syncMs,
        supports,
        committed.max(plan.committed()),
        sightings,
        listed,
        joinedAt);
  }

  /** Whether it was admitted to a directory of which no log was left, and has no entry yet. */
  boolean beganAnew() {
    return role != Role.RETURNING && log.equals(LogPosition.NONE) && roster.spansRegions();
  }

  /** How new its members are. Those who began anew come after every log from before that. */
  LogPosition rosterAsOf() {
    return beganAnew() ? new LogPosition(term, 0) : log;
  }

  private ReplicaStatus with(boolean emptied, List<Address> listed, LogPosition joinedAt) {
    return new ReplicaStatus(
        role, term, log, lost, emptied, roster, gone, syncMs, supports, committed, sightings,
        listed, joinedAt);
  }

  /** Of a node that holds no entries, but knows who the members were when one was committed. */
  public static ReplicaStatus withoutLog(LogPosition committed, GroupMembers roster) {
    return new ReplicaStatus(
        Role.RETURNING,
        committed.term(),
        committed,
        LogPosition.NONE,
        true,
        roster,
        List.of(),
        0,
        false,
        LogPosition.NONE,
        List.of());
  }

  /**
   * Whether this, a member's standing, falls short of what others have seen that member hold. What
   * it held before it left and joined again does not count.
   */
  public boolean wentBack(Address member, Collection<ReplicaStatus> witnesses) {
    LogPosition accounted = log.max(lost).max(joinedAt);
    return role == Role.RETURNING
        && witnesses.stream()
            .flatMap(witness -> witness.sightings.stream())
            .anyMatch(it -> it.member().equals(member) && !accounted.reaches(it.held()));
  }

  /**
   * Whether it may lack entries that it acknowledged. A log that ends before it joined can name it
   * only as the member that it once was, of which it has kept nothing.
   */
  boolean hasForgotten(Address member, Collection<ReplicaStatus> witnesses) {
    return wentBack(member, witnesses)
        || witnesses.stream().noneMatch(it -> it.log.reaches(joinedAt));
  }

  /** The newest entry that it knows to be committed, by its own disk or by what others held. */
  LogPosition knownCommitted() {
    return sightings.stream().map(PeerCommit::held).reduce(committed, LogPosition::max);
  }

  ReplicaStatus asEmptied() {
    return with(true, listed, joinedAt);
  }

  public static ReplicaStatus read(Input in) {
    return new ReplicaStatus(
        in.readEnum(Role.values()),
        in.readVarLong(),
        LogPosition.read(in),
        LogPosition.read(in),
        in.readBoolean(),
        GroupMembers.read(in),
        in.readList(Address::read),
        in.readVarLong(),
        in.readBoolean(),
        LogPosition.read(in),
        in.remaining() == 0 ? List.of() : in.readList(PeerCommit::read), // Older nodes send none.
        in.remaining() == 0 ? List.of() : in.readList(Address::read),
        in.remaining() == 0 ? LogPosition.NONE : LogPosition.read(in));
  }

  public void write(Output out) {
    out.writeByte(role.ordinal()).writeVarLong(term);
    log.write(out);
    lost.write(out);
    roster.write(out.writeBoolean(emptied));
    out.writeList(gone, Address::write);
    committed.write(out.writeVarLong(syncMs).writeBoolean(supports));
    out.writeList(sightings, PeerCommit::write).writeList(listed, Address::write);
    joinedAt.write(out);
  }
}
