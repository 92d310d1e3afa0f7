package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.core.port.Address;
import dev.tern.core.port.Peer;

/**
 * A message from another replica, valid only while it is being received.
 *
 * @param id pairs a reply with its request
 */
record RaftEnvelope(
    String group,
    Address sender,
    Kind kind,
    long id,
    Input body,
    ReplicaIncarnations.Stamp stamp,
    Peer replyTo) {
  /** Ordinals are on the wire: add only at the end. */
  enum Kind {
    /** Asks for the replica's standing. */
    QUESTION,
    ANSWER,
    /** Asks for the replica's term, for a barrier. */
    CONFIRM,
    CONFIRMED,
    APPEND,
    VOTE,
    TIMEOUT_NOW,
    INSTALL_SNAPSHOT,
    GET_FILE,
    /** JRaft's response to one of the five above. */
    RESPONSE,
    ERROR,
    /** Asks for the entries after a position, from a sound log or a damaged one. */
    SALVAGE,
    SALVAGED,
    /** A heartbeat that needs no answer, between JRaft's own. */
    STILL_LEADING,
    /** Tells a member that the group has no leader, in case it has lost its replica. */
    NEEDED,
    /** Follows the answer to a heartbeat: no append with a lower id is still to be answered. */
    ANSWERED_BELOW,
    /**
     * Answers any message from a replica whose address another has taken; see {@link
     * ReplicaIncarnations}.
     */
    REPLACED,
    /**
     * Answers any message from a replica that knows only its own region; see {@link
     * MultiRegionGuard}.
     */
    OUTGROWN,
    /** Asks for that answer, if it is due, and for no other. */
    PROBE,
    /** From a replica that has closed; see {@link RunHandover}. */
    RECORD_OFFER,
    RECORD_TAKEN,
    /** Asks for a {@link SnapshotPiece}. */
    PIECE_WANTED,
    PIECE,
    /** See {@link DiskShortage}. */
    SHORT_OF_ROOM
  }

  private static final Kind[] KINDS = Kind.values();

  ReplicaIncarnations.Occupant occupant() {
    return new ReplicaIncarnations.Occupant(sender, stamp.sender());
  }

  static RaftEnvelope read(Peer from, Input message) {
    Input in = ChecksummedBytes.open(message);
    ReplicaIncarnations.Stamp stamp =
        message.remaining() == 0
            ? ReplicaIncarnations.Stamp.NONE
            : ReplicaIncarnations.Stamp.read(ChecksummedBytes.open(message));
    return new RaftEnvelope(
        in.readString(), Address.read(in), in.readEnum(KINDS), in.readVarLong(), in, stamp, from);
  }
}
