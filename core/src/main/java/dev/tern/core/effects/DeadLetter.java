package dev.tern.core.effects;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.state.Effect.Send;

/**
 * A letter that failed for good and had no fallback. It has not been applied, and stays with its
 * sender until an operator retries or drops it. One that a ban holds back is kept in the same way.
 *
 * @param number is never used again by this sender, so an order that is repeated finds nothing
 * @param failedMs on the wall clock of the sender's host
 */
public record DeadLetter(long number, long failedMs, Cause cause, Send letter) {
  /** Why a letter failed, other than by its receiver's own decision. */
  public enum Cause {
    FAULT("its update threw, was stopped, or was held and overtaken; see the receiver's log"),
    UNFIT("its method was dropped, its arguments do not fit, or it made the state too large"),
    NO_REGION("its receiver's key names a region that had not joined"),
    HELD(
        "letters like it had to be stopped; it runs when their quarantine ends, unless it is overtaken");

    private static final Cause[] ALL = values();
    private final String phrase;

    Cause(String phrase) {
      this.phrase = phrase;
    }

    public String phrase() {
      return phrase;
    }

    static Cause of(Answer failure) {
      return failure instanceof Answer.Invalid ? UNFIT : FAULT;
    }

    static Cause read(Input in) {
      return in.readEnum(ALL);
    }

    void write(Output out) {
      out.writeByte(ordinal());
    }
  }

  static DeadLetter read(Input in) {
    return new DeadLetter(in.readVarLong(), in.readVarLong(), Cause.read(in), Send.read(in));
  }

  void write(Output out) {
    cause.write(out.writeVarLong(number).writeVarLong(failedMs));
    letter.write(out);
  }
}
