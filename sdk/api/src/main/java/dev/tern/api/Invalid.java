package dev.tern.api;

import dev.tern.api.spi.Answer;

/** The call is wrong and was not applied. Retrying cannot help; the message says what can. */
public final class Invalid extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Answer.Flaw flaw;

  public Invalid(Answer.Flaw flaw, String reason) {
    super(reason, null, false, false);
    this.flaw = flaw;
  }

  public Answer.Invalid answer() {
    return new Answer.Invalid(flaw, String.valueOf(getMessage()));
  }

  public Answer.Flaw flaw() {
    return flaw;
  }
}
