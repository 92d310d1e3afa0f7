package dev.tern.api;

/**
 * Blocking work failed at each attempt that its {@link Retry} allowed. Any of them may have had its
 * effect. The node's log has what they threw.
 */
public final class GaveUp extends Rejected {
  private static final long serialVersionUID = 1;

  public GaveUp(String reason) {
    super(reason);
  }
}
