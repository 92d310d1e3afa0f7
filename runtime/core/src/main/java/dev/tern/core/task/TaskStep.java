package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.shard.WallClocks;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a {@link TaskLog}: what a task was told since the entry before, and what that led it
 * to ask.
 *
 * @param heard in the order that the task's code was told them
 * @param fingerprint of the bytes of all the calls that the task had made by then, in order
 * @param sent where and when the task ran, and so made this step's calls
 * @param amended by number, updates of earlier steps whose exposure has changed. An entry that has
 *     any is an {@linkplain #amendment amendment}, and holds nothing else.
 * @param digest of the same calls. Disk format 6 had none.
 * @param work what each piece of work among its own calls was. Disk format 8 had none.
 * @param onlyOutcomes whether it holds only how updates and work of earlier steps have ended. It
 *     says nothing of the calls that follow from that, and none of those has left.
 */
record TaskStep(
    List<Told> heard,
    long fingerprint,
    InDoubtUpdate sent,
    Map<Integer, InDoubtUpdate> amended,
    @Nullable CallsDigest digest,
    StepWork work,
    boolean onlyOutcomes) {
  /**
   * An answer to one of the task's calls, which are numbered from 0 as they are made.
   *
   * @param resultMark that of the type which its result has, or 0. Disk format 7 had none.
   */
  record Told(int call, Answer answer, int resultMark) {
    private static final int HAS_RECEIPT = 1;
    private static final Answer RETRACTION = new Answer.InDoubt("(retracted)");

    /**
     * Says that this run was not told the call's logged failure, so no later one may be. An update
     * goes on under its next id.
     */
    static Told retraction(int call) {
      return new Told(call, RETRACTION, 0);
    }

    /** Whether a build that expects this mark would read the result as another type. */
    boolean hasOtherResultThan(int expectedMark) {
      return resultMark != 0
          && resultMark != expectedMark
          && (answer instanceof Answer.Confirmed || answer instanceof Answer.Tentative);
    }

    boolean isRetraction() {
      return answer.equals(RETRACTION);
    }

    static Told read(Input in) {
      int call = in.readVarInt();
      Answer answer = AnswerCodec.read(in);
      int flags = in.readVarInt();
      return new Told(
          call,
          (flags & HAS_RECEIPT) != 0
              ? ((Answer.Tentative) answer).withReceipt(UpdateReceipt.parse(in.readString()))
              : answer,
          flags >>> 1);
    }

    private void write(Output out) {
      AnswerCodec.write(answer, out.writeVarLong(call));
      if (answer instanceof Answer.Tentative it && it.receipt() != null) {
        out.writeVarLong(resultMark << 1 | HAS_RECEIPT).writeString(it.receipt().token());
      } else {
        out.writeVarLong(resultMark << 1);
      }
    }
  }

  TaskStep(List<Told> heard, long fingerprint, InDoubtUpdate sent) {
    this(heard, fingerprint, sent, Map.of(), null, StepWork.NONE, false);
  }

  static TaskStep amendment(InDoubtUpdate now, Map<Integer, InDoubtUpdate> amended) {
    return new TaskStep(List.of(), 0, now, amended, null, StepWork.NONE, false);
  }

  static TaskStep ofOutcomes(List<Told> outcomes, InDoubtUpdate now) {
    return new TaskStep(outcomes, 0, now, Map.of(), null, StepWork.NONE, true);
  }

  TaskStep withCalls(CallsDigest ofCalls, StepWork itsWork) {
    return new TaskStep(heard, fingerprint, sent, amended, ofCalls, itsWork, false);
  }

  /** Whether a replay must have made just the calls that the task had by this entry. */
  boolean fixesCalls() {
    return !isAmendment() && !onlyOutcomes;
  }

  boolean predatesDigests() {
    return fixesCalls() && digest == null;
  }

  boolean isAmendment() {
    return !amended.isEmpty();
  }

  /**
   * Restates all times to this shard's clock. By that the step has {@code ageS}, but it is taken to
   * be older if the wall clocks say so.
   */
  static TaskStep read(Input in, long nowS, long ageS, WallClocks.Reading wall) {
    List<Told> heard = in.readList(Told::read);
    long fingerprint = in.readLong();
    int region = in.readVarInt();
    if (in.remaining() == 0) {
      // Disk format 3 had no more.
      return new TaskStep(heard, fingerprint, new InDoubtUpdate(region, 0, nowS - ageS));
    }
    long writtenAtS = nowS - Math.max(ageS, wall.secondsSince(WallClocks.Reading.read(in)));
    InDoubtUpdate sent = new InDoubtUpdate(region, in.readVarLong(), writtenAtS);
    Map<Integer, InDoubtUpdate> amended = new LinkedHashMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      amended.put(in.readVarInt(), InDoubtUpdate.read(in, writtenAtS));
    }
    return new TaskStep(heard, fingerprint, sent, amended, null, StepWork.NONE, false);
  }

  void write(Output out, WallClocks.Reading wall) {
    out.writeList(heard, Told::write).writeLong(fingerprint).writeVarLong(sent.region());
    wall.write(out);
    out.writeVarLong(sent.generation()).writeVarLong(amended.size());
    amended.forEach((call, it) -> it.write(out.writeVarLong(call), sent.sinceS()));
  }
}
