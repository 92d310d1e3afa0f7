package dev.tern.testkit.invariant;

/** A broken promise. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String invariant;

  public Violation(String invariant, String evidence) {
    super(invariant + ": " + evidence, null, false, false);
    this.invariant = invariant;
  }

  public String invariant() {
    return invariant;
  }
}
