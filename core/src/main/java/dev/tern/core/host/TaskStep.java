package dev.tern.core.host;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.call.Answers;
import dev.tern.core.call.UpdateReceipt;
import java.util.List;

/**
 * One entry of a {@link TaskLog}: what a task was told since the entry before, and what that led it
 * to ask.
 *
 * @param heard in the order that the task's code was told them
 * @param fingerprint of all the calls that the task had made by then, in order
 * @param region where the task ran, and so where this step's calls were made
 */
record TaskStep(List<Told> heard, long fingerprint, int region) {
  /** An answer to one of the task's calls, which are numbered from 0 as they are made. */
  record Told(int call, Answer answer) {
    private static Told read(Input in) {
      int call = in.readVarInt();
      Answer answer = Answers.read(in);
      return new Told(
          call,
          in.readBoolean()
              ? ((Answer.Tentative) answer).withReceipt(UpdateReceipt.parse(in.readString()))
              : answer);
    }

    private void write(Output out) {
      Answers.write(answer, out.writeVarLong(call));
      if (answer instanceof Answer.Tentative it && it.receipt() != null) {
        out.writeBoolean(true).writeString(it.receipt().token());
      } else {
        out.writeBoolean(false);
      }
    }
  }

  static TaskStep read(Input in) {
    return new TaskStep(in.readList(Told::read), in.readLong(), in.readVarInt());
  }

  void write(Output out) {
    out.writeList(heard, Told::write).writeLong(fingerprint).writeVarLong(region);
  }
}
