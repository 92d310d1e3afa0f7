package dev.tern.core.link;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/** What a shard says of itself on a message: its epoch, and how far it has committed. */
public record CommitStamp(long epoch, CommitMark committed) {
  /** For a message that leaves nothing behind in another region's store. */
  public static final CommitStamp NONE = new CommitStamp(0, CommitMark.NONE);

  public static CommitStamp read(Input in) {
    return new CommitStamp(in.readVarLong(), CommitMark.read(in));
  }

  public void write(Output out) {
    committed.write(out.writeVarLong(epoch));
  }
}
