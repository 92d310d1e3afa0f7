package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.call.Answers;
import dev.tern.core.call.CallMessage;
import dev.tern.core.state.Outcomes;

/**
 * The outcome of one call, kept under a key of its own.
 *
 * @param keptAtS on the shard's clock
 * @param era for an outcome that is kept apart from the state that it tells of, the era in which it
 *     was true. A restore to a later one may have undone it.
 */
public record Memory(long keptAtS, int method, Answer answer, int era) {
  public static final Answer OTHER_METHOD =
      new Answer.Invalid(
          Answer.Flaw.MALFORMED, "this idempotency key was used for another method; use a new key");

  public Memory(long keptAtS, int method, Answer answer) {
    this(keptAtS, method, answer, 0);
  }

  public static Memory read(byte[] value) {
    Input in = new Input(value);
    return new Memory(in.readVarLong(), in.readInt(), Answers.read(in), in.readVarInt());
  }

  public byte[] toBytes() {
    Output out = new Output().writeVarLong(keptAtS).writeInt(method);
    Answers.write(answer, out);
    return out.writeVarLong(era).toBytes();
  }

  /** Whether this says that a call was applied, and a restore since may have taken that back. */
  public boolean outdatedIn(int laterEra) {
    return era < laterEra && answer instanceof Answer.Confirmed;
  }

  /** What a repeat of the call is told. */
  public Answer answerTo(CallMessage.Call repeat) {
    return repeat.method() == method ? answer : OTHER_METHOD;
  }

  /** An update still tentative is kept until its verdict, however long that takes. */
  public boolean expired(long nowS) {
    return nowS > keptAtS + Outcomes.KEPT_S && !(answer instanceof Answer.Tentative);
  }
}
