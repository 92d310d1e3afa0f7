package dev.tern.core.directory;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import java.util.List;

/** What a region tells a round of the {@link DirectoryCheck}. The bytes are in the Raft log. */
public sealed interface CheckAnswer {
  /** An answer to any other round than the directory's is ignored. */
  long round();

  /** The directory has every name that the shard has used, and the shard awaits no older grant. */
  record ShardChecked(long round, int region, int shard) implements CheckAnswer {}

  /** Some of the names that a shard holds, since the directory may lack them. */
  record Names(long round, List<Name> names) implements CheckAnswer {}

  /** The latest topology that a region's coordinator knows. */
  record KnownTopology(long round, int region, Topology topology) implements CheckAnswer {}

  /** An operator's word, which only the logs of disk formats 6 and 7 hold. */
  record Vouched(long round) implements CheckAnswer {}

  record Name(ActorId actor, Location location) {
    private static Name read(Input in) {
      return new Name(ActorId.read(in), Location.read(in));
    }

    private void write(Output out) {
      actor.write(out);
      location.write(out);
    }
  }

  static CheckAnswer read(Input in) {
    long round = in.readLong();
    return switch (in.readByte()) {
      case 0 -> new ShardChecked(round, in.readVarInt(), readShard(in));
      case 1 -> new Names(round, in.readList(Name::read));
      case 2 -> new KnownTopology(round, in.readVarInt(), Topology.read(in));
      case 3 -> new Vouched(round);
      default -> throw new Malformed("this is no answer to the directory's check");
    };
  }

  private static int readShard(Input in) {
    int shard = in.readVarInt();
    if (shard < 0 || shard >= Limits.SHARDS) {
      throw new Malformed("there is no shard " + shard);
    }
    return shard;
  }

  default void write(Output out) {
    out.writeLong(round());
    switch (this) {
      case ShardChecked it -> out.writeByte(0).writeVarLong(it.region()).writeVarLong(it.shard());
      case Names it -> out.writeByte(1).writeList(it.names(), Name::write);
      case KnownTopology it -> it.topology().write(out.writeByte(2).writeVarLong(it.region()));
      case Vouched _ -> out.writeByte(3);
    }
  }
}
