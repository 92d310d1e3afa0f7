package dev.tern.core.copy;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.shard.HostContext;
import java.util.Arrays;

/**
 * A tentative view as it is stored, with all that a copy must know of the batches that it contains.
 * It lies first in the journal, and begins like a batch of no updates at position 0.
 *
 * @param basis of the copy's header, which the snapshot never outlives
 * @param position of the last update in the view, which ends a batch
 * @param version the view's own, which counts its tentative updates too
 * @param index as {@link Journal#writeIndex} gives it
 */
record ViewSnapshot(Basis basis, long position, long version, byte[] index, byte[] state) {
  private static final byte[] START = new UpdateBatch.Builder(0).build().bytes();

  /** A confirmed version, the last position that it contains, and the last that has its verdict. */
  record Basis(long version, long contained, long decided, int era) {}

  static boolean isOne(byte[] entry) {
    return entry.length >= START.length
        && Arrays.equals(entry, 0, START.length, START, 0, START.length);
  }

  static ViewSnapshot read(byte[] entry) {
    Input in = new Input(entry);
    in.skip(START.length);
    Basis basis = new Basis(in.readVarLong(), in.readVarLong(), in.readVarLong(), in.readVarInt());
    return new ViewSnapshot(
        basis, in.readVarLong(), in.readVarLong(), in.readBytes(), in.readBytes());
  }

  TentativeState instantiate(HostContext site, ActorType<?> type, ActorId id) {
    return new TentativeState(
        site.instantiate(type, id, state, version), basis.version(), basis.contained());
  }

  byte[] toBytes() {
    Output out = new Output(128 + index.length + state.length).writeRaw(START);
    out.writeVarLong(basis.version()).writeVarLong(basis.contained()).writeVarLong(basis.decided());
    out.writeVarLong(basis.era()).writeVarLong(position).writeVarLong(version);
    return out.writeBytes(index).writeBytes(state).toBytes();
  }
}
