package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import dev.tern.core.caller.Caller;
import dev.tern.core.shard.HostContext;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.Effect.Send;
import org.jspecify.annotations.Nullable;

/**
 * A {@link TaskStep} as it is stored, with what it says of its whole task.
 *
 * @param origin only in the first step
 * @param letter only in the first step of a task that a letter started, and without its arguments
 * @param start only in the first step of a task that a caller started, from disk format 9 on
 * @param floor only if the task numbers its updates
 */
record StepRecord(
    @Nullable Origin origin,
    TaskStep step,
    Vintage vintage,
    @Nullable Send letter,
    @Nullable TaskStart start,
    @Nullable Long floor) {
  /** These stand where a step's record has its index. */
  static final int OUTCOME = -1;

  static final int ARGUMENTS = -2;

  /** Added to a step's {@link Vintage} if its digest follows, as it does from disk format 7 on. */
  private static final int HAS_DIGEST = 0x40;

  /** Added instead if it has {@linkplain TaskStep#onlyOutcomes only outcomes}. */
  private static final int ONLY_OUTCOMES = 0x20;

  /** Added to that, for the first step of a task that a letter started. The letter follows. */
  private static final int HAS_LETTER = 0x10;

  /** Added to the first step of a task that a caller started. Its {@link TaskStart} follows. */
  private static final int HAS_START = 0x08;

  /** Added to {@link #HAS_DIGEST} if the step adds work. Its {@link StepWork} follows. */
  private static final int HAS_WORK = 0x80;

  private static final int VINTAGE = 0x07;

  /** What the first run drew or read, and every later run takes over. */
  record Origin(long seed, long wallMs, int birthRegion) {
    static Origin read(Input in) {
      return new Origin(in.readLong(), in.readLong(), in.readVarInt());
    }

    static Origin drawnBy(HostContext host) {
      return new Origin(
          host.loop().random().nextLong(),
          host.regionClock().nowMs(),
          Caller.birthRegion(host.cluster().region(), host.cluster().topology()));
    }
  }

  /** What a task's updates have had since it began, and so must go on with. On disk by ordinal. */
  enum Vintage {
    /** Disk format 4 or older, in which not every postmark was checked. */
    NO_HOLDS,
    HOLDS,
    /** Disk format 5, the last in which a task with no key numbered its updates. */
    HOLDS_AND_DAYS,
    /** Disk format 7, the last whose digests mixed each element of an array twice. */
    ALL_AWAITED,
    QUICK_ARRAYS;

    private static final Vintage[] ALL = values();
  }

  static CallId recordId(CallId task, long seed, int index) {
    Output out = new Output().writeLong(seed).writeInt(index);
    task.write(out);
    return CallId.digestOf(out.toBytes());
  }

  static StepRecord read(byte[] bytes, boolean isFirst, Shard shard, long ageS) {
    Input in = new Input(bytes);
    Origin origin = isFirst ? Origin.read(in) : null;
    TaskStep step = TaskStep.read(in, shard.clockS(), ageS, shard.host().wallClocks().now());
    int marked = in.remaining() > 0 ? in.readByte() : Vintage.NO_HOLDS.ordinal();
    Send letter = (marked & HAS_LETTER) != 0 ? Send.read(in) : null;
    if ((marked & HAS_DIGEST) != 0) {
      step =
          step.withCalls(
              CallsDigest.read(in), (marked & HAS_WORK) != 0 ? StepWork.read(in) : StepWork.NONE);
    } else if ((marked & ONLY_OUTCOMES) != 0) {
      step = TaskStep.ofOutcomes(step.heard(), step.sent());
    }
    TaskStart start = (marked & HAS_START) != 0 ? TaskStart.read(in) : null;
    Vintage vintage = Vintage.ALL[marked & VINTAGE];
    return new StepRecord(
        origin, step, vintage, letter, start, in.remaining() > 0 ? in.readVarLong() : null);
  }

  Answer toAnswer(Shard shard) {
    Output out = new Output();
    if (origin != null) {
      out.writeLong(origin.seed()).writeLong(origin.wallMs()).writeVarLong(origin.birthRegion());
    }
    step.write(out, shard.host().wallClocks().now());
    int kind = step.digest() != null ? HAS_DIGEST : step.onlyOutcomes() ? ONLY_OUTCOMES : 0;
    int extras = (letter == null ? 0 : HAS_LETTER) | (start == null ? 0 : HAS_START);
    boolean hasWork = !step.work().marks().isEmpty();
    out.writeByte(vintage.ordinal() | kind | extras | (hasWork ? HAS_WORK : 0));
    if (letter != null) {
      letter.write(out);
    }
    if (step.digest() instanceof CallsDigest digest) {
      digest.write(out);
    }
    if (hasWork) {
      step.work().write(out);
    }
    if (start != null) {
      start.write(out);
    }
    if (floor != null) {
      out.writeVarLong(floor);
    }
    return new Answer.Confirmed(0, out.toBytes());
  }
}
