package dev.tern.api;

/**
 * The rejection of a tentative update whose host died before journaling it, or which a later update
 * of the same client has overtaken; or of a trade whose actors were busy or out of reach. No actor
 * objected, so it makes sense to submit it again, as a new call.
 */
public final class Lost extends Rejected {
  private static final long serialVersionUID = 1;

  public Lost(String reason) {
    super(reason);
  }
}
