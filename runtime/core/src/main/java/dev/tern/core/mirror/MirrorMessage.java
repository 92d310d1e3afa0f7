package dev.tern.core.mirror;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import java.util.List;

/**
 * Between the hosts of one region, but for {@link Versions} and its answer. Each may be lost,
 * repeated or late.
 */
sealed interface MirrorMessage extends Message {
  /** The sender's. A later region at the same addresses counts its epochs anew. */
  int region();

  /** Names a shard's batch by the commit of its host that takes it to the store. */
  record BatchId(int shard, long epoch, long commit) {
    static BatchId read(Input in) {
      return new BatchId(readShard(in), in.readVarLong(), in.readLong());
    }

    void write(Output out) {
      out.writeVarLong(shard).writeVarLong(epoch).writeLong(commit);
    }
  }

  /** Some updates of a batch. Only a copy can read them. */
  record Part(BatchId batch, byte[] bytes) {
    static Part read(Input in) {
      return new Part(BatchId.read(in), in.readBytes());
    }

    void write(Output out) {
      batch.write(out);
      out.writeBytes(bytes);
    }
  }

  /** What a host has found, in one turn, that its store is late with. */
  record Hold(int region, long ticket, List<Part> parts, List<ShownState> shown)
      implements MirrorMessage {}

  /** The answer. {@code all} is false if the neighbour has declined any part. */
  record Held(int region, long ticket, boolean all) implements MirrorMessage {}

  /**
   * These batches and states are in the store, and so are those before them. The sender still has
   * the shards of the batches, so their later parts must be kept.
   */
  record Release(int region, List<BatchId> batches, List<ShownState> shown)
      implements MirrorMessage {}

  /** A shard that has opened under this epoch. */
  record Opened(int shard, long epoch) {
    static Opened read(Input in) {
      return new Opened(readShard(in), in.readVarLong());
    }

    void write(Output out) {
      out.writeVarLong(shard).writeVarLong(epoch);
    }
  }

  /** Asks for what the epochs before have left. */
  record Fetch(int region, List<Opened> shards) implements MirrorMessage {}

  /**
   * An answer: for one shard, or for any number that have nothing. Its sender holds nothing more
   * for any earlier epoch of theirs from now on.
   */
  record Fetched(
      int region, List<Opened> shards, Address sender, List<Part> parts, List<ShownState> shown)
      implements MirrorMessage {}

  /** To the host of some actors' sequencers, in another region. See {@link ShownAbroad}. */
  record Versions(int region, List<ShownState> shown, List<ShownState> saved, List<ActorId> wanted)
      implements MirrorMessage {}

  @Override
  default Protocol protocol() {
    return Protocol.MIRROR;
  }

  @Override
  default void write(Output out) {
    out.writeVarLong(region());
    switch (this) {
      case Hold it ->
          out.writeByte(0)
              .writeLong(it.ticket())
              .writeList(it.parts(), Part::write)
              .writeList(it.shown(), ShownState::write);
      case Held it -> out.writeByte(1).writeLong(it.ticket()).writeBoolean(it.all());
      case Release it ->
          out.writeByte(2)
              .writeList(it.batches(), BatchId::write)
              .writeList(it.shown(), ShownState::write);
      case Fetch it -> out.writeByte(3).writeList(it.shards(), Opened::write);
      case Versions it ->
          out.writeByte(5)
              .writeList(it.shown(), ShownState::write)
              .writeList(it.saved(), ShownState::write)
              .writeList(it.wanted(), ActorId::write);
      case Fetched it -> {
        it.sender().write(out.writeByte(4).writeList(it.shards(), Opened::write));
        out.writeList(it.parts(), Part::write).writeList(it.shown(), ShownState::write);
      }
    }
  }

  static MirrorMessage read(Input in) {
    int region = in.readVarInt();
    return switch (in.readByte()) {
      case 0 ->
          new Hold(region, in.readLong(), in.readList(Part::read), in.readList(ShownState::read));
      case 1 -> new Held(region, in.readLong(), in.readBoolean());
      case 2 -> new Release(region, in.readList(BatchId::read), in.readList(ShownState::read));
      case 3 -> new Fetch(region, in.readList(Opened::read));
      case 4 ->
          new Fetched(
              region,
              in.readList(Opened::read),
              Address.read(in),
              in.readList(Part::read),
              in.readList(ShownState::read));
      case 5 ->
          new Versions(
              region,
              in.readList(ShownState::read),
              in.readList(ShownState::read),
              in.readList(ActorId::read));
      default -> throw new Malformed("unknown kind of message about a journal's tail");
    };
  }

  private static int readShard(Input in) {
    int shard = in.readVarInt();
    if (shard >= Limits.SHARDS) {
      throw new Malformed("there is no shard " + shard);
    }
    return shard;
  }
}
