package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.directory.CheckAnswer;
import dev.tern.core.directory.ClaimPosition;
import dev.tern.core.directory.DirectoryState;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.store.Store;
import dev.tern.store.raft.group.guard.RejoinGuard;
import dev.tern.store.raft.machine.DirectoryRequests.Kind;
import dev.tern.store.raft.machine.DirectoryRequests.Question;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The entries of the directory's log, applied to its {@link DirectoryRows}. */
public record DirectoryRules() implements GroupRules {
  private static final Kind[] KINDS = Kind.values();
  private static final Question[] QUESTIONS = Question.values();

  @Override
  public void validate(Input entry) {
    while (entry.remaining() > 0) {
      switch (entry.readEnum(KINDS)) {
        case CLAIM, PEEK, UNCHECKED_CLAIM, OLD_CLAIM ->
            validate(ActorId.read(entry), claimed(entry));
        case FOLLOW -> validate(ActorId.read(entry), Location.read(entry));
        case TOPOLOGY -> Topology.read(entry);
        case SPREAD -> entry.readVarLong();
        case COLD_START, OLD_COLD_START ->
            throw new Malformed("only a group's leader records a cold start");
        case CHECK_ANSWER -> {
          if (CheckAnswer.read(entry) instanceof CheckAnswer.Names it) {
            it.names().forEach(name -> validate(name.actor(), name.location()));
          }
        }
      }
    }
  }

  @Override
  public byte[] coldStart(long id) {
    return new Output().writeByte(Kind.COLD_START.ordinal()).writeLong(id).toBytes();
  }

  private static void validate(ActorId actor, Location location) {
    if (actor.keyBytes() > Limits.KEY_BYTES) {
      throw new Malformed("an actor's key may have at most " + Limits.KEY_BYTES + " bytes");
    }
    if (location.region() == 0) {
      throw new Malformed("regions are numbered from 1");
    }
  }

  @Override
  public byte[] apply(long index, long term, Input entry, Tables tables, Tables.Writer writer)
      throws IOException {
    Output answer = new Output();
    DirectoryRows rows = new DirectoryRows(tables, writer);
    try {
      while (entry.remaining() > 0) {
        apply(term, entry, rows, answer);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    rows.finish();
    return answer.toBytes();
  }

  private static void apply(long term, Input entry, DirectoryRows rows, Output answer) {
    DirectoryState state = new DirectoryState(rows);
    Kind kind = entry.readEnum(KINDS);
    // The round that a cold start ends has had no claim in this term.
    if (kind != Kind.COLD_START && rows.countsTerms()) {
      state.enterTerm(RejoinGuard.sinceJump(term));
    }
    switch (kind) {
      case CLAIM -> {
        state.claim(ActorId.read(entry), entry.readVarInt()).write(answer);
        answer.writeVarLong(rows.regions());
      }
      case PEEK -> {
        state.peek(ActorId.read(entry), entry.readVarInt()).write(answer);
        answer.writeVarLong(rows.regions());
      }
      case OLD_CLAIM -> state.raise(ActorId.read(entry), claimed(entry));
      case UNCHECKED_CLAIM ->
          state.raise(ActorId.read(entry), asGranted(claimed(entry), term, rows));
      case FOLLOW -> state.raise(ActorId.read(entry), Location.read(entry));
      case TOPOLOGY -> {
        DirectoryState.Proposal result = state.propose(Topology.read(entry));
        result.standing().write(answer.writeBoolean(result.answered()));
        if (rows.isShared() && !hasSeveralRegions(result.standing())) {
          rows.setShared(false);
        }
      }
      case SPREAD -> rows.raiseSpreadIndex(entry.readVarLong());
      case OLD_COLD_START -> state.coldStart(entry.readLong(), false);
      case COLD_START -> {
        state.coldStart(entry.readLong(), RejoinGuard.jumpsBefore(term) > 0);
        rows.countTerms();
      }
      case CHECK_ANSWER -> state.take(CheckAnswer.read(entry)).write(answer);
    }
  }

  private static Location claimed(Input entry) {
    return new Location(entry.readVarInt(), 1);
  }

  /**
   * Disk format 5 had no check. Once a cluster of one region had accepted a loss, it gave every
   * name that it lacked to that region, and its log must be replayed so.
   */
  private static Location asGranted(Location asked, long term, DirectoryRows rows) {
    boolean afterLoss = RejoinGuard.lossesBefore(term) > 0;
    if (rows.isFirstClaim()
        && !afterLoss
        && !rows.isShared()
        && hasSeveralRegions(rows.topology())) {
      rows.setShared(true);
    }
    return afterLoss && !rows.isShared() ? new Location(Topology.FIRST_REGION, 1) : asked;
  }

  private static boolean hasSeveralRegions(Topology topology) {
    return topology.regions().stream().filter(it -> !it.standing().gone()).count() > 1;
  }

  @Override
  public byte[] check(long term, Input question, Tables tables) {
    throw new Malformed("the directory has no epochs to check");
  }

  @Override
  public Standing answer(Input question, Tables tables, Output answer) throws IOException {
    switch (question.readEnum(QUESTIONS)) {
      case LOOK_UP -> DirectoryRows.locationIn(tables, ActorId.read(question)).write(answer);
      case TOPOLOGY -> DirectoryRows.topologyIn(tables).write(answer);
      case SPREAD_AND_TOPOLOGY -> {
        answer.writeVarLong(DirectoryRows.spreadIndexIn(tables));
        DirectoryRows.topologyIn(tables).write(answer);
      }
      case CHECK -> DirectoryRows.checkIn(tables).write(answer);
      case LACKS ->
          answer.writeBoolean(
              DirectoryRows.lacks(tables, ActorId.read(question), ClaimPosition.read(question)));
    }
    return Standing.ANSWERED;
  }

  /**
   * Adds to an entry the name in a row of a shard's table, for the region there. Unlike a claim, it
   * does not wait for the check.
   */
  public static void addClaimOf(Store.Entry row, Output entry) {
    ActorId actor = ActorId.read(new Input(new Output().writeBytes(row.key()).toBytes()));
    Location claim = new Location(Location.read(new Input(row.value())).region(), 1);
    DirectoryRequests.addFollow(entry, actor, claim);
  }
}
