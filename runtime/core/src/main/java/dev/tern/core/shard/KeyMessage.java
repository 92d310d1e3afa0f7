package dev.tern.core.shard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import java.util.List;

/** Between the {@link UnjournaledKeys} of hosts. */
sealed interface KeyMessage extends Message {
  /**
   * A hash of an actor and a key, for how much longer it is to be kept, and when its update was
   * answered by its region's clock.
   */
  record Note(long hash, long leftMs, long answeredAtWallMs) {
    static Note read(Input in) {
      return new Note(in.readLong(), in.readVarLong(), in.readVarLong());
    }

    void write(Output out) {
      out.writeLong(hash).writeVarLong(leftMs).writeVarLong(answeredAtWallMs);
    }
  }

  /** From a host that has just answered some updates. */
  record Keep(int shard, List<Note> notes) implements KeyMessage {}

  /** From the same host, once those updates are in the journal. */
  record Forget(int shard, List<Long> hashes) implements KeyMessage {
    @Override
    public boolean patient() {
      return true;
    }
  }

  /** From a shard's new owner, to every host that may have a note. */
  record Ask(int shard, long ticket) implements KeyMessage {}

  /** The answer, with all that the host keeps for the shard. */
  record Kept(int shard, long ticket, List<Note> notes) implements KeyMessage {}

  @Override
  default Protocol protocol() {
    return Protocol.KEYS;
  }

  @Override
  default void write(Output out) {
    switch (this) {
      case Keep it -> out.writeByte(0).writeVarLong(it.shard()).writeList(it.notes(), Note::write);
      case Forget it ->
          out.writeByte(3)
              .writeVarLong(it.shard())
              .writeList(it.hashes(), (hash, to) -> to.writeLong(hash));
      case Ask it -> out.writeByte(1).writeVarLong(it.shard()).writeLong(it.ticket());
      case Kept it ->
          out.writeByte(2)
              .writeVarLong(it.shard())
              .writeLong(it.ticket())
              .writeList(it.notes(), Note::write);
    }
  }

  static KeyMessage read(Input in) {
    int kind = in.readByte();
    int shard = in.readVarInt();
    if (shard < 0 || shard >= Limits.SHARDS) {
      throw new Malformed("there is no shard " + shard);
    }
    return switch (kind) {
      case 0 -> new Keep(shard, in.readList(Note::read));
      case 1 -> new Ask(shard, in.readLong());
      case 2 -> new Kept(shard, in.readLong(), in.readList(Note::read));
      case 3 -> new Forget(shard, in.readList(Input::readLong));
      default -> throw new Malformed("unknown kind of message about keys");
    };
  }
}
