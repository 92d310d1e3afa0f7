package dev.tern.store.raft.identity;

/** A node's disk or settings do not fit its region. The message says what to do. */
public final class IdentityMismatch extends RuntimeException {
  private static final long serialVersionUID = 1;

  public IdentityMismatch(String message) {
    super(message);
  }
}
