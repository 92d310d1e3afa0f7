package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;

/**
 * Says that an actor has been erased, which is final. Every region keeps it, and so does a list
 * beside the backups.
 *
 * @param family that of the cluster in which it was erased
 * @param version that of the deletion
 */
public record Erasure(ActorId actor, long family, long version) {
  public static Erasure read(byte[] bytes) {
    Input in = new Input(bytes);
    ActorId actor = ActorId.read(in);
    long family = in.readLong();
    long version = in.readVarLong();
    // Disk format 7 has two other numbers before it.
    while (in.remaining() > 0) {
      version = in.readVarLong();
    }
    return new Erasure(actor, family, version);
  }

  public byte[] toBytes() {
    Output out = new Output();
    actor.write(out);
    return out.writeLong(family).writeVarLong(version).toBytes();
  }
}
