package dev.tern.core.call;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/** How the date of a call is stored, and what a call is told whose date is too early. */
public final class CallDates {
  /** No retry can change it, since a retry bears the same date. */
  public static final Answer TOO_OLD =
      new Answer.InDoubt(
          "this call was made so long ago that its outcome may be forgotten, and it will not run now; read the actor");

  private CallDates() {}

  /** In whole seconds, rounded up. What is forgotten ends on one, so no comparison changes. */
  public static long rounded(long bornMs) {
    return Math.ceilDiv(bornMs, 1000) * 1000;
  }

  public static Output write(long bornMs, Output out) {
    return out.writeVarLong(Math.ceilDiv(bornMs, 1000));
  }

  public static long read(Input in) {
    return in.readVarLong() * 1000;
  }
}
