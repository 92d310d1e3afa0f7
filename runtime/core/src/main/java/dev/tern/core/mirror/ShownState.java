package dev.tern.core.mirror;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Location;
import dev.tern.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * A confirmed state that a region's callers may have seen before its store had it.
 *
 * @param epoch of the shard that showed it
 * @param position of the region's last update that it contains
 * @param lastKeyVersion of the last chosen key that came with it and may be unsaved too, or 0
 * @param state null if there was no room for it
 */
public record ShownState(
    ActorId actor,
    long epoch,
    Location sequencer,
    long version,
    long position,
    long lastKeyVersion,
    byte @Nullable [] state) {

  /** Whether to show that version after this state would take something back. */
  public boolean isBeyond(int era, long otherVersion) {
    return sequencer.era() == era ? version > otherVersion : sequencer.era() > era;
  }

  /** A loss that is accepted takes back all that was shown before it. */
  public long acceptedLosses() {
    return epoch / Store.EPOCHS_BETWEEN_LOSSES;
  }

  ShownState withoutState() {
    return new ShownState(actor, epoch, sequencer, version, position, lastKeyVersion, null);
  }

  int stateBytes() {
    return state == null ? 0 : state.length;
  }

  static ShownState read(Input in) {
    return new ShownState(
        ActorId.read(in),
        in.readVarLong(),
        Location.read(in),
        in.readVarLong(),
        in.readVarLong(),
        in.readVarLong(),
        in.readBoolean() ? in.readBytes() : null);
  }

  void write(Output out) {
    actor.write(out);
    sequencer.write(out.writeVarLong(epoch));
    out.writeVarLong(version).writeVarLong(position).writeVarLong(lastKeyVersion);
    out.writeBoolean(state != null);
    if (state != null) {
      out.writeBytes(state);
    }
  }
}
