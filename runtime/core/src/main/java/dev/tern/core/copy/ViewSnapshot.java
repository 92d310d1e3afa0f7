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
 * It lies first in the journal, and begins like a batch of no updates at position 0. The ids that
 * get their verdicts later are appended to it.
 *
 * @param currentAtWallMs no later than its basis was last known to be the whole confirmed order
 * @param position of the last update in the view, which ends a batch
 * @param version the view's own, which counts its tentative updates too
 * @param index as {@link Journal#writeIndex} gives it
 */
record ViewSnapshot(
    Basis basis, long currentAtWallMs, long position, long version, byte[] index, byte[] state) {
  private static final byte[] START = new UpdateBatch.Builder(0).build().bytes();

  /** A confirmed version, and the last position that it contains. */
  record Basis(long version, long contained, int era) {
    boolean isBeneath(TentativeState view) {
      return view.baseVersion() == version && view.basePosition() == contained;
    }

    boolean isOlderThan(TentativeState view) {
      return view.baseVersion() > version || view.basePosition() > contained;
    }
  }

  static boolean isOne(byte[] entry) {
    return entry.length >= START.length
        && Arrays.equals(entry, 0, START.length, START, 0, START.length);
  }

  /** Leaves what has been appended unread. */
  static ViewSnapshot read(Input in) {
    in.skip(START.length);
    Basis basis = new Basis(in.readVarLong(), in.readVarLong(), in.readVarInt());
    return new ViewSnapshot(
        basis, in.readLong(), in.readVarLong(), in.readVarLong(), in.readBytes(), in.readBytes());
  }

  TentativeState instantiate(HostContext host, ActorType<?> type, ActorId id) {
    return new TentativeState(
        host.loop(),
        host.instantiate(type, id, state, version),
        basis.version(),
        basis.contained());
  }

  byte[] toBytes() {
    Output out = new Output(128 + index.length + state.length).writeRaw(START);
    out.writeVarLong(basis.version()).writeVarLong(basis.contained()).writeVarLong(basis.era());
    out.writeLong(currentAtWallMs).writeVarLong(position).writeVarLong(version);
    return out.writeBytes(index).writeBytes(state).toBytes();
  }
}
