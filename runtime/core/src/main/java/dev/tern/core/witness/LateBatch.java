package dev.tern.core.witness;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.link.CommitMark;

/**
 * A batch that a witness is given before the store has it. If a cold start then finds the store
 * without it, it is applied late.
 *
 * @param previous the sequence of the last batch before it that has a mark, which is of the same
 *     run
 */
record LateBatch(int shard, CommitMark mark, long previous, byte[] writes) {
  CommitMark previousMark() {
    return new CommitMark(mark.epoch(), mark.run(), previous);
  }

  static LateBatch read(Input in) {
    return new LateBatch(
        StoredMarkRounds.readShard(in), CommitMark.read(in), in.readVarLong(), in.readBytes());
  }

  /** Writes one whose writes are what is left of an input. */
  static void write(Output out, int shard, CommitMark mark, long previous, Input writes) {
    mark.write(out.writeVarLong(shard));
    out.writeVarLong(previous).writeBytes(writes.array(), writes.position(), writes.remaining());
  }

  void write(Output out) {
    write(out, shard, mark, previous, new Input(writes));
  }
}
