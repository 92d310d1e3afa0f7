package dev.tern.core.effects;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.state.Effect.Send;

/**
 * A letter that failed for good and had no fallback, or that a restore has put in doubt. Only the
 * second kind can have been applied. It stays with its sender until an operator retries or drops
 * it. A reminder that a ban holds back is listed as one.
 *
 * @param number is never used again by this sender, so an order that is repeated finds nothing
 * @param failedMs on the wall clock of the sender's host
 */
public record DeadLetter(long number, long failedMs, Cause cause, Send letter) {
  /** Why a letter failed, other than by its receiver's own decision. */
  public enum Cause {
    FAULT("its update threw or was stopped; see the receiver's log"),
    UNFIT("its method was dropped, its arguments do not fit, or it made the state too large"),
    NO_REGION("its receiver's key names a region that had not joined"),
    HELD(
        "reminders like it had to be stopped, and it runs when their quarantine ends; or it is a sleeping task, and wakes when its host has fewer unfinished ones"),
    RESTORED(
        "its sender went back in a restore, and it may have had its turn before that, or is its missing part of a trade");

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

  /** Disk format 4 kept letters as held too. Nothing but an operator sends those again. */
  DeadLetter failed() {
    return cause == Cause.HELD ? new DeadLetter(number, failedMs, Cause.FAULT, letter) : this;
  }

  static DeadLetter read(Input in) {
    return new DeadLetter(in.readVarLong(), in.readVarLong(), Cause.read(in), Send.read(in));
  }

  void write(Output out) {
    cause.write(out.writeVarLong(number).writeVarLong(failedMs));
    letter.write(out);
  }
}
