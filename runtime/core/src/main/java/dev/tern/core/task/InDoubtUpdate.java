package dev.tern.core.task;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * Through which region, and since when, an update of a task may have taken effect unheard. Unless
 * it is awaited its receiver forgets the outcome in time, so this says whether it is safe to
 * repeat.
 *
 * @param generation of the task's storage at that time
 * @param sinceS on the clock of the task's shard, and so below 0 if that has not run for so long
 */
record InDoubtUpdate(int region, long generation, long sinceS) {
  private static final long NEVER = Long.MAX_VALUE;

  /** With the longest run on top, this is still less than the time that an outcome is kept. */
  private static final long REPEATABLE_FOR_S = 16 * 60;

  boolean tooOldAt(InDoubtUpdate now) {
    return now.sinceS - sinceS > REPEATABLE_FOR_S;
  }

  /** The same update, of which its receiver has said that it still knew at a later time. */
  InDoubtUpdate renewedAt(InDoubtUpdate later) {
    return new InDoubtUpdate(region, generation, later.sinceS);
  }

  /** The same update, of which every attempt was refused or turned away. It does not age. */
  InDoubtUpdate takenBack() {
    return new InDoubtUpdate(region, generation, NEVER);
  }

  boolean isTakenBack() {
    return sinceS == NEVER;
  }

  static InDoubtUpdate read(Input in, long writtenAtS) {
    return new InDoubtUpdate(
        in.readVarInt(),
        in.readVarLong(),
        in.readBoolean() ? NEVER : writtenAtS - in.readVarLong());
  }

  void write(Output out, long nowS) {
    out.writeVarLong(region).writeVarLong(generation).writeBoolean(isTakenBack());
    if (!isTakenBack()) {
      out.writeVarLong(nowS - sinceS);
    }
  }
}
