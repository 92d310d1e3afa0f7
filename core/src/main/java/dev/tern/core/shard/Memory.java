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
 * @param earlierS how old it already was at {@code keptAtS}, having come from another region
 * @param lasting whether it is kept for {@link #LASTING_S}, and not for the usual term
 */
public record Memory(
    long keptAtS, int method, Answer answer, int era, long earlierS, boolean lasting) {
  public static final long LASTING_S = 7 * 86_400;

  public static final Answer OTHER_METHOD =
      new Answer.Invalid(
          Answer.Flaw.MALFORMED, "this idempotency key was used for another method; use a new key");

  public Memory(long keptAtS, int method, Answer answer) {
    this(keptAtS, method, answer, 0);
  }

  public Memory(long keptAtS, int method, Answer answer, int era) {
    this(keptAtS, method, answer, era, 0, false);
  }

  public static Memory read(byte[] value) {
    Input in = new Input(value);
    return new Memory(
        in.readVarLong(),
        in.readInt(),
        Answers.read(in),
        in.readVarInt(),
        in.remaining() > 0 ? in.readVarLong() : 0,
        in.remaining() > 0 && in.readBoolean());
  }

  public byte[] toBytes() {
    Output out = new Output().writeVarLong(keptAtS).writeInt(method);
    Answers.write(answer, out);
    out.writeVarLong(era);
    if (earlierS > 0 || lasting) {
      out.writeVarLong(earlierS).writeBoolean(lasting);
    }
    return out.toBytes();
  }

  public long ageS(long nowS) {
    return earlierS + Math.max(0, nowS - keptAtS);
  }

  public long termS() {
    return lasting ? LASTING_S : Outcomes.KEPT_S;
  }

  /** This memory as it leaves its shard, so that the next one counts on from its present age. */
  public Memory leavingAt(long nowS) {
    return new Memory(nowS, method, answer, era, ageS(nowS), lasting);
  }

  /** This memory as it is kept by a shard with another clock. */
  public Memory arrivingAt(long nowS) {
    return new Memory(nowS, method, answer, era, earlierS, lasting);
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
    return ageS(nowS) > termS() && !(answer instanceof Answer.Tentative);
  }
}
