package dev.tern.core.shard;

import static dev.tern.core.call.AnswerCodec.NEVER_COLLECTED;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.CallMessage;
import dev.tern.core.state.ClientOutcomes;

/**
 * The outcome of one call, kept under a key of its own.
 *
 * @param keptAtS on the shard's clock
 * @param era for an outcome that is kept apart from the state that it tells of, the era in which it
 *     was true. A restore to a later one may have undone it.
 * @param earlierS how old it already was at {@code keptAtS}, having come from another region
 * @param generation that of the handover with which it came from another region, or 0
 * @param predatesLoss whether a shard that it has left accepted a loss after it was kept
 * @param bornMs the date of its call, or 0; see {@link ForgottenCalls}
 */
public record StoredOutcome(
    long keptAtS,
    int method,
    Answer answer,
    int era,
    long earlierS,
    Term term,
    long generation,
    boolean predatesLoss,
    long bornMs) {
  public static final long LASTING_S = 7 * 86_400;

  public static final Answer OTHER_METHOD =
      new Answer.Invalid(
          Answer.Flaw.MALFORMED, "this idempotency key was used for another method; use a new key");

  /** For how long a memory is kept. Ordinals are on disk. */
  public enum Term {
    USUAL(ClientOutcomes.KEPT_S),
    LASTING(LASTING_S),
    /** Until the task that made the update has {@linkplain OutcomeStore#release released} it. */
    AWAITED(1L << 40);

    private static final Term[] ALL = values();

    private final long lengthS;

    Term(long lengthS) {
      this.lengthS = lengthS;
    }

    public long lengthS() {
      return lengthS;
    }

    /** The term of a named call's outcome. */
    public static Term of(CallId id) {
      return id.awaited() ? AWAITED : USUAL;
    }
  }

  public StoredOutcome(long keptAtS, int method, Answer answer) {
    this(keptAtS, method, answer, 0);
  }

  public StoredOutcome(long keptAtS, int method, Answer answer, int era) {
    this(keptAtS, method, answer, era, Term.USUAL);
  }

  public StoredOutcome(long keptAtS, int method, Answer answer, int era, Term term) {
    this(keptAtS, method, answer, era, 0, term, 0, false, 0);
  }

  /** The outcome of a named call. */
  public static StoredOutcome of(CallMessage.Call call, Answer outcome, long nowS) {
    return new StoredOutcome(
        nowS, call.method(), outcome, 0, 0, Term.of(call.id()), 0, false, call.bornMs());
  }

  public static StoredOutcome read(byte[] value) {
    Input in = new Input(value);
    return new StoredOutcome(
        in.readVarLong(),
        in.readInt(),
        AnswerCodec.read(in),
        in.readVarInt(),
        in.remaining() > 0 ? in.readVarLong() : 0,
        in.remaining() > 0 ? in.readEnum(Term.ALL) : Term.USUAL,
        in.remaining() > 0 ? in.readVarLong() : 0,
        in.remaining() > 0 && in.readBoolean(),
        in.remaining() > 0 ? CallDates.read(in) : 0);
  }

  public byte[] toBytes() {
    Output out = new Output().writeVarLong(keptAtS).writeInt(method);
    AnswerCodec.write(answer, out);
    out.writeVarLong(era);
    if (earlierS > 0 || term != Term.USUAL || generation > 0 || bornMs != 0) {
      out.writeVarLong(earlierS).writeByte(term.ordinal()).writeVarLong(generation);
      if (predatesLoss || bornMs != 0) {
        CallDates.write(bornMs, out.writeBoolean(predatesLoss));
      }
    }
    return out.toBytes();
  }

  public StoredOutcome bornAt(long dateMs) {
    return new StoredOutcome(
        keptAtS, method, answer, era, earlierS, term, generation, predatesLoss, dateMs);
  }

  public long ageS(long nowS) {
    return earlierS + Math.max(0, nowS - keptAtS);
  }

  public long termS() {
    return term.lengthS;
  }

  /** Whether a loss that was accepted, here or elsewhere, may have taken what was kept next. */
  public boolean predatesLossIn(Shard shard) {
    return predatesLoss || shard.meta().lostSince(shard.clockS() - ageS(shard.clockS()));
  }

  /** This memory as it leaves its shard, so that the next one counts on from its present age. */
  public StoredOutcome leaving(Shard from, long handover) {
    long nowS = from.clockS();
    return new StoredOutcome(
        nowS, method, answer, era, ageS(nowS), term, handover, predatesLossIn(from), bornMs);
  }

  /** This memory as it is kept by a shard with another clock. */
  public StoredOutcome arrivingAt(long nowS) {
    return new StoredOutcome(
        nowS, method, answer, era, earlierS, term, generation, predatesLoss, bornMs);
  }

  /**
   * Whether this has been awaited for so long that its task has surely been given up. A postmark is
   * cancelled sooner, since at its region's heir it would be young again.
   */
  boolean uncollected(long nowS) {
    long awaitedS = answer.equals(TaskKeyStamp.STAMP) ? TaskKeyStamp.GOOD_FOR_S : LASTING_S;
    return term == Term.AWAITED && ageS(nowS) > awaitedS && !answer.equals(NEVER_COLLECTED);
  }

  /** Whether this has been awaited for so long that only its day need be kept. */
  boolean abandoned(long nowS) {
    return term == Term.AWAITED && ageS(nowS) > LASTING_S;
  }

  /**
   * What stays of an uncollected one. A task's clock may have stood still, and it must not repeat.
   */
  StoredOutcome stub() {
    return with(NEVER_COLLECTED);
  }

  public StoredOutcome with(Answer other) {
    return new StoredOutcome(
        keptAtS, method, other, era, earlierS, term, generation, predatesLoss, bornMs);
  }

  /** Whether this says that a call was applied, and a restore since may have taken that back. */
  public boolean outdatedIn(int laterEra) {
    return era < laterEra && answer instanceof Answer.Confirmed;
  }

  /** What a repeat of the call is told. */
  public Answer answerTo(CallMessage.Call repeat) {
    return mayBeOf(repeat.method()) ? answer : OTHER_METHOD;
  }

  /** What stands for a forgotten outcome may be of any method. */
  public boolean mayBeOf(int asked) {
    return asked == method || answer.equals(ExpiredTaskDays.DOUBT);
  }

  /** An update still tentative is kept until its verdict, however long that takes. */
  public boolean expired(long nowS) {
    return ageS(nowS) > termS() && !(answer instanceof Answer.Tentative);
  }
}
