package dev.tern.api;

import dev.tern.api.spi.Answer;

/** The call was not applied, because the cluster could not serve it just then. Safe to retry. */
public final class Refused extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Answer.Cause why;

  public Refused(Answer.Cause why, String reason) {
    super(reason, null, false, false);
    this.why = why;
  }

  public Answer.Cause why() {
    return why;
  }
}
