package dev.tern.core.sequencer;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;

/**
 * Packs the id and method of each entry in a batch or a page of verdicts. Most entries follow on
 * from the one before, and then take a single byte.
 */
final class EntryIdCodec {
  /** The flags from here up are free for the entry's own use. */
  static final int FIRST_FREE_FLAG = 4;

  private static final int NEW_ID = 1;
  private static final int NEW_METHOD = 2;

  CallId id = CallId.NONE;
  int method;

  void write(CallId nextId, int nextMethod, int ownFlags, Output out) {
    boolean follows =
        !nextId.named()
            && !id.named()
            && nextId.client() == id.client()
            && nextId.sequence() == id.sequence() + 1;
    out.writeByte(ownFlags | (follows ? 0 : NEW_ID) | (nextMethod == method ? 0 : NEW_METHOD));
    if (!follows) {
      nextId.write(out);
    }
    if (nextMethod != method) {
      out.writeInt(nextMethod);
    }
    id = nextId;
    method = nextMethod;
  }

  /** Moves to the next entry, and returns its flags. */
  int read(Input in) {
    int flags = in.readByte();
    id = (flags & NEW_ID) != 0 ? CallId.read(in) : CallId.numbered(id.client(), id.sequence() + 1);
    method = (flags & NEW_METHOD) != 0 ? in.readInt() : method;
    return flags;
  }
}
