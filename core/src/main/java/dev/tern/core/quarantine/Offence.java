package dev.tern.core.quarantine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;

/**
 * One run that was stopped.
 *
 * @param id random, so that a report which is repeated counts once
 * @param build names the actors' code that ran
 */
record Offence(long id, long build, String caller, ActorId actor, int method, long wallMs) {
  /** Whether it counts against causing more letters, which its caller can do from any region. */
  boolean concernsAllRegions() {
    return Callers.isSending(caller) || Callers.isLetters(caller);
  }

  Offence at(long otherWallMs) {
    return new Offence(id, build, caller, actor, method, otherWallMs);
  }

  static Offence read(Input in) {
    return new Offence(
        in.readLong(),
        in.readLong(),
        in.readString(),
        ActorId.read(in),
        in.readInt(),
        in.readLong());
  }

  void write(Output out) {
    actor.write(out.writeLong(id).writeLong(build).writeString(caller));
    out.writeInt(method).writeLong(wallMs);
  }
}
