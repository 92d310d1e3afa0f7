package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/** What a replica gives of its newest snapshot to a {@link SnapshotCopier}. */
sealed interface SnapshotPiece {
  /** Asks for a file from an offset on. If the snapshot lacks it, the answer is the manifest. */
  record Wanted(String name, int checksum, long offset) {
    static final Wanted MANIFEST = new Wanted("", 0, 0);

    static Wanted read(Input in) {
      return new Wanted(in.readString(), in.readInt(), in.readVarLong());
    }

    void write(Output out) {
      out.writeString(name).writeInt(checksum).writeVarLong(offset);
    }
  }

  /** As it is on the disk. */
  record Manifest(byte[] bytes) implements SnapshotPiece {}

  record Chunk(byte[] bytes, boolean last) implements SnapshotPiece {}

  static SnapshotPiece read(Input in) {
    return in.readBoolean()
        ? new Chunk(in.readBytes(), in.readBoolean())
        : new Manifest(in.readBytes());
  }

  default void write(Output out) {
    switch (this) {
      case Manifest it -> out.writeBoolean(false).writeBytes(it.bytes());
      case Chunk it -> out.writeBoolean(true).writeBytes(it.bytes()).writeBoolean(it.last());
    }
  }
}
