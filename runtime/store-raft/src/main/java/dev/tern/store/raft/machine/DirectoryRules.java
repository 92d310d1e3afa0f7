package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.store.Commit.Operation;
import dev.tern.core.store.Store;
import dev.tern.store.raft.group.guard.RejoinGuard;
import dev.tern.store.raft.machine.DirectoryRequests.Kind;
import dev.tern.store.raft.machine.DirectoryRequests.Question;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Claims and the topology. An actor's location is kept in the table of its shard, and the topology
 * in that of the system shard. It needs tables that show a writer its own writes.
 *
 * @param onInstalled is told each new topology, on the thread that applies it
 */
public record DirectoryRules(Consumer<Topology> onInstalled) implements GroupRules {
  private static final byte[] TOPOLOGY_KEY = {'t'};
  private static final byte[] SPREAD_KEY = {'s'};

  /** Set while the cluster has had several regions since before any loss. */
  private static final byte[] SHARED_KEY = {'r'};

  private static final Kind[] KINDS = Kind.values();
  private static final Question[] QUESTIONS = Question.values();

  @Override
  public void validate(Input entry) {
    while (entry.remaining() > 0) {
      switch (entry.readEnum(KINDS)) {
        case CLAIM, OLD_CLAIM -> validate(ActorId.read(entry), claimed(entry));
        case FOLLOW -> validate(ActorId.read(entry), Location.read(entry));
        case TOPOLOGY -> Topology.read(entry);
        case SPREAD -> entry.readVarLong();
        case COLD_START -> throw new Malformed("only a group's leader records a cold start");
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
  public byte[] apply(long term, Input entry, Tables tables, Tables.Writer writer)
      throws IOException {
    Output answer = new Output();
    int regions = -1;
    while (entry.remaining() > 0) {
      Kind kind = entry.readEnum(KINDS);
      switch (kind) {
        case CLAIM, OLD_CLAIM -> {
          ActorId actor = ActorId.read(entry);
          Location asked = claimed(entry);
          if (regions < 0) {
            regions = countRegions(tables);
            if (kind == Kind.CLAIM && regions > 1) {
              noteShared(term, tables, writer);
            }
          }
          raise(actor, kind == Kind.CLAIM ? grantable(asked, term, tables) : asked, tables, writer)
              .write(answer);
          answer.writeVarLong(regions);
        }
        case FOLLOW -> raise(ActorId.read(entry), Location.read(entry), tables, writer);
        case TOPOLOGY -> install(Topology.read(entry), tables, writer).write(answer);
        case COLD_START -> ColdStartRow.write(entry.readLong(), tables, writer);
        case SPREAD -> {
          long index = Math.max(entry.readVarLong(), spreadIndex(tables));
          put(Store.SYSTEM_SHARD, SPREAD_KEY, out -> out.writeVarLong(index), tables, writer);
        }
      }
    }
    return answer.toBytes();
  }

  private static Location claimed(Input entry) {
    return new Location(entry.readVarInt(), 1);
  }

  /**
   * A loss may have taken the claims of actors that live on. It is accepted only in a cluster of
   * one region, which is the first or its heir, so from then on only that can tell if a name is
   * new. Among several regions the term tells only that a member was declared gone.
   */
  private static Location grantable(Location asked, long term, Tables tables) throws IOException {
    return RejoinGuard.lossesBefore(term) == 0 || isShared(tables)
        ? asked
        : new Location(Topology.FIRST_REGION, 1);
  }

  /**
   * Only a claim of the new kind may do this, or replicas of an older release's log would differ.
   */
  private static void noteShared(long term, Tables tables, Tables.Writer writer)
      throws IOException {
    if (RejoinGuard.lossesBefore(term) == 0
        && !isShared(tables)
        && hasSeveralRegions(topology(tables))) {
      put(Store.SYSTEM_SHARD, SHARED_KEY, out -> out.writeBoolean(true), tables, writer);
    }
  }

  private static boolean isShared(Tables tables) throws IOException {
    byte[] value = tables.get(Store.SYSTEM_SHARD, SHARED_KEY);
    return value != null && new Input(value).readBoolean();
  }

  private static boolean hasSeveralRegions(Topology topology) {
    return topology.regions().stream().filter(it -> !it.standing().gone()).count() > 1;
  }

  /**
   * Keeps the higher generation, or else the first to come. A claim thus wins only over nothing.
   */
  private static Location raise(ActorId actor, Location next, Tables tables, Tables.Writer writer)
      throws IOException {
    Location standing = locate(actor, tables);
    if (next.generation() <= standing.generation()) {
      return standing;
    }
    put(actor.shard(), actor.bytes(), next::write, tables, writer);
    return next;
  }

  private Topology install(Topology next, Tables tables, Tables.Writer writer) throws IOException {
    Topology standing = topology(tables);
    if (!next.follows(standing)) {
      return standing;
    }
    put(Store.SYSTEM_SHARD, TOPOLOGY_KEY, next::write, tables, writer);
    if (isShared(tables) && !hasSeveralRegions(next)) {
      put(Store.SYSTEM_SHARD, SHARED_KEY, out -> out.writeBoolean(false), tables, writer);
    }
    onInstalled.accept(next);
    return next;
  }

  @Override
  public byte[] check(long term, Input question, Tables tables) {
    throw new Malformed("the directory has no epochs to check");
  }

  @Override
  public Standing answer(Input question, Tables tables, Output answer) throws IOException {
    switch (question.readEnum(QUESTIONS)) {
      case LOOK_UP -> locate(ActorId.read(question), tables).write(answer);
      case TOPOLOGY -> topology(tables).write(answer);
      case SPREAD_AND_TOPOLOGY -> topology(tables).write(answer.writeVarLong(spreadIndex(tables)));
    }
    return Standing.ANSWERED;
  }

  /** Adds to an entry a claim of the name in a row of a shard's table, for the region there. */
  public static void addClaimOf(Store.Entry row, Output entry) {
    ActorId actor = ActorId.read(new Input(new Output().writeBytes(row.key()).toBytes()));
    DirectoryRequests.addClaim(entry, actor, Location.read(new Input(row.value())).region());
  }

  private static Location locate(ActorId actor, Tables tables) throws IOException {
    byte[] value = tables.get(actor.shard(), actor.bytes());
    return value == null ? Location.UNKNOWN : Location.read(new Input(value));
  }

  private static Topology topology(Tables tables) throws IOException {
    byte[] value = tables.get(Store.SYSTEM_SHARD, TOPOLOGY_KEY);
    return value == null ? Topology.EMPTY : Topology.read(new Input(value));
  }

  private static long spreadIndex(Tables tables) throws IOException {
    byte[] value = tables.get(Store.SYSTEM_SHARD, SPREAD_KEY);
    return value == null ? 0 : new Input(value).readVarLong();
  }

  private static int countRegions(Tables tables) throws IOException {
    byte[] value = tables.get(Store.SYSTEM_SHARD, TOPOLOGY_KEY);
    return value == null ? 0 : Topology.countRegions(new Input(value));
  }

  private static void put(
      int shard, byte[] key, Consumer<Output> value, Tables tables, Tables.Writer writer) {
    Output row = new Output().writeRaw(key);
    value.accept(row);
    writer.batch(shard, tables.state(shard));
    writer.write(Operation.PUT, row.array(), 0, key.length, key.length, row.size() - key.length);
    writer.endBatch();
  }
}
