package dev.tern.core.quarantine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.call.CallerNames;

/**
 * One run that was stopped.
 *
 * @param id random, so that a report which is repeated counts once
 * @param build names the actors' code that ran
 */
record StopReport(long id, long build, String caller, ActorId actor, int method, long wallMs) {
  /** Whether it counts against causing more letters, which its caller can do from any region. */
  boolean concernsAllRegions() {
    return CallerNames.isSending(caller) || CallerNames.isLetters(caller);
  }

  StopReport at(long otherWallMs) {
    return new StopReport(id, build, caller, actor, method, otherWallMs);
  }

  static StopReport read(Input in) {
    return new StopReport(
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
