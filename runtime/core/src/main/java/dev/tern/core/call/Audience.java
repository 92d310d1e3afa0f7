package dev.tern.core.call;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * For whom a caller watches a question. A gateway may do so for many clients at once.
 *
 * @param first who has watched it longest, as the quarantine names him; empty with no token
 * @param hasOthers whether anybody else watches it too
 * @param silentMs how long ago any of them last showed life; 0 if one of them is not pinged
 */
public record Audience(String first, boolean hasOthers, int silentMs) {
  public static final Audience UNNAMED = of("");

  /** One client that speaks for itself. */
  public static Audience of(String caller) {
    return new Audience(caller, false, 0);
  }

  void write(Output out) {
    out.writeString(first).writeBoolean(hasOthers).writeVarLong(silentMs);
  }

  static Audience read(Input in) {
    return new Audience(in.readString(), in.readBoolean(), in.readVarInt());
  }
}
