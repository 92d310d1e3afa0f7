package dev.tern.store.raft.machine;

import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.directory.CheckAnswer;
import dev.tern.core.directory.ClaimPosition;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;

/**
 * The caller's half of the format that {@link DirectoryRules} reads. An entry is a run of changes,
 * and is answered with what then stands for each claim and each topology, in order. A claim is also
 * told how many regions the directory knows, and a topology whether it must wait. An answer to the
 * check is told where the log is.
 */
public final class DirectoryRequests {
  /** A change's first byte. Ordinals are on disk. */
  enum Kind {
    /** A claim in a log of disk format 4 or less, which must be granted again as it was then. */
    OLD_CLAIM,
    FOLLOW,
    TOPOLOGY,
    SPREAD,
    /** A claim in a log of disk format 5, likewise. */
    UNCHECKED_CLAIM,
    /** A cold start in a log of disk format 7 or less, which never awaits a topology. */
    OLD_COLD_START,
    CLAIM,
    CHECK_ANSWER,
    /** Answered as a claim is, and changes nothing. */
    PEEK,
    COLD_START
  }

  /** A question's first byte. */
  enum Question {
    LOOK_UP,
    TOPOLOGY,
    SPREAD_AND_TOPOLOGY,
    CHECK,
    LACKS
  }

  private DirectoryRequests() {}

  public static void addClaim(Output entry, ActorId actor, int region) {
    actor.write(entry.writeByte(Kind.CLAIM.ordinal()));
    entry.writeVarLong(region);
  }

  public static void addPeek(Output entry, ActorId actor, int region) {
    actor.write(entry.writeByte(Kind.PEEK.ordinal()));
    entry.writeVarLong(region);
  }

  public static void addFollow(Output entry, ActorId actor, Location location) {
    actor.write(entry.writeByte(Kind.FOLLOW.ordinal()));
    location.write(entry);
  }

  public static void addTopology(Output entry, Topology next) {
    next.write(entry.writeByte(Kind.TOPOLOGY.ordinal()));
  }

  public static void addAnswer(Output entry, CheckAnswer answer) {
    answer.write(entry.writeByte(Kind.CHECK_ANSWER.ordinal()));
  }

  public static byte[] check() {
    return new byte[] {(byte) Question.CHECK.ordinal()};
  }

  /** An entry that records an index at which the members were in several regions. */
  public static byte[] noteSpread(long index) {
    return new Output().writeByte(Kind.SPREAD.ordinal()).writeVarLong(index).toBytes();
  }

  /** Asks for the highest such index, and then the topology. */
  public static byte[] spreadAndTopology() {
    return new byte[] {(byte) Question.SPREAD_AND_TOPOLOGY.ordinal()};
  }

  public static byte[] lookUp(ActorId actor) {
    Output question = new Output().writeByte(Question.LOOK_UP.ordinal());
    actor.write(question);
    return question.toBytes();
  }

  public static byte[] lacks(ActorId actor, ClaimPosition through) {
    Output question = new Output().writeByte(Question.LACKS.ordinal());
    actor.write(question);
    through.write(question);
    return question.toBytes();
  }

  public static byte[] topology() {
    return new byte[] {(byte) Question.TOPOLOGY.ordinal()};
  }
}
